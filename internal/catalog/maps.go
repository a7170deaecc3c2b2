package catalog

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

// mapAt returns the shard map in force at a position from the published one on, or nil if none is known.
func (c *Catalog) mapAt(at index.Position) *index.Map {
	if at >= c.state.MapAt {
		return c.shards
	}
	for _, old := range c.superseded {
		if at < old.until {
			return old.Map
		}
	}
	return nil
}

// commitMaps follows a record that counts, once the state has taken it.
func (c *Catalog) commitMaps(record any) {
	switch record := record.(type) {
	case remap:
		c.superseded, c.shards = append(c.superseded, supersededMap{c.shards, c.committed}), record.Map
	case publication:
		c.superseded = slices.DeleteFunc(c.superseded, func(old supersededMap) bool { return old.until <= c.state.Published })
	}
}

// applyMaps does to the table what commitMaps does in memory.
func applyMaps(t table.Writer, before, after *state, record any) {
	switch record := record.(type) {
	case remap:
		var old []byte
		if before.MapVersion > 0 {
			old, _ = t.Get(mapKey)
		}
		t.Set(supersededKey(after.MapAt), old)
		t.Set(mapKey, record.Map.Append(nil))
	case publication:
		if before.Published < before.MapAt {
			t.DeleteRange(supersededSpace, supersededKey(after.Published+1))
		}
	}
}

// loadMaps reads the newest map and the superseded ones. The one before the first map is nil.
func (c *Catalog) loadMaps(t table.Reader) (err error) {
	decode := func(row []byte) *index.Map {
		if len(row) == 0 || err != nil {
			return nil
		}
		r := codec.NewReader(row)
		m := index.ReadMap(r)
		err = r.Close()
		return m
	}
	row, _ := t.Get(mapKey)
	c.shards, c.superseded = decode(row), nil
	if c.state.MapVersion == 0 && c.shards != nil {
		c.restoredKeys = c.shards.OHTTP
		c.shards, c.restoredKeys.Keys = nil, c.restoredKeys.Accepted()
	}
	t.Scan(supersededSpace, table.PrefixEnd(supersededSpace), func(key, row []byte) bool {
		until := index.Position(binary.BigEndian.Uint64(key[len(supersededSpace):]))
		c.superseded = append(c.superseded, supersededMap{decode(row), until})
		return true
	})
	return err
}
