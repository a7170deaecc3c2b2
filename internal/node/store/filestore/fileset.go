package filestore

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A part is the slots of a file that still count: merges and drops take the others.
type part struct {
	*entryFile
	live index.Spans
	// count estimates the entries in the live slots.
	count uint64
}

func (p *part) liveWeight() (bytes float64) {
	for _, s := range p.live {
		bytes += p.weight(s)
	}
	return bytes
}

// rowsIn estimates the rows in some of the file's blocks.
func (p *part) rowsIn(e extent) int {
	return int(uint64(e.size()) * p.entries / uint64(p.body))
}

// without returns p less some slots, and false if no entry is left.
func (p part) without(spans index.Spans) (part, bool) {
	rest := part{p.entryFile, p.live.Without(spans), p.count}
	if p.lost || slices.Equal(rest.live, p.live) {
		return rest, len(rest.live) > 0
	}
	weight := rest.liveWeight()
	if weight == 0 {
		return rest, false
	}
	rest.count = uint64(float64(p.count) * weight / p.liveWeight())
	return rest, true
}

// load adds the rows of an extent that lie in r.
func (p *part) load(b *batch, e extent, r keyRange) error {
	if err := b.checkRoom(e.size()); err != nil {
		return err
	}
	start := len(b.data)
	var dst []byte
	b.data, dst = extend(b.data, e.size())
	if err := p.read(dst, e.from, &b.reader); err != nil {
		return p.explain(err, p.live)
	}
	if reached := p.decode(b, start, e, r); reached < e.to {
		return p.damagedAt(reached, b.fetch)
	}
	return nil
}

// damagedAt returns the error for a bad block. Finding what else is bad reads the whole file, so a fetch has that done for it.
func (p *part) damagedAt(offset uint32, via *fetch) error {
	if via == nil {
		return p.explain(errDamaged, p.live.Within(p.damageAround(offset)))
	}
	at := place{&p.file, extent{offset, offset}}
	found := via.find(at)
	if found == nil {
		found = via.lack(at)
		found.survey = p.entryFile
	}
	if !found.held {
		return store.ErrNotFetched
	}
	return p.explain(errDamaged, p.live.Within(found.lost))
}

// decode adds the rows in r of an extent that is at b.data[start:]. It returns the offset of the first bad block, or e.to.
func (f *entryFile) decode(b *batch, start int, e extent, r keyRange) uint32 {
	for offset := e.from; offset < e.to; {
		at := start + int(offset-e.from)
		n := b.decodeBlock(at, blockSeed(f.number, f.salt, offset), r)
		if n == 0 || f.salt == 0 && !f.holds(offset, firstHead(b.data[at:])) {
			return offset
		}
		offset += uint32(n)
	}
	return e.to
}

// A stripe is a span of slots in which the same parts are live.
type stripe struct {
	index.Span
	parts []*part // about from the densest down
}

// A fileSet is a set of parts, and never changes. Entries have no versions and
// removals leave no tombstones, so no file takes precedence over another: any can
// be merged with any, a few slots at a time.
type fileSet struct {
	parts   []part
	stripes []stripe     // in order, covering every slot
	firsts  []index.Slot // of the stripes, packed for searching
	// weight is the live bytes of all parts, and slots how many have a part.
	weight float64
	slots  int
}

func newFileSet(parts []part) *fileSet {
	s := &fileSet{parts: parts, firsts: []index.Slot{0}}
	slices.SortFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(b.count*uint64(a.live.Len()), a.count*uint64(b.live.Len())), cmp.Compare(a.number, b.number))
	})
	for _, p := range parts {
		for _, span := range p.live {
			s.firsts = append(s.firsts, span.First, span.Last+1) // the end wraps to 0
		}
	}
	slices.Sort(s.firsts)
	s.firsts = slices.Compact(s.firsts)
	for i, first := range s.firsts {
		s.stripes = append(s.stripes, stripe{Span: index.Span{First: first, Last: s.firsts[(i+1)%len(s.firsts)] - 1}})
	}
	for i := range parts {
		for _, span := range parts[i].live {
			for j := s.stripeOf(span.First); j < len(s.stripes) && s.stripes[j].Last <= span.Last; j++ {
				s.stripes[j].parts = append(s.stripes[j].parts, &parts[i])
			}
		}
		if !parts[i].lost {
			s.weight += parts[i].liveWeight()
		}
	}
	for _, stripe := range s.stripes {
		if len(stripe.parts) > 0 {
			s.slots += stripe.Len()
		}
	}
	return s
}

// stripeOf searches without branches, which random keys would mispredict.
func (s *fileSet) stripeOf(slot index.Slot) int {
	at := 0
	for n := len(s.firsts); n > 1; n -= n / 2 {
		at += n / 2 &^ ((int(slot) - int(s.firsts[at+n/2])) >> 31)
	}
	return at
}

// depth returns how many parts cover the middle of a span.
func (s *fileSet) depth(span index.Span) int {
	return len(s.stripes[s.stripeOf(span.First+(span.Last-span.First)/2)].parts)
}

// without returns the parts, each less the slots that cut names for it.
func (s *fileSet) without(cut func(*entryFile) index.Spans) (parts []part) {
	for _, p := range s.parts {
		if rest, left := p.without(cut(p.entryFile)); left {
			parts = append(parts, rest)
		}
	}
	return parts
}
