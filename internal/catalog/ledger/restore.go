package ledger

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// ForgetIngested makes a restored table ingest every chain again from its start.
// It keeps what cannot be fetched: the operator's policy and skips, who the
// publishers are and where they were reached, and what tells their old heads from new ones.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	leaveFirstRules(t)
	guardInheritedChains(t)
	x := newTx(t, seal.Sealer{}, 0, time.Time{}, nil)
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.editChain(peer.ID(publisher))
		*ch = Chain{Epoch: ch.Epoch, Progress: Progress{Addrs: ch.Addrs, Forked: ch.Forked}, history: ch.history}
		if len(ch.Addrs) > 0 || ch.Sequence > 0 || ch.Retracts {
			ch.reread() // what it removed after the backup is not known
		}
		return true
	})
	x.scan(key(policySpace), "", func(provider string, _ []byte) bool {
		x.shareFormer(peer.ID(provider))
		return true
	})
	x.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if m.Kind != markSkipped {
			t.Delete(key(markSpace, rest))
		}
		return true
	})
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if number := x.provider(peer.ID(id)).Number; number != 0 {
			x.dropContexts(peer.ID(id), number)
		}
		return true
	})
	for _, space := range []byte{providerSpace, extensionSpace, sampleSpace} {
		t.DeleteRange(key(space), table.PrefixEnd(key(space)))
	}
	x.global.Sweep = sweep{DueAt: 1}
	x.forgetSentDenials()
	x.commit(t)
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
