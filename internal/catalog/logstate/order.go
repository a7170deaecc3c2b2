package logstate

import (
	"bytes"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// An Order says that an entry carries out an operator's order. It wraps the entry's record, if there
// is one, so that both are in the log or neither is. Decode and IsKind look through it.
type Order struct {
	ID uint64
	// History is the command of a step that is to list the order in the history, or is empty.
	History []byte
	// Note is a record of KindOrderNote, or is empty.
	Note []byte
}

// Wrap returns the entry for a record.
func (o Order) Wrap(record []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(codec.AppendUint(Header(KindOrder), o.ID), o.History), o.Note), record...)
}

// Unwrap undoes Wrap. It returns any other entry as it is, with no Order.
func Unwrap(entry []byte) (_ *Order, record []byte) {
	rest, wrapped := bytes.CutPrefix(entry, Header(KindOrder))
	if !wrapped {
		return nil, entry
	}
	r := codec.NewReader(rest)
	o := &Order{r.Uint64(), r.Bytes(), r.Bytes()}
	if r.Err() != nil {
		return nil, entry
	}
	return o, r.Rest()
}
