// Package tape records what a ledger is given, and plays it to another build of the ledger.
//
// A tape holds only inputs. Two builds that play it alike have the same outcomes, table writes and replies, which is the
// evidence that a restructuring has changed no behaviour. The command test/replay makes that comparison.
package tape

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Kind says what an Event does.
type Kind string

// The kinds of event. The last three are a restore's changes to a table.
const (
	Load       Kind = "load"
	Adopt      Kind = "adopt"
	Step       Kind = "step"
	Query      Kind = "query"
	Reindex    Kind = "reindex"
	KeepPolicy Kind = "keep-policy"
	LeaveOut   Kind = "leave-out"
)

// An Event is one call of the ledger. Each Kind reads only the fields that its call needs.
type Event struct {
	Kind Kind
	// Rows replace the table for Load, and are the newer table for KeepPolicy.
	Rows    table.Rows
	Rules   control.Rules
	Sealing *control.Sealing
	// At is the position of a step, or the visible one for a query.
	At, Acknowledged index.Position
	Role             auth.Role
	Step             control.Step
	Query            []byte
	LeftOut          *wire.LeftOut
}

// ReadFile returns a tape's events. It may end in the middle of one, since processes are killed while they record.
func ReadFile(folder fs.FS, name string) (events []Event, _ error) {
	data, err := fs.ReadFile(folder, name)
	if err != nil {
		return nil, err
	}
	for decoder := gob.NewDecoder(bytes.NewReader(data)); ; {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}

// WriteFile stores a tape.
func WriteFile(path string, events []Event) error {
	var data bytes.Buffer
	encoder := gob.NewEncoder(&data)
	for _, e := range events {
		if err := encoder.Encode(e); err != nil {
			return err
		}
	}
	return os.WriteFile(path, data.Bytes(), 0o600)
}

// RowsOf returns the ledger's part of a table.
func RowsOf(t table.Reader) table.Rows {
	rows, first := table.Rows{}, []byte{table.LedgerSpace}
	t.Scan(first, table.PrefixEnd(first), func(key, value []byte) bool {
		rows[string(key)] = append([]byte{}, value...)
		return true
	})
	return rows
}
