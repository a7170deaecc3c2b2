package chain

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// A span is some of a step's content hashes, all for one of its runs.
type span struct {
	run int
	// end is where its hashes end in plaintext.hashes.
	end int
}

// A plaintext holds one step's content hashes until they are sealed, and the room to sort them in.
type plaintext struct {
	sealers []seal.EntrySealer // by run
	spans   []span
	// hashes are copies, each after its length, so that no fetched block stays in memory for their sake.
	hashes []byte

	loose         []byte
	starts, order []uint32
}

// plaintexts saves allocating and clearing several megabytes a step.
var plaintexts = sync.Pool{New: func() any { return new(plaintext) }}

// newRun returns the index of a run with no hashes yet.
func (p *plaintext) newRun(sealer seal.EntrySealer) int {
	p.sealers = append(p.sealers, sealer)
	return len(p.sealers) - 1
}

func (p *plaintext) add(run int, hashes []multihash.Multihash) {
	packed := p.hashes
	for _, h := range hashes {
		packed = codec.AppendBytes(packed, h)
	}
	p.hashes, p.spans = packed, append(p.spans, span{run, len(packed)})
}

// seal returns the runs, each sorted and without twins, and empties p.
func (p *plaintext) seal() []index.Run {
	parts, start := make([][][]byte, len(p.sealers)), 0
	for _, s := range p.spans {
		parts[s.run], start = append(parts[s.run], p.hashes[start:s.end]), s.end
	}
	runs := make([]index.Run, len(p.sealers))
	for i, sealer := range p.sealers {
		loose := p.loose[:0]
		for _, part := range parts[i] {
			for hashes := codec.NewReader(part); hashes.Len() > 0; {
				loose = sealer.Append(loose, hashes.Bytes())
			}
		}
		p.loose, runs[i] = loose, p.sort(index.Run{ValueSize: sealer.ValueSize(), Data: loose})
	}
	p.sealers, p.spans, p.hashes = nil, p.spans[:0], p.hashes[:0]
	return runs
}

// sort returns a sorted copy of loose without twins. Second hashes are uniform, so
// dealing them into buckets by their first bits leaves few to compare. Keys that
// were aimed at one bucket cost an ordinary sort.
func (p *plaintext) sort(loose index.Run) index.Run {
	n, stride := loose.Len(), loose.Stride()
	width := bits.Len(uint(n)) + 1
	key := func(i uint32) index.Key { return index.Key(loose.Data[int(i)*stride:]) }
	bucket := func(i uint32) uint64 { return key(i).Head() >> (64 - width) }

	starts, order := slices.Grow(p.starts[:0], 1<<width)[:1<<width], slices.Grow(p.order[:0], n)[:n]
	p.starts, p.order = starts, order
	clear(starts)
	for i := range uint32(n) {
		starts[bucket(i)]++
	}
	for b := 1; b < len(starts); b++ {
		starts[b] += starts[b-1]
	}
	for i := range uint32(n) {
		b := bucket(i)
		starts[b]--
		order[starts[b]] = i
	}

	sorted := make([]byte, 0, len(loose.Data))
	for len(order) > 0 {
		tied := order[:1]
		for b := bucket(order[0]); len(tied) < len(order) && bucket(order[len(tied)]) == b; {
			tied = order[:len(tied)+1]
		}
		order = order[len(tied):]
		if len(tied) > 1 {
			slices.SortFunc(tied, func(a, b uint32) int { return key(a).Compare(key(b)) })
			tied = slices.CompactFunc(tied, func(a, b uint32) bool { return key(a) == key(b) })
		}
		for _, i := range tied {
			sorted = append(sorted, loose.Entry(int(i))...)
		}
	}
	return index.Run{ValueSize: loose.ValueSize, Data: sorted}
}
