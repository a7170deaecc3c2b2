package logstate

import (
	"bytes"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Command says that an entry carries out an operator's command. It wraps the entry's record, if there
// is one, so that both are in the log or neither is. Decode and IsKind look through it.
type Command struct {
	ID uint64
	// History is the command of a step that is to list the command in the history, or is empty.
	History []byte
	// Note is a record of KindCommandNote, or is empty.
	Note []byte
}

// Wrap returns the entry for a record.
func (o Command) Wrap(record []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(codec.AppendUint(Header(KindCommand), o.ID), o.History), o.Note), record...)
}

// Unwrap undoes Wrap. It returns any other entry as it is, with no Command.
func Unwrap(entry []byte) (_ *Command, record []byte) {
	rest, wrapped := bytes.CutPrefix(entry, Header(KindCommand))
	if !wrapped {
		return nil, entry
	}
	r := codec.NewReader(rest)
	o := &Command{r.Uint64(), r.Bytes(), r.Bytes()}
	if r.Err() != nil {
		return nil, entry
	}
	return o, r.Rest()
}
