package ledger

import "slices"

// Updates reports whether the op may give a record new metadata or extended providers.
func (op Op) Updates() bool {
	return op.Action.Changes() && !op.Ad.Remove && (len(op.Ad.Metadata) > 0 || op.Ad.Extends)
}

// Updates implements control.Ledger.
func (Ledger) Updates(command []byte) bool {
	var s stamped
	if decode(command, &s) != nil {
		return false
	}
	advance, _ := s.Command.(*Advance)
	return advance != nil && slices.ContainsFunc(advance.Ops, Op.Updates)
}
