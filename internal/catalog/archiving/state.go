// Package archiving keeps a catalog from publishing what its archive lacks.
//
// The log says whether an archive is attached. While one is, the leader runs an archiver, and no round's target
// passes what that has written. Nodes fetch only up to the target, so none is ever ahead of the archive.
package archiving

import (
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Key names the row of the Attachment.
var Key = []byte{table.CatalogSpace, 'A'}

// An Attachment is a record, and the row that keeps the newest. It is zero if there has never been an archive.
type Attachment struct {
	archive.Attachment
	// After is the newest position that was committed when the archive was attached or detached.
	After    index.Position
	Detached bool
	// Unconfirmed is set from an attach until most members have found its log in the store.
	Unconfirmed bool
	// Fenced is set once a restored catalog is known to have taken the archive over. Ahead is where the archive
	// was seen to end, if it has entries that the log lacks. Overruled is set by a detach in spite of either.
	Fenced    bool
	Ahead     index.Position
	Overruled bool
}

// Superseded reports whether the archive has shown that this catalog is out of date. It then lets no node answer.
func (a Attachment) Superseded() bool { return a.Fenced || a.Ahead != 0 }

// Attached reports whether publishing waits for the archive.
func (a Attachment) Attached() bool { return a.ID != 0 && !a.Detached }

func (a Attachment) append(dst []byte) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, &archivepb.Attachment{
		Id: a.ID, Writer: a.Writer, Ancestors: []byte(a.Ancestors), After: uint64(a.After), Confirmed: a.Attached() && !a.Unconfirmed,
		Detached: a.Detached, Fenced: a.Fenced, Ahead: uint64(a.Ahead), Heeded: a.Detached && !a.Overruled,
	})
	if err != nil {
		panic(err) // It has no text that could be invalid.
	}
	return dst
}

func readAttachment(r *codec.Reader) Attachment {
	var m archivepb.Attachment
	if proto.Unmarshal(r.Rest(), &m) != nil {
		r.Fail()
	}
	return Attachment{
		Attachment: archive.Attachment{ID: m.Id, Writer: m.Writer, Ancestors: archive.Ancestors(m.Ancestors)}, After: index.Position(m.After),
		Detached: m.Detached, Fenced: m.Fenced, Ahead: index.Position(m.Ahead), Overruled: m.Detached && !m.Heeded, Unconfirmed: m.Id != 0 && !m.Detached && !m.Confirmed,
	}
}

// Apply writes the row.
func (a Attachment) Apply(t table.Writer) error {
	t.Set(Key, a.append(nil))
	return nil
}

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindAttachment: func(r *codec.Reader) logstate.RowRecord { return readAttachment(r) },
	logstate.KindEndOfPause: func(*codec.Reader) logstate.RowRecord { return endOfPause{} },
}

// Load reads the row.
func (a *Attachment) Load(t table.Reader) error { return logstate.LoadRow(t, Key, a, readAttachment) }
