// Package receipts lets the catalog carry out each of an operator's commands at most once, and never after a later one.
package receipts

import (
	"bytes"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// kept is how many receipts a Book has. A command that lacks a reply asks within seconds.
const kept = 1024

var key = []byte{table.CatalogSpace, 'Q'}

// A Receipt says that a command is in the log.
type Receipt struct {
	ID uint64
	At index.Position
	// Reply is the ledger's, if the command is a step.
	Reply []byte
	// History is that of the logstate.Command, until that step is in the log too.
	History []byte
}

// A Book is the row with the receipts of the last commands.
type Book struct {
	// Recorded counts all commands.
	Recorded uint64
	receipts []Receipt
}

// Load starts again from a table.
func (b *Book) Load(t table.Reader) error {
	return logstate.LoadRow(t, key, b, func(r *codec.Reader) Book {
		return Book{r.Uint64(), codec.List(r, func(r *codec.Reader) Receipt {
			return Receipt{r.Uint64(), codec.Uint[index.Position](r), bytes.Clone(r.Bytes()), bytes.Clone(r.Bytes())}
		})}
	})
}

// Record adds a receipt to a table's book, and returns the book. A further entry of the same command is a repeat or, if it has no History, the step for that.
func Record(t table.Writer, r Receipt) (*Book, error) {
	b := new(Book)
	if err := b.Load(t); err != nil {
		return nil, err
	}
	if first := b.Find(r.ID); first == nil {
		b.Recorded, b.receipts = b.Recorded+1, append(b.receipts[max(len(b.receipts)+1-kept, 0):], r)
	} else if len(r.History) == 0 {
		first.History = nil
	}
	t.Set(key, codec.AppendList(codec.AppendUint(nil, b.Recorded), b.receipts, func(r Receipt, dst []byte) []byte {
		return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(codec.AppendUint(dst, r.ID), r.At), r.Reply), r.History)
	}))
	return b, nil
}

// Find returns a command's receipt, or nil.
func (b *Book) Find(id uint64) *Receipt { return b.first(func(r Receipt) bool { return r.ID == id }) }

// Unlisted returns the oldest receipt of a command that the history lacks, or nil.
func (b *Book) Unlisted() *Receipt {
	return b.first(func(r Receipt) bool { return len(r.History) > 0 })
}

// HasAllSince reports whether the book still has every receipt since it had recorded so many.
func (b *Book) HasAllSince(recorded uint64) bool { return b.Recorded <= recorded+kept }

func (b *Book) first(matches func(Receipt) bool) *Receipt {
	if i := slices.IndexFunc(b.receipts, matches); i >= 0 {
		return &b.receipts[i]
	}
	return nil
}
