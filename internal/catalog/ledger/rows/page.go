package rows

import "github.com/hushdex/hushdex/internal/catalog/ledger/wire"

// PageBytes is the size at which a page ends. One provider adds at most RuleSet.ExtendedBytes and a little more.
const PageBytes = 1 << 20

// pageRead also ends a page, once that much has been read for it.
const pageRead = 32 << 20

// FillPage calls add for the keys with a prefix, from after on, until the page is full.
func FillPage(s *State, p *wire.Page, prefix []byte, after string, add func(rest string)) {
	var size int
	p.Next = after
	s.Scan(prefix, after, func(rest string, _ []byte) bool {
		n := len(p.Items)
		add(rest)
		for _, item := range p.Items[n:] {
			size += len(item)
		}
		p.Next, p.More = rest, size >= PageBytes || s.BytesRead() >= pageRead
		return !p.More
	})
}
