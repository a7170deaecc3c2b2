package chain

import (
	"bytes"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/seal"
)

// wantMetadata takes "" for none.
func (s *source) wantMetadata(when, context, metadata string) {
	s.t.Helper()
	var want []byte
	if metadata != "" {
		want = s.Sealer().Context(s.id, seal.Context{ID: []byte(context), Metadata: []byte(metadata)})
	}
	if got := s.ByAlias(s.id, []byte(context)); !bytes.Equal(got, want) {
		s.t.Errorf("%s, the alias of %s leads to %d bytes that are not of %q", when, context, len(got), metadata)
	}
}

func TestAContextThatARebuildDropsKeepsItsMetadataUntilThatIsSettledOrItsProviderDenied(t *testing.T) {
	for name, end := range map[string]func(*source){
		"settled": func(p *source) { p.Hold(false); p.Refresh() },
		"denied":  func(p *source) { p.setStanding(p.id, operator.Denied) },
	} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("dropped", "m", 1)
		p.add("kept", "old", 1)
		p.sync()
		w.Hold(true)
		p.head = cid.Undef
		p.add("kept", "new", 1)
		w.forget(p.id)
		p.sync()
		p.wantMetadata("after the swap", "dropped", "m")
		p.wantMetadata("after the swap", "kept", "new")
		end(p)
		p.wantMetadata("once "+name, "dropped", "")
	}
}

func TestADenialEndsTheMetadataOfAProviderThatARebuildHasLeftEmpty(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	publisher := w.publishersOf(id, "publisher")[0]
	publisher.publishFor(id, publisher.adding("dropped", "m", 1))
	publisher.sync()
	w.Hold(true)
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: id, Publisher: publisher.id})
	w.forget(id)
	w.syncAll()
	w.wantFound(1)
	if w.ByAlias(id, []byte("dropped")) == nil {
		t.Error("the swap has left no metadata")
	}
	if w.setStanding(id, operator.Denied); w.ByAlias(id, []byte("dropped")) != nil {
		t.Error("a denied provider's metadata is served")
	}
}
