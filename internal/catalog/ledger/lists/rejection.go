package lists

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// CountRejection makes ad the last that its chain has rejected.
func CountRejection(x *rows.Tx, ch *wire.Chain, ad *wire.Ad, reason string) {
	ch.Rejections = wire.Rejections{Count: ch.Rejections.Count + 1, Last: ad.CID, Provider: ad.Provider, Reason: reason, Time: x.Now}
}

// UncountRejection takes an advertisement that leaves its list out of its chain's rejections.
func UncountRejection(x *rows.Tx, publisher peer.ID, ad cid.Cid) {
	if r := &x.Chain(publisher).Rejections; history.MarkFor(x.State, ad, publisher).Reason != "" {
		r.Count -= min(r.Count, 1)
		if r.Count == 0 {
			*r = wire.Rejections{}
		} else if r.Last == ad {
			*r = wire.Rejections{Count: r.Count}
		}
	}
}

// NoteGap records that a chain has left something out without putting it on a list.
func NoteGap(ch *wire.Chain) { ch.Gaps = true }

// Reason returns why a marked advertisement has no effect. The want of a permission is no longer that if a permission has come too late.
func Reason(s *rows.State, publisher peer.ID, m *history.Mark) string {
	if m.Kind != history.Rejected || m.Reason == "" || m.Position > s.Policy(m.Whose).WidenedAt {
		return m.Reason
	}
	overtaken := slices.ContainsFunc(s.Provider(m.Whose).Furthest, func(l rows.LastAd) bool {
		return l.Publisher == publisher && l.Sequence > m.Sequence || l.Publisher != publisher && l.At > m.Position
	})
	if overtaken && policy.SpeaksFor(s, publisher, m.Whose) && policy.Standing(s, m.Whose) != operator.Denied {
		return wire.Overtaken
	}
	return m.Reason
}

// ListRefused adds to a page the reasons for which chains have rejected sound advertisements.
func ListRefused(s *rows.State, p *wire.Page, after string) {
	listed, read := map[wire.Refused]bool{}, 0
	s.Scan(rows.Key(rows.MarkSpace), after, func(rest string, value []byte) bool {
		var m history.Mark
		rows.MustDecode(value, &m)
		if size, _, err := cid.CidFromBytes([]byte(rest)); err == nil && (m.Kind == history.Rejected && m.Reason != "" || m.Overtaken) {
			if r := (wire.Refused{Publisher: peer.ID(rest[size:]), Reason: Reason(s, peer.ID(rest[size:]), &m)}); !listed[r] && m.Holds(s.Chain(r.Publisher)) {
				listed[r] = true
				p.Add(&r)
			}
		}
		read++
		p.Next, p.More = rest, read >= marksPerPage || len(listed)*len(value) >= rows.PageBytes
		return !p.More
	})
}

// marksPerPage bounds the work of one query, since most marks add nothing to the page.
const marksPerPage = 20_000
