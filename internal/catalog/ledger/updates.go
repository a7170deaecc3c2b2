package ledger

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Updates implements control.Ledger.
func (Ledger) Updates(command []byte) bool {
	var s wire.Logged
	if coding.Decode(command, &s) != nil {
		return false
	}
	advance, _ := s.Command.(*wire.Advance)
	return advance != nil && slices.ContainsFunc(advance.Ops, wire.Op.Updates)
}
