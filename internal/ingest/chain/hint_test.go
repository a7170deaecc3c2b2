package chain

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestStrangersAnnounceChangesNoStatus(t *testing.T) {
	w := newWorld(t)
	p, stranger := w.publisher("p"), w.publisher("stranger")
	forged := p.adding("a", "m", 1)
	forged.Signer = stranger.id
	rejected, skipped := p.publish(forged), p.add("b", "m", 2)
	w.failing[w.link([]int{2})] = fetch.ErrUnreachable
	_ = p.try()
	w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: skipped})
	p.sync()

	stranger.down = true
	for _, stranger.head = range []cid.Cid{rejected, skipped} {
		_ = stranger.try()
	}
	w.wantState(wire.Rejected, rejected)
	w.wantState(wire.Skipped, skipped)

	// Nor does a stranger's rejection stand once the provider announces.
	stranger.down, stranger.head = false, p.add("c", "m", 3)
	stranger.sync()
	w.wantState(wire.Rejected, p.head)
	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	w.wantState(wire.Queued, p.head)
}
