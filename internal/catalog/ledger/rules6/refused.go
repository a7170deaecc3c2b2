package rules6

import (
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

// marksPerPage bounds the work of one query, since most marks add nothing to the page.
const marksPerPage = 20_000

// A Refused stands for the sound advertisements that one chain has passed for one reason: the policy, or having been overtaken.
type Refused struct {
	Publisher peer.ID
	Reason    string
}

func (r *Refused) code(c *coder) {
	text(c, &r.Publisher)
	text(c, &r.Reason)
}

// Provider returns whose they are, or "" if the reason does not say. A mark keeps only the words of judge.
func (r Refused) Provider() peer.ID {
	name, _, _ := strings.Cut(r.Reason, " ")
	if _, last, found := strings.Cut(r.Reason, " for provider "); found {
		name = last
	}
	id, _ := peer.Decode(name)
	return id
}

func (p *page) listRefused(s *state, after string) {
	listed, read := map[Refused]bool{}, 0
	s.scan(key(markSpace), after, func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if size, _, err := cid.CidFromBytes([]byte(rest)); err == nil && (m.Kind == markRejected && m.Reason != "" || m.Reason == Overtaken) {
			if r := (Refused{peer.ID(rest[size:]), s.reason(peer.ID(rest[size:]), &m)}); !listed[r] && m.holds(s.chain(r.Publisher)) {
				listed[r] = true
				p.add(&r)
			}
		}
		read++
		p.Next, p.More = rest, read >= marksPerPage || len(listed)*len(value) >= pageBytes
		return !p.More
	})
}
