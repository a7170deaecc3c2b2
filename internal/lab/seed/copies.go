package seed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	mostModels = 1 << 17
	// partContexts make about one file of contexts.
	partContexts = 700_000
	// The copies' generations lie far above those that the ledger will give during a benchmark. It is not told of them, so that
	// the entries which a member has yet to apply get the generations that nodes already have.
	firstGeneration = 1 << 26
	// shuffler is a prime above any number of contexts, so multiplying by it permutes them.
	shuffler = 4_294_967_311
)

// A model is a real context, and the row of its first advertisement.
type model struct {
	idPrefix []byte
	context  rows.Context
	ad       history.Row
}

// copies are the contexts to add. Each has a number below len(owners)*each, and all its rows follow from that.
type copies struct {
	models []model
	// owners are in order, and each gets so many.
	owners []index.ProviderNumber
	each   uint64
	// edited has the rows that count them. contexts is how many the table then has.
	edited   table.Rows
	contexts uint64
}

func plan(t table.Reader, providers []peer.ID, contexts uint64) (*copies, error) {
	if len(providers) == 0 || contexts < 2*uint64(len(providers)) || contexts >= shuffler {
		return nil, fmt.Errorf("cannot share %d contexts among %d providers", contexts, len(providers))
	}
	c := &copies{each: contexts / uint64(len(providers)), edited: table.Rows{}}
	type owner struct {
		key []byte
		rows.Provider
	}
	owners := make([]owner, len(providers))
	for i, id := range providers {
		owners[i].key = rows.Key(rows.ProviderSpace, string(id))
		if err := load(t, owners[i].key, &owners[i].Provider); err != nil {
			return nil, fmt.Errorf("provider %s: %w", id, err)
		}
		if err := c.addModels(t, owners[i].Number, mostModels/len(providers)+1); err != nil {
			return nil, fmt.Errorf("a context of provider %s: %w", id, err)
		}
	}
	if len(c.models) == 0 {
		return nil, errors.New("the providers have no contexts to copy")
	}
	slices.SortFunc(owners, func(a, b owner) int { return cmp.Compare(a.Number, b.Number) })
	for _, o := range owners {
		c.owners = append(c.owners, o.Number)
	}
	for i, o := range owners {
		for _, n := range c.of(i) {
			m := &c.model(n).context
			o.Contexts, o.Hashes = o.Contexts+1, o.Hashes+m.Hashes
			o.Sampled.Samples, o.Copies.Samples = o.Sampled.Samples+m.Samples, o.Copies.Samples+m.CopySamples
		}
		c.edited[string(o.key)] = coding.Encode(&o.Provider)
	}
	state := rows.Open(t, nil)
	globals := state.Globals()
	globals.Contexts += c.count()
	c.edited[string(rows.Key(rows.GlobalsSpace))], c.contexts = state.EncodeGlobals(&globals), globals.Contexts
	return c, nil
}

func load(t table.Reader, key []byte, row coding.Coded) error {
	value, found := t.Get(key)
	if !found {
		return errors.New("the table lacks its row")
	}
	return coding.DecodeAtLeast(coding.Newest, value, row)
}

func (c *copies) addModels(t table.Reader, number index.ProviderNumber, most int) (err error) {
	prefix := rows.Key(rows.ContextSpace, rows.Ordered(number))
	t.Scan(prefix, table.PrefixEnd(prefix), func(key, _ []byte) bool {
		id := key[len(prefix):]
		m := model{idPrefix: bytes.Clone(id[:max(len(id)-32, 0)])}
		if err = load(t, key, &m.context); err == nil {
			err = load(t, m.context.FirstAd.In(rows.AppliedSpace), &m.ad)
		}
		if err == nil && len(c.models) > 0 && !bytes.Equal(m.idPrefix, c.models[0].idPrefix) {
			err = errors.New("its ID is not a CID of the same kind as the others")
		}
		c.models, most = append(c.models, m), most-1
		return err == nil && most > 0
	})
	return err
}

func (c *copies) count() uint64 { return c.each * uint64(len(c.owners)) }

// of gives the copies of one owner in the order of their IDs: each one's place in that order, and its number.
func (c *copies) of(owner int) iter.Seq2[uint64, uint64] {
	return func(yield func(place, n uint64) bool) {
		for place := uint64(0); place < c.each && yield(place, shuffle(place, c.each)*uint64(len(c.owners))+uint64(owner)); place++ {
		}
	}
}

func shuffle(i, n uint64) uint64 {
	high, low := bits.Mul64(i, shuffler)
	return bits.Rem64(high, low, n)
}

// draw returns a random number that belongs to a number and a purpose. It is SplitMix64's output function.
func draw(n, purpose uint64) uint64 {
	x := n + (purpose+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// appendSorted appends the i-th of n random strings of so many words, which are in order.
func appendSorted(dst []byte, i, n, seed uint64, words int) []byte {
	gap := math.MaxUint64 / n
	dst = binary.BigEndian.AppendUint64(dst, i*gap+draw(seed, 1)%gap)
	for word := 1; word < words; word++ {
		dst = binary.BigEndian.AppendUint64(dst, draw(seed, uint64(1+word)))
	}
	return dst
}

func (c *copies) model(n uint64) *model { return &c.models[draw(n, 0)%uint64(len(c.models))] }

func (c *copies) generation(n uint64) index.Generation {
	return index.Generation(firstGeneration + shuffle(n, c.count()))
}

func (c *copies) contextID(place, n uint64) []byte {
	return appendSorted(slices.Grow(slices.Clip(c.models[0].idPrefix), 32), place, c.each, n, 4)
}

// adKey returns the key of a copy's first advertisement, or with later 1 of the one that changed its metadata.
func (c *copies) adKey(n, later uint64) rows.AdKey {
	return rows.AdKey(appendSorted(make([]byte, 0, 16), 2*n+later, 2*c.count(), ^(2*n + later), 2))
}

// parts returns the whole range of keys.
func (c *copies) parts() []part {
	parts := []part{{}}
	for first := uint64(0); first < c.count(); first += 4 * partContexts {
		parts = append(parts, part{c.adKey(first, 0).In(rows.AppliedSpace), c.ads(first, min(first+4*partContexts, c.count()))})
	}
	for _, space := range []byte{rows.ContextSpace, rows.LaterAdSpace, rows.SampleSpace, rows.CopySampleSpace, rows.SampledSpace} {
		owners := int(max(partContexts/c.each, 1))
		if space != rows.ContextSpace {
			owners *= 16
		}
		for first := 0; first < len(c.owners); first += owners {
			parts = append(parts, part{rows.Key(space, rows.Ordered(c.owners[first])), func(yield func(key, value []byte) bool) {
				for owner := first; owner < min(first+owners, len(c.owners)); owner++ {
					if space == rows.ContextSpace && !c.yieldContexts(owner, yield) || space != rows.ContextSpace && !c.yieldOthers(owner, space, yield) {
						return
					}
				}
			}})
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return bytes.Compare(a.from, b.from) })
	return parts
}

func (c *copies) ads(first, end uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for n := first; n < end; n++ {
			m := c.model(n)
			ad := m.ad
			ad.Number, ad.Generation, ad.Sequence = c.owners[n%uint64(len(c.owners))], c.generation(n), 1+draw(n, 5)%c.each
			ad.Position += index.Position(draw(n, 6) % c.count()) // so that it takes as many bytes as it would
			ad.First, ad.Opening = false, 0                       // The models are from the starts of their chains.
			value := coding.Encode(&ad)
			if !yield(c.adKey(n, 0).In(rows.AppliedSpace), value) || m.context.LaterAds && !yield(c.adKey(n, 1).In(rows.AppliedSpace), value) {
				return
			}
		}
	}
}

func (c *copies) yieldContexts(owner int, yield func(key, value []byte) bool) bool {
	number := rows.Ordered(c.owners[owner])
	for place, n := range c.of(owner) {
		row := c.model(n).context
		row.Generation, row.FirstAd = c.generation(n), c.adKey(n, 0)
		if !yield(rows.Key(rows.ContextSpace, number, string(c.contextID(place, n))), coding.Encode(&row)) {
			return false
		}
	}
	return true
}

// yieldOthers gives the rows of one space that only some contexts have.
func (c *copies) yieldOthers(owner int, space byte, yield func(key, value []byte) bool) bool {
	var found [][2][]byte
	add := func(key, value []byte) {
		if key[1] == space {
			found = append(found, [2][]byte{key, value})
		}
	}
	for place, n := range c.of(owner) {
		m := &c.model(n).context
		if m.LaterAds && space == rows.LaterAdSpace {
			add(rows.Key(space, rows.Ordered(c.owners[owner]), rows.Ordered(c.generation(n)), c.adKey(n, 1).Part()), nil)
		}
		for i := range m.Samples + m.CopySamples {
			in := byte(rows.CopySampleSpace)
			if i < m.Samples {
				in = rows.SampleSpace
			}
			key, row := crowding.Sample(in, c.owners[owner], c.generation(n), c.contextID(place, n), draw(n, 7+i))
			add(key, coding.Encode(row))
			add(crowding.IndexKey(in, string(key[2:])), nil)
		}
	}
	slices.SortFunc(found, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
	return !slices.ContainsFunc(found, func(row [2][]byte) bool { return !yield(row[0], row[1]) })
}
