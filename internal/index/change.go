package index

import (
	"cmp"
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Position is a place in the catalog's log. Positions rise, with gaps between changes.
type Position uint64

// A Generation numbers one life of a context, from 1, in log order. A removed
// generation never returns.
type Generation uint64

// MaxGeneration is the highest that a store can hold.
const MaxGeneration Generation = 1<<55 - 1

// A ProviderNumber stands for a provider on the read side, from 1, in log
// order. A provider that is reset gets a new one.
type ProviderNumber uint32

// A Class groups the contexts of one provider that offer the same protocols and
// the same extended providers, so that an answer needs only the newest of each.
// It runs from 1 to MaxClasses, and means nothing across providers.
type Class uint8

const (
	// Unclassed marks a context that the catalog has yet to class. No other context can stand in for it.
	Unclassed Class = 0
	// MaxClasses bounds the classes among one provider's live contexts.
	MaxClasses = 16
)

// A Context is the sealed record of one generation.
type Context struct {
	Generation Generation
	Provider   ProviderNumber
	// Class may change whenever the record is replaced.
	Class Class
	// Alias is a second name for the record, or empty. Format ipni puts its
	// metadata key here. It is fixed for a generation, and unique among the live ones of providers that are not hidden.
	Alias  []byte
	Sealed []byte
}

// AliasKey returns the key under which a small context is found by its alias. Lookups by alias are routed by it.
func AliasKey(alias []byte) (k Key) {
	copy(k[:], alias)
	return k
}

// MaxSmallRecordSize bounds the sealed record of a small context.
const MaxSmallRecordSize = 4096

// A Provider is the sealed record of one provider.
type Provider struct {
	Number ProviderNumber
	// Hidden keeps the provider's entries stored but out of every answer.
	Hidden bool
	Sealed []byte
}

// MaxValueSize bounds a sealed value. Format ipni needs 16 bytes, a peer ID and a context ID.
const MaxValueSize = 255

// A Run is entries of one generation in strictly rising key order. Each is a
// key followed by a sealed value of ValueSize bytes. A key and a generation
// fix the value, so twins are identical. An entry without a value denies its key.
type Run struct {
	Generation Generation
	ValueSize  uint8
	Data       []byte
}

// Stride returns the size of one entry.
func (r Run) Stride() int { return KeySize + int(r.ValueSize) }

// Len returns the number of entries.
func (r Run) Len() int { return len(r.Data) / r.Stride() }

// Entry returns entry i: its key, then its value.
func (r Run) Entry(i int) []byte { return r.Data[i*r.Stride() : (i+1)*r.Stride()] }

// Key returns the key of entry i.
func (r Run) Key(i int) Key { return Key(r.Data[i*r.Stride():]) }

// Value returns the sealed value of entry i.
func (r Run) Value(i int) []byte { return r.Entry(i)[KeySize:] }

// Search returns the index of the first entry whose key is k or later.
func (r Run) Search(k Key) int {
	return sort.Search(r.Len(), func(i int) bool { return r.Key(i).Compare(k) >= 0 })
}

// Slice returns the entries inside s, sharing r's memory.
func (r Run) Slice(s Span) Run {
	from := sort.Search(r.Len(), func(i int) bool { return r.Key(i).Slot() >= s.First })
	to := sort.Search(r.Len(), func(i int) bool { return r.Key(i).Slot() > s.Last })
	r.Data = r.Data[from*r.Stride() : to*r.Stride()]
	return r
}

// Within returns the entries inside some slots. It may share r's memory.
func (r Run) Within(slots Spans) Run {
	if len(slots) == 1 {
		return r.Slice(slots[0])
	}
	part := r
	part.Data = nil
	if r.Len() < len(slots) {
		for i := range r.Len() {
			if slot := r.Key(i).Slot(); slots.Covers(Span{slot, slot}) {
				part.Data = append(part.Data, r.Entry(i)...)
			}
		}
		return part
	}
	for _, span := range slots {
		part.Data = append(part.Data, r.Slice(span).Data...)
	}
	return part
}

// Sorted reports whether the keys strictly rise.
func (r Run) Sorted() bool {
	for i := 1; i < r.Len(); i++ {
		if r.Key(i-1).Compare(r.Key(i)) >= 0 {
			return false
		}
	}
	return true
}

// A Cursor is a place among entries: just past the entry with this key and
// generation. With generation 0 it is just before the key.
type Cursor struct {
	Key        Key
	Generation Generation
}

// Append encodes c.
func (c Cursor) Append(dst []byte) []byte {
	return codec.AppendUint(append(dst, c.Key[:]...), c.Generation)
}

// ReadCursor decodes a Cursor.
func ReadCursor(r *codec.Reader) (c Cursor) {
	copy(c.Key[:], r.Fixed(KeySize))
	c.Generation = codec.Uint[Generation](r)
	return c
}

// A Page is entries in order, on their way from one store to another.
type Page struct {
	// Data is in the store's own encoding.
	Data []byte
	// Next is past the last entry. If Done is not set, more may follow it.
	Next Cursor
	Done bool
}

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
	// at its AliasKey, and may come for that alone. It also comes with the removal of a generation that has an alias.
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

// Append encodes p.
func (p Provider) Append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(codec.AppendUint(dst, p.Number), p.Hidden), p.Sealed)
}

// ReadProvider decodes a Provider.
func ReadProvider(r *codec.Reader) Provider {
	return Provider{codec.Uint[ProviderNumber](r), r.Bool(), r.Bytes()}
}

// classShift puts a context's class above its provider's 32 bits in one number,
// so that a record which was stored without a class reads as Unclassed.
const classShift = 32

// Append encodes c.
func (c Context) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(dst, c.Generation), uint64(c.Class)<<classShift|uint64(c.Provider))
	return codec.AppendBytes(codec.AppendBytes(dst, c.Alias), c.Sealed)
}

// ReadContext decodes a Context.
func ReadContext(r *codec.Reader) Context {
	generation, owner := codec.Uint[Generation](r), r.Uint64()
	if owner>>classShift > MaxClasses {
		r.Fail()
	}
	return Context{generation, ProviderNumber(owner), Class(owner >> classShift), r.Bytes(), r.Bytes()}
}

// Append encodes r.
func (r Run) Append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(dst, r.Generation), r.ValueSize), r.Data)
}

// ReadRun decodes a Run. It checks the run's size but not its order.
func ReadRun(r *codec.Reader) Run {
	run := Run{codec.Uint[Generation](r), codec.Uint[uint8](r), r.Bytes()}
	if len(run.Data)%run.Stride() != 0 {
		r.Fail()
	}
	return run
}

// InlineBytes returns about what the copies of small contexts' records add to a store: one beside each entry, and one for an alias.
func (c *Change) InlineBytes() (size int) {
	for _, run := range c.Runs {
		if i, found := c.FindInline(run.Generation); found {
			size += (run.Len() + min(len(c.Inline[i].Alias), 1)) * len(c.Inline[i].Sealed)
		}
	}
	return size
}
