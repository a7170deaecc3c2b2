package logstate

import (
	"github.com/hushdex/hushdex/internal/catalog/logstate/logpb"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// An Intent lets its leader publish a position before the log has the Publication. Later leaders must assume that it has.
// It is a record, which replaces the last one, and the row that keeps it.
type Intent index.Position

var intentKey = []byte{table.CatalogSpace, 'T'}

// Encode returns the record.
func (i Intent) Encode() []byte { return i.append(Header(KindIntent)) }

// Apply implements RowRecord.
func (i Intent) Apply(t table.Writer) error {
	t.Set(intentKey, i.append(nil))
	return nil
}

func (i Intent) append(dst []byte) []byte {
	return codec.AppendProto(dst, &logpb.Intent{Position: uint64(i)})
}

func readIntent(r *codec.Reader) Intent { return Intent(codec.Proto(r, new(logpb.Intent)).Position) }

// MayBePublished returns the newest position that a leader can have published, if the log has lost nothing.
func (v *View) MayBePublished() index.Position { return max(v.Published, index.Position(v.intent)) }
