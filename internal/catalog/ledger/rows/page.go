package rows

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// PageBytes is the size at which a page ends. One provider adds at most RuleSet.ExtendedBytes and a little more.
const PageBytes = 1 << 20

// pageRead also ends a page, once that much has been read for it.
const pageRead = 32 << 20

// FillPage calls add for the keys with a prefix, from after on, until the page is full.
func FillPage(s *State, p *wire.Page, prefix []byte, after string, add func(rest string)) {
	fillPage(s, p, prefix, after, func(rest string, _ []byte) { add(rest) })
}

// FillWithProviders is FillPage for the stored providers. It keeps the rows that it scans, so that add need not read them again.
func FillWithProviders(s *State, p *wire.Page, after string, add func(peer.ID)) {
	fillPage(s, p, Key(ProviderSpace), after, func(rest string, row []byte) {
		id := peer.ID(rest)
		if s.providers[id] == nil {
			s.providers[id] = new(Provider)
			s.Decode(ProviderSpace, row, s.providers[id])
		}
		add(id)
	})
}

func fillPage(s *State, p *wire.Page, prefix []byte, after string, add func(rest string, row []byte)) {
	var size int
	p.Next = after
	s.Scan(prefix, after, func(rest string, row []byte) bool {
		n := len(p.Items)
		add(rest, row)
		for _, item := range p.Items[n:] {
			size += len(item)
		}
		p.Next, p.More = rest, size >= PageBytes || s.BytesRead() >= pageRead
		return !p.More
	})
}
