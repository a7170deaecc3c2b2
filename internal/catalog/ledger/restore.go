package ledger

import (
	"context"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// ForgetIngested makes a restored table ingest every chain again from its start.
// It keeps what cannot be fetched: the operator's policy and skips, and who the
// publishers are and where they were reached.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	s := newState(t)
	s.scan(key(chainSpace), "", func(publisher string, value []byte) bool {
		var old Chain
		mustDecode(value, &old)
		t.Set(key(chainSpace, publisher), encode(&Chain{Epoch: old.Epoch, Progress: Progress{Addrs: old.Addrs}}))
		return true
	})
	s.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if m.Kind != markSkipped {
			t.Delete(key(markSpace, rest))
		}
		return true
	})
	for _, space := range []byte{appliedSpace, providerSpace, contextSpace, extensionSpace, linkSpace} {
		t.DeleteRange(key(space), table.PrefixEnd(key(space)))
	}
	return nil
}

// Reingested returns the publishers that served a chain before ForgetIngested and have
// not reached its head since, and a position by which all the others have.
func (c Client) Reingested(ctx context.Context) (behind []peer.ID, through index.Position, err error) {
	rules, err := c.Rules(ctx)
	if err != nil {
		return nil, 0, err
	}
	publishers, err := c.Publishers(ctx)
	for _, p := range publishers {
		denied := slices.ContainsFunc(rules, func(r Rule) bool { return r.Peer == p.ID && r.Standing == Denied })
		through = max(through, p.Drained)
		if p.Drained == 0 && len(p.Addrs) > 0 && !denied {
			behind = append(behind, p.ID)
		}
	}
	return behind, through, err
}
