package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// marksPerPage bounds the work of one query, since most marks add nothing to the page.
const marksPerPage = 20_000

func listRefused(s *state, p *wire.Page, after string) {
	listed, read := map[wire.Refused]bool{}, 0
	s.scan(key(markSpace), after, func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if size, _, err := cid.CidFromBytes([]byte(rest)); err == nil && (m.Kind == markRejected && m.Reason != "" || m.Overtaken) {
			if r := (wire.Refused{Publisher: peer.ID(rest[size:]), Reason: s.reason(peer.ID(rest[size:]), &m)}); !listed[r] && m.holds(s.chain(r.Publisher)) {
				listed[r] = true
				p.Add(&r)
			}
		}
		read++
		p.Next, p.More = rest, read >= marksPerPage || len(listed)*len(value) >= pageBytes
		return !p.More
	})
}
