package logstate

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A supersededMap is a shard map whose successor is not published, so that nodes may still answer by it.
type supersededMap struct {
	*index.Map
	// until is the successor's position.
	until index.Position
}

var supersededSpace = []byte{table.CatalogSpace, 'p'}

func supersededKey(until index.Position) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(supersededSpace), uint64(until))
}

// MapFor returns the shard map in force at a position from the published one on, or nil if none is known.
func (v *View) MapFor(at index.Position) *index.Map {
	if at >= v.MapAt {
		return v.Shards
	}
	for _, old := range v.superseded {
		if at < old.until {
			return old.Map
		}
	}
	return nil
}

// commitMaps follows a record that counts, once the state has taken it.
func (v *View) commitMaps(record any) {
	switch record := record.(type) {
	case Remap:
		v.superseded, v.Shards = append(v.superseded, supersededMap{v.Shards, v.Committed}), record.Map
	case Publication:
		v.superseded = slices.DeleteFunc(v.superseded, func(old supersededMap) bool { return old.until <= v.Published })
	}
}

// applyMaps does to the table what commitMaps does in memory.
func applyMaps(t table.Writer, before, after *State, record any) {
	switch record := record.(type) {
	case Remap:
		var old []byte
		if before.MapVersion > 0 {
			old, _ = t.Get(MapKey)
		}
		t.Set(supersededKey(after.MapAt), old)
		t.Set(MapKey, record.Map.Append(nil))
	case Publication:
		if before.Published < before.MapAt {
			t.DeleteRange(supersededKey(before.Published+1), supersededKey(after.Published+1))
		}
	}
}

// loadMaps reads the newest map and the superseded ones. The one before the first map is nil.
func (v *View) loadMaps(t table.Reader) (err error) {
	decode := func(row []byte) *index.Map {
		if len(row) == 0 || err != nil {
			return nil
		}
		r := codec.NewReader(row)
		m := index.ReadMap(r)
		err = r.Close()
		return m
	}
	row, _ := t.Get(MapKey)
	v.Shards, v.superseded = decode(row), nil
	if v.MapVersion == 0 && v.Shards != nil {
		v.RestoredKeys, v.RestoredReaders, v.RestoredName = v.Shards.OHTTP, v.Shards.Readers.Restored(), v.Shards.Name
		v.Shards, v.RestoredKeys.Keys = nil, v.RestoredKeys.Accepted()
	}
	t.Scan(supersededSpace, table.PrefixEnd(supersededSpace), func(key, row []byte) bool {
		until := index.Position(binary.BigEndian.Uint64(key[len(supersededSpace):]))
		v.superseded = append(v.superseded, supersededMap{decode(row), until})
		return true
	})
	return err
}

// KnownMaps returns the published map and the later ones, in order.
func (v *View) KnownMaps() (maps []*index.Map) {
	for _, old := range v.superseded {
		maps = append(maps, old.Map)
	}
	return slices.DeleteFunc(append(maps, v.Shards), func(m *index.Map) bool { return m == nil })
}

// PublishedMap returns the shard map in force at the published position, or nil if there is none yet.
func (v *View) PublishedMap() *index.Map { return v.MapFor(v.Published) }

// Groups returns those of the newest map.
func (v *View) Groups() []index.Group {
	if v.Shards == nil {
		return nil
	}
	return v.Shards.Groups
}

// InMap reports whether a group of the newest map has a node of that name.
func (v *View) InMap(name string) bool { return v.Shards != nil && v.Shards.GroupOf(name) != 0 }

// SlotsOf returns the slots that depend on a group: those that it owns, and those whose hand-over is not published.
func (v *View) SlotsOf(id index.GroupID) index.Spans {
	owned, wanted := v.Shards.Duties(id)
	if published := v.PublishedMap(); published != nil {
		before, _ := published.Duties(id)
		return owned.With(before.Within(wanted)...)
	}
	return owned
}
