package follow

import (
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// A plainRun is one context's content hashes in one step.
type plainRun struct {
	sealer seal.EntrySealer
	// hashes are copies, each after its length, so that no fetched block stays in memory for their sake.
	hashes []byte
	count  int
}

func (p *plainRun) add(hashes []multihash.Multihash) {
	size := 0
	for _, h := range hashes {
		size += 1 + len(h)
	}
	p.hashes = slices.Grow(p.hashes, size)
	for _, h := range hashes {
		p.hashes = codec.AppendBytes(p.hashes, h)
	}
	p.count += len(hashes)
}

// placeMask is the low bits of a sort key, which hold an entry's place. A step has under 2^17 entries.
const placeMask = 1<<20 - 1

// seal returns the run's entries, sorted and without twins.
func (p *plainRun) seal() index.Run {
	loose := index.Run{ValueSize: p.sealer.ValueSize()}
	loose.Data = make([]byte, 0, p.count*loose.Stride())
	// Sorting plain integers, a key's head over its place, moves no entry and calls no function.
	order := make([]uint64, p.count)
	hashes := codec.NewReader(p.hashes)
	for i := range order {
		loose.Data = p.sealer.Append(loose.Data, hashes.Bytes())
		order[i] = loose.Key(i).Head()&^placeMask | uint64(i)
	}
	slices.Sort(order)

	key := func(v uint64) index.Key { return loose.Key(int(v & placeMask)) }
	sorted := index.Run{ValueSize: loose.ValueSize, Data: make([]byte, 0, len(loose.Data))}
	for len(order) > 0 {
		n := 1
		for n < len(order) && order[n]^order[0] <= placeMask {
			n++
		}
		tied := order[:n]
		if n > 1 {
			slices.SortFunc(tied, func(a, b uint64) int { return key(a).Compare(key(b)) })
			tied = slices.CompactFunc(tied, func(a, b uint64) bool { return key(a) == key(b) })
		}
		for _, v := range tied {
			sorted.Data = append(sorted.Data, loose.Entry(int(v&placeMask))...)
		}
		order = order[n:]
	}
	return sorted
}
