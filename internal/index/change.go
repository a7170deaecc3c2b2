package index

import (
	"cmp"
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Position is a place in the catalog's log. Positions rise, with gaps between changes.
type Position uint64

// A Change is the net effect of one log record on the read side. It is atomic,
// and its fields apply in the order in which they are declared. A record that is
// listed replaces the one before it. Removing what is absent does nothing.
//
// A live generation is large or small. Every node keeps the record of a large one. That of a
// small one is stored beside each of its entries. See journal/small-contexts.md.
type Change struct {
	Position  Position
	Providers []Provider
	// Contexts go to every node. Each makes its generation live and large, and overrides any record beside its entries.
	Contexts []Context
	// Small goes to every node, and makes these generations live and small. If a node has a record for one, from Contexts
	// of this change or an earlier one, that becomes an override. The node keeps it until it stands beside all its entries.
	Small GenerationSet
	// Inline has, in order, the record of each small generation in Runs. One with an alias also stands for an entry
	// at its AliasKey, and may come for that alone. It also comes with the removal of a generation that has an alias and leaves no tombstone.
	Inline []Context
	Runs   []Run
	// Removed generations lose their record and their entries.
	Removed []Generation
	// RemovedProviders lose their record and all their generations.
	RemovedProviders []ProviderNumber
	// Map, if set, replaces the shard map.
	Map *Map
}

// Empty reports whether c changes nothing.
func (c *Change) Empty() bool { return c.items() == 0 && c.Map == nil }

func (c *Change) items() int {
	return len(c.Providers) + len(c.Contexts) + len(c.Small) + len(c.Inline) + len(c.Runs) + len(c.Removed) + len(c.RemovedProviders)
}

// Newest returns the highest generation that c makes live, or 0.
func (c *Change) Newest() Generation {
	newest := c.Small.Last()
	for i := range c.Contexts {
		newest = max(newest, c.Contexts[i].Generation)
	}
	return newest
}

// FindInline returns the place in c.Inline of a generation's record.
func (c *Change) FindInline(g Generation) (place int, found bool) {
	return sort.Find(len(c.Inline), func(i int) int { return cmp.Compare(g, c.Inline[i].Generation) })
}

// Within returns what a node needs of c for some slots. An inline record keeps its alias only if that lies in them.
func (c Change) Within(slots Spans) Change {
	cut, needed := c, make([]bool, len(c.Inline))
	cut.Inline, cut.Runs = nil, nil
	for _, run := range c.Runs {
		if part := run.Within(slots); len(part.Data) > 0 {
			cut.Runs = append(cut.Runs, part)
			if i, found := c.FindInline(run.Generation); found {
				needed[i] = true
			}
		}
	}
	for i, record := range c.Inline {
		if slot := AliasKey(record.Alias).Slot(); len(record.Alias) > 0 && !slots.Covers(Span{slot, slot}) {
			record.Alias = nil
		}
		if needed[i] || len(record.Alias) > 0 {
			cut.Inline = append(cut.Inline, record)
		}
	}
	return cut
}

// Size estimates the bytes that c takes, encoded or in memory.
func (c *Change) Size() int {
	const itemOverhead = 16
	size := itemOverhead * (1 + c.items())
	for _, p := range c.Providers {
		size += len(p.Sealed)
	}
	for _, records := range [][]Context{c.Contexts, c.Inline} {
		for _, context := range records {
			size += len(context.Alias) + len(context.Sealed)
		}
	}
	for _, run := range c.Runs {
		size += len(run.Data)
	}
	return size
}

// After its fixed fields, an encoded change has a tag before each optional part. Either of the first two ends it.
const (
	endTag uint8 = iota
	mapTag
	smallTag
)

// Append encodes c.
func (c Change) Append(dst []byte) []byte {
	dst = codec.AppendUint(dst, c.Position)
	dst = codec.AppendList(dst, c.Providers, Provider.Append)
	dst = codec.AppendList(dst, c.Contexts, Context.Append)
	dst = codec.AppendList(dst, c.Runs, Run.Append)
	dst = codec.AppendUints(dst, c.Removed)
	dst = codec.AppendUints(dst, c.RemovedProviders)
	if len(c.Small)+len(c.Inline) > 0 {
		dst = codec.AppendList(c.Small.Append(append(dst, smallTag)), c.Inline, Context.Append)
	}
	if c.Map != nil {
		return c.Map.Append(append(dst, mapTag))
	}
	return append(dst, endTag)
}

// ReadChange decodes a Change that aliases the reader's buffer.
func ReadChange(r *codec.Reader) Change {
	c := Change{
		Position:         codec.Uint[Position](r),
		Providers:        codec.List(r, ReadProvider),
		Contexts:         codec.List(r, ReadContext),
		Runs:             codec.List(r, ReadRun),
		Removed:          codec.List(r, codec.Uint[Generation]),
		RemovedProviders: codec.List(r, codec.Uint[ProviderNumber]),
	}
	tag := codec.Uint[uint8](r)
	if tag == smallTag {
		c.Small, c.Inline = ReadGenerationSet(r), codec.List(r, ReadContext)
		tag = codec.Uint[uint8](r)
	}
	if tag == mapTag {
		c.Map = ReadMap(r)
	} else if tag != endTag {
		r.Fail()
	}
	return c
}

// InlineBytes returns about what the copies of small contexts' records add to a store: one beside each entry, and one for an alias.
func (c *Change) InlineBytes() (size int) {
	for _, run := range c.Runs {
		if i, found := c.FindInline(run.Generation); found {
			size += run.Len() * len(c.Inline[i].Sealed)
		}
	}
	for _, record := range c.Inline { // A tombstone has no run.
		size += min(len(record.Alias), 1) * len(record.Sealed)
	}
	return size
}
