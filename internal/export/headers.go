package export

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// The headers are JSON, so their fields' names are part of the format. A reader skips those that it does not know.

// A Series is an unbroken run of files of changes, with its bases. A gap in the log, a rollback or a new key begins another.
type Series struct {
	// ID is random, so that no name is ever used for two files.
	ID      string
	Cluster replication.ClusterID
	// Name and Format are as in the shard map.
	Name   index.Name
	Format index.Format
	// Start is the mark that the first file of changes follows.
	Start replication.Mark
}

// Index returns what readers know the index by.
func (s Series) Index() index.Name {
	if s.Name != 0 {
		return s.Name
	}
	return index.Name(s.Cluster)
}

// A Place is the end of a file of changes, or with number 0 the start of a series.
type Place struct {
	Number uint64
	Mark   replication.Mark
	// Bytes is the size of all the series' changes up to here.
	Bytes int64
}

// Changes heads a file that has every change past one mark and through another. Each of its items is an index.Change without a shard map.
type Changes struct {
	After   replication.Mark
	Through Place
	// Digest is the catalog's at Through.
	Digest replication.Digest
	// Visible is set if Through was the visible position at some time. Otherwise it lies inside a round.
	Visible bool
	// Time decides only when the file expires.
	Time time.Time
}

// Continues reports whether the file has all the changes that follow a mark, up to its own end. A file lies in one epoch.
func (c Changes) Continues(m replication.Mark) bool {
	return m == c.After || c.After.Position < m.Position && m.Position < c.Through.Mark.Position && m.Epoch == c.Through.Mark.Epoch
}

// ReadChanges decodes the items of a file of Changes or Records.
func ReadChanges(items [][]byte) ([]index.Change, error) {
	changes := make([]index.Change, len(items))
	for i, item := range items {
		r := codec.NewReader(item)
		if changes[i] = index.ReadChange(r); r.Close() != nil {
			return nil, ErrDamaged
		}
	}
	return changes, nil
}

// A Plan begins a base. A base is no snapshot: each page is of whatever position its node had reached, and the changes that follow From make them exact.
type Plan struct {
	// ID is as in a Link.
	ID     string
	Number uint64
	From   Place
	// Stride is how many slots make a piece.
	Stride int
	Time   time.Time
}

// Pieces returns the spans of the pieces that have any of some slots.
func (p Plan) Pieces(slots index.Spans) (pieces []index.Span) {
	stride := min(max(p.Stride, 1), index.Slots)
	for first := 0; first < index.Slots; first += stride {
		piece := index.Span{First: index.Slot(first), Last: index.Slot(min(first+stride, index.Slots) - 1)}
		for len(slots) > 0 && slots[0].Last < piece.First {
			slots = slots[1:]
		}
		if len(slots) > 0 && slots[0].First <= piece.Last {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// A Base describes one that is complete.
type Base struct {
	Plan
	// RecordFiles counts the files of Records, and RecordBytes and EntryBytes are the sizes of the two kinds of file.
	RecordFiles             int
	RecordBytes, EntryBytes int64
	// Newest is the newest generation that the records may have.
	Newest index.Generation
	// LastRecords is the ID of the last file of records.
	LastRecords string
	// ReadAt has been checked against the series' changes.
	ReadAt Marks
	// Withholds lists the denied providers whose entries it lacks.
	Withholds []index.ProviderNumber
	Finished  time.Time
}

// A Link ties a file of a base to the one before it: the plan, the last file of records, or the part before. If an exporter's files
// are rolled back, it writes others under the same names, and a cache may have both. A mix of the two would have gaps.
type Link struct {
	// ID is random, and Follows is that of the file before.
	ID, Follows string
	// ReadAt is where the file's pages were read.
	ReadAt Marks
}

// Fits reports whether a file follows another, and was read where a base was.
func (l Link) Fits(previous string, base *Base) bool {
	return l.Follows == previous && !slices.ContainsFunc(l.ReadAt, func(m replication.Mark) bool {
		return !slices.ContainsFunc(base.ReadAt, func(known replication.Mark) bool { return m.Epoch == known.Epoch && m.Position <= known.Position })
	})
}

// Records heads a file of the records of providers and large contexts, and the bits of small ones. Each of its items is an index.Change.
type Records struct {
	Link
	// AfterProvider and AfterGeneration are where the next file begins, unless Done is set.
	AfterProvider   index.ProviderNumber
	AfterGeneration index.Generation
	Done            bool
	// Newest is the newest generation at the base's first page. Later ones come from the changes alone.
	Newest index.Generation
}

// A Part heads a file of consecutive entries. Each of its items is a page in the store's format.
type Part struct {
	Link
	// Next is where the next part begins, unless Done is set.
	Next index.Cursor
	Done bool
	// Oldest is the first position at which a page was read.
	Oldest   index.Position
	Withheld []Withheld `json:",omitempty"`
}

// Withholds returns, in no order, the denied providers whose entries the part lacks.
func (p Part) Withholds() (numbers []index.ProviderNumber) {
	for _, w := range p.Withheld {
		if w.Provider != 0 {
			numbers = append(numbers, w.Provider)
		}
	}
	return numbers
}

// A Piece says that all the parts of some slots are stored. Only exporters read it.
type Piece struct {
	Parts  int
	Bytes  int64
	ReadAt Marks
	// Withholds is as in a Base.
	Withholds []index.ProviderNumber `json:",omitempty"`
}

// Marks has, for each epoch in which some pages were read, the newest of their positions.
type Marks []replication.Mark

// With returns the list with some more marks. It may change the receiver.
func (list Marks) With(marks ...replication.Mark) Marks {
	for _, m := range marks {
		if i := slices.IndexFunc(list, func(have replication.Mark) bool { return have.Epoch == m.Epoch }); i < 0 {
			list = append(list, m)
		} else {
			list[i].Position = max(list[i].Position, m.Position)
		}
	}
	return list
}

// Newest returns the highest position.
func (list Marks) Newest() (newest index.Position) {
	for _, m := range list {
		newest = max(newest, m.Position)
	}
	return newest
}

// RepairShare says that a copy takes an allowed provider from a base, if it has entries in over a RepairShare-th of the slots.
const RepairShare = 16

// Withheld says that entries of some slots were left out, since they are taken down. Once its cause has ended, a copy must fetch those slots again.
type Withheld struct {
	Cause
	Slots index.Spans
}

// A Cause is one of two things: the generation of some denials, which ends when it is removed, or a denied provider, which ends when it is shown.
type Cause struct {
	Denial   index.Generation     `json:",omitempty"`
	Provider index.ProviderNumber `json:",omitempty"`
}

// A Head is the reply to a nonce.
type Head struct {
	Series Series
	// Last was the visible position at some instant after the request arrived.
	Last Place
	// First is the number of the oldest file of changes that is kept.
	First uint64
	// Base is the newest, or nil while there is none.
	Base *Base
}

// A SlotsRequest asks an exporter to read a Part from the nodes now. It is for a copy that has lost a few slots.
type SlotsRequest struct {
	Series  string
	From    index.Cursor
	Last    index.Slot
	AtLeast index.Position
}
