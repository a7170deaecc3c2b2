package chain

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestARestoredChainCatchesUpOnlyPastCaches(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.cachedHead = p.add("a", "m", 1)
	p.sync()
	w.Reindex()
	p.restart()
	p.cached = fetch.ErrUnreachable
	if _ = p.settle(); !p.chain().CatchUp.IsBehind() {
		t.Fatal("it has caught up with a head that may be a cache's")
	}
	p.cached = nil
	p.remove("a")
	p.add("b", "m", 2)
	_ = p.settle()
	w.wantShown(2)
}

func TestARebuildGoesBackOnlyWithMoreThanAnOldHead(t *testing.T) {
	for name, cure := range map[string]func(*source){
		"announced": func(p *source) { p.sync() },
		"accepted": func(p *source) {
			p.cached = fetch.ErrRefused
			_ = p.try()
			p.wantShown(2)
			p.mustAccept(cid.Undef)
			_ = p.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			old := p.add("a", "m", 1)
			p.sync()
			p.remove("a")
			p.add("b", "m", 2)
			_ = p.settle()
			p.head = old // as from a cache that ignores the query
			_ = p.settle()
			w.forget(p.id)
			_ = p.settle()
			w.wantRebuild(p.id, wire.Waiting, "from a cache")
			w.wantShown(2)
			cure(p)
			w.wantShown(1)
		})
	}
}

func TestACachedHeadThatIsAnnouncedAgainIsNoRepeat(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	newest := p.remove("a")
	p.sync()
	p.head = old
	_ = p.announce()
	p.head, p.cachedHead = newest, old
	if _ = p.settle(); p.chain().Repeat.Head.Defined() {
		t.Fatal("the publisher is taken to have gone back")
	}
}

func TestARebuildWaitsForANewerHeadAtAnAddressInUse(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	p.remove("a")
	p.sync()
	newest := p.add("b", "m", 2)
	p.head, p.otherHeads, p.othersInUse, w.failing[newest] = old, []cid.Cid{newest}, true, fetch.ErrRefused
	w.forget(p.id)
	_ = p.try()
	w.wantShown()
	clear(w.failing)
	_ = p.try()
	w.wantNoRebuild()
	w.wantShown(2)
}

func TestAPauseThatThePublisherAskedForIsNoSilence(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.follower.Timing.Hide = time.Second
	p.add("a", "m", 1)
	p.sync()
	p.paused = true
	_ = p.settle()
	w.wantShown(1)
	p.down = true
	_ = p.settle()
	w.wantShown()
}

func TestAMovedChainCatchesUpOnlyPastCachesToo(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old, cached := p.add("a", "m", 1), p.add("b", "m", 2)
	p.sync()
	w.Reindex()
	p.restart()
	p.head, p.otherHeads = old, []cid.Cid{cached}
	for _, p.othersCached = range []error{fetch.ErrUnreachable, fetch.ErrCachedEarlier, nil} {
		if _ = p.settle(); p.chain().CatchUp.IsBehind() != (p.othersCached != nil) {
			t.Fatalf("wrong after a request past caches gave %v", p.othersCached)
		}
	}
}

func TestAPauseBetweenTwoFailuresIsSilence(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.follower.Timing.Hide = 30 * time.Minute
	p.add("a", "m", 1)
	p.sync()
	for minute := range 61 {
		w.wantShown(1)
		p.down, p.paused, w.now = minute%60 == 0, minute%60 != 0, w.now.Add(time.Minute)
		_ = p.round()
	}
	w.wantShown()
}
