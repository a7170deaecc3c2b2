package logstate

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logpb"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A DegradedGroup lacks a majority of complete nodes. Rounds go on, and the log is the durable copy of its newer entries.
type DegradedGroup struct {
	ID index.GroupID
	// Replicated is the last position that was published with a majority of the group.
	Replicated index.Position
	// Oldest is how far the log may be trimmed.
	Oldest index.Position
	// Unserved is set if rounds go on without any of its nodes. Acknowledged is then where acknowledgements have stopped.
	Unserved     bool
	Acknowledged index.Position
	// Returned follows Unserved, and keeps acknowledgements there until the archive has this record. A restore would take them back otherwise.
	Returned bool
}

// Degraded lists those groups. It is a record, which replaces the last one and holds for the publications after it, and the row that keeps it.
type Degraded []DegradedGroup

var degradedKey = []byte{table.CatalogSpace, 'g'}

// Group returns a group's item, and whether it has one.
func (d Degraded) Group(id index.GroupID) (DegradedGroup, bool) {
	if i := slices.IndexFunc(d, func(g DegradedGroup) bool { return g.ID == id }); i >= 0 {
		return d[i], true
	}
	return DegradedGroup{}, false
}

// Acknowledged returns how much of what is published is acknowledged.
func (d Degraded) Acknowledged(published index.Position) index.Position {
	for _, g := range d {
		if g.Unserved || g.Returned {
			published = min(published, g.Acknowledged)
		}
	}
	return published
}

// Replicated returns how much of what is published has reached a majority of every group. Later entries may be only in the log.
func (d Degraded) Replicated(published index.Position) index.Position {
	for _, g := range d {
		published = min(published, g.Replicated)
	}
	return published
}

// Acknowledged returns the newest acknowledged position.
func (v *View) Acknowledged() index.Position { return v.Degraded.Acknowledged(v.Published) }

// Replicated returns the newest published position that has reached a majority of every group.
func (v *View) Replicated() index.Position { return v.Degraded.Replicated(v.Published) }

// Encode returns the record.
func (d Degraded) Encode() []byte { return d.append(Header(KindDegraded)) }

// Apply implements RowRecord.
func (d Degraded) Apply(t table.Writer) error {
	t.Set(degradedKey, d.append(nil))
	return nil
}

func (d Degraded) append(dst []byte) []byte {
	var m logpb.Degraded
	for _, g := range d {
		m.Groups = append(m.Groups, &logpb.DegradedGroup{
			Id: uint32(g.ID), Replicated: uint64(g.Replicated), Oldest: uint64(g.Oldest), Unserved: g.Unserved, Acknowledged: uint64(g.Acknowledged),
			Returned: g.Returned,
		})
	}
	return codec.AppendProto(dst, &m)
}

func readDegraded(r *codec.Reader) (d Degraded) {
	for _, g := range codec.Proto(r, new(logpb.Degraded)).Groups {
		d = append(d, DegradedGroup{index.GroupID(g.Id), index.Position(g.Replicated), index.Position(g.Oldest), g.Unserved, index.Position(g.Acknowledged), g.Returned})
	}
	return d
}

// ReadDegraded returns the list of a table.
func ReadDegraded(t table.Reader) (d Degraded, err error) {
	err = LoadRow(t, degradedKey, &d, readDegraded)
	return d, err
}
