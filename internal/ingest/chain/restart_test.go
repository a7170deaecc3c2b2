package chain

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

func TestARepeatThatHasNoEffectIsNotAcknowledged(t *testing.T) {
	for undone, tell := range map[string]func(p *source) cid.Cid{
		"an addition": func(p *source) cid.Cid { defer p.remove("a"); return p.add("a", "m", 1) },
		"a removal":   func(p *source) cid.Cid { defer p.add("a", "m", 1); return p.remove("a") },
		"metadata":    func(p *source) cid.Cid { defer p.add("a", "n", 2); return p.add("a", "m", 1) },
		"an address": func(p *source) cid.Cid {
			defer p.publish(wire.Ad{Addrs: []string{"/dns4/two/tcp/1"}})
			return p.publish(wire.Ad{Addrs: []string{"/dns4/one/tcp/1"}})
		},
	} {
		t.Run(undone, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			inForce := p.add("kept", "m", 0)
			repeat := tell(p)
			p.sync()
			newest := p.head
			p.head = repeat
			_ = p.settle()
			w.wantState(wire.Acknowledged, repeat) // without an announce, it is just a stale copy
			p.sync()
			w.wantState(wire.Waiting, repeat)
			wantText(t, w.status(repeat).Reason, "reset --forget")
			for _, p.head = range []cid.Cid{inForce, newest} {
				p.sync()
				w.wantState(wire.Acknowledged, inForce, repeat)
			}
		})
	}
}

func TestAChainThatStartsAgainWithTheSameBytesIsAppliedOnceItGoesOn(t *testing.T) {
	for _, seenAtStart := range []bool{true, false} {
		w := newWorld(t)
		p := w.publisher("p")
		first, second := p.add("a", "m", 1), p.add("b", "m", 2)
		p.add("old", "m", 4)
		p.remove("a")
		oldHead := p.remove("b")
		p.sync()
		if p.head = first; seenAtStart {
			p.sync()
		}
		p.head = second
		p.sync()
		w.wantFound(1)
		p.add("c", "m", 3)
		p.sync()
		w.wantFound(3, "c=m@")
		w.wantFound(4, "old=m@")
		if !seenAtStart { // it is then a fork
			w.wantFound(1)
			w.wantState(wire.Superseded, first, second)
			continue
		}
		newest := p.head
		for _, then := range []func(){
			func() {},
			func() { p.head = oldHead; p.sync(); p.head = newest },
			func() { w.order(operator.Command{Verb: operator.Reset, Peer: p.id}) },
		} {
			then()
			p.sync()
			w.wantFound(1, "a=m@")
			w.wantFound(2, "b=m@")
			w.wantState(wire.Acknowledged, first, second, newest)
		}
	}
}

func TestARepeatIsAcknowledgedOnlyWhileAMirrorServesTheNewest(t *testing.T) {
	for _, mirrors := range []bool{true, false} {
		w := newWorld(t)
		p := w.publisher("p")
		other := w.publishersOf(p.id, "other")[0]
		repeat := p.add("a", "m", 1)
		if other.head = p.remove("a"); !mirrors {
			other.head = cid.Undef
			other.publishFor(p.id, other.adding("own", "m", 2))
		}
		p.sync()
		other.sync()
		p.head = repeat
		p.sync()
		w.wantState(map[bool]wire.State{true: wire.Acknowledged, false: wire.Waiting}[mirrors], repeat)
	}
}

func TestALongChainMayStartAgain(t *testing.T) {
	for _, seenAtStart := range []bool{true, false} {
		w := newWorld(t)
		w.forgetful(40)
		p := w.publisher("p")
		p.follower.Positions = allAcknowledged
		first, second := p.add("a", "m", 1), p.add("b", "m", 2)
		var heads []cid.Cid
		for n := range 100 {
			heads = append(heads, p.add("b", "m", 10+n))
		}
		p.remove("b")
		for range 50 {
			p.add("a", "m", 1)
		}
		p.sync()
		w.sweep()
		w.wantState(wire.Unknown, second, heads[50])
		replay := func() {
			newest := p.head
			for _, p.head = range heads[:10] {
				_ = p.try()
				w.wantFound(19)
			}
			p.head = newest
			p.sync()
		}
		replay()
		if p.head = first; seenAtStart {
			p.sync()
		}
		p.head = second
		p.add("c", "m", 3)
		p.sync()
		w.wantFound(3, "c=m@")
		for range 2 {
			if replay(); (len(w.find(2)) > 0) != seenAtStart { // a fork undoes no removal
				t.Fatalf("the repeat is at %q", w.find(2))
			}
			w.sweep()
			w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
			p.sync()
		}
	}
}

func TestAFirstAdvertisementWithANonceIsAnOldCopyAndNoRestart(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	first := p.add("a", "m", 1)
	w.ads[first] = block{Ad: w.ads[first].Ad, unique: true}
	p.remove("a")
	p.sync()
	p.head = first
	p.sync()
	p.add("b", "m", 2)
	p.sync()
	w.wantFound(1)
	w.wantFound(2, "b=m@")
}
