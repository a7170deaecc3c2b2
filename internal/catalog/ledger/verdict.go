package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// cursorShownAt returns when the advertisement at a chain's cursor was decided, or 0 if that is forgotten.
func (s *state) cursorShownAt(publisher peer.ID) index.Position {
	cursor := s.chain(publisher).Cursor
	if row, found := s.applied(cursor); found {
		return row.shownAt(s.provider(row.Provider))
	}
	return s.markFor(cursor, publisher).Position
}
