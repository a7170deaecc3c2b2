package crowding

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// Enough random keys hide close ones from any count within a step or by region, and a node must read
// every entry of a bucket. So the ledger keeps a sample of each provider's live entries, in key order.
// Which entries are sampled is secret, and a provider learns nothing of it until it has been stopped.

// A sampleRow names the context of a sampled entry.
type sampleRow struct {
	ContextID []byte
	// Tail is the bits of its key that follow the leading ones.
	Tail uint16
}

func (r *sampleRow) Code(c *coding.Coder) {
	c.Bytes(&r.ContextID)
	if c.Has(coding.Sixth) {
		coding.Number(c, &r.Tail)
	}
}

// A sampler picks one in 2^bits of a generation's entries.
type sampler struct{ factor, offset, bits uint64 }

// scramble returns a number whose high bits no provider can choose.
func (s sampler) scramble(entry []byte) uint64 {
	return binary.BigEndian.Uint64(entry[index.KeySize-8:])*s.factor + s.offset
}

func (s sampler) picks(entry []byte) bool { return s.bits > 0 && s.scramble(entry)>>(64-s.bits) == 0 }

// Sample returns the key and row of an entry whose key starts with head.
func Sample(space byte, number index.ProviderNumber, generation index.Generation, contextID []byte, head uint64) ([]byte, coding.Coded) {
	return rows.Key(space, rows.Ordered(number), rows.Ordered(head>>tailBits), rows.Ordered(generation)), &sampleRow{contextID, uint16(head)}
}

// keepSample writes one, and reports whether it is new.
func keepSample(x *rows.Tx, space byte, p *rows.Provider, c *rows.Context, contextID, entry []byte) bool {
	k, row := Sample(space, p.Number, c.Generation, contextID, binary.BigEndian.Uint64(entry))
	_, repeat := x.Table.Get(k)
	if !repeat {
		x.Set(k, row)
		x.Set(IndexKey(space, string(k[2:])))
	}
	return !repeat
}

// sample adds some of the entries of a run for context c.
func sample(x *rows.Tx, p *rows.Provider, c *rows.Context, contextID []byte, run index.Run) {
	s := samplerFor(x, rows.SampleSpace, c, x.Rules().SampleBits)
	for i := range run.Len() {
		if !s.picks(run.Entry(i)) || !keepSample(x, rows.SampleSpace, p, c, contextID, run.Entry(i)) {
			continue
		}
		c.Samples++
		p.Sampled.Samples++
		place, reach := leading(run, i), reachOf(x.Rules(), p.Sampled.Samples)
		near := append(samplesNear(x, rows.SampleSpace, p.Number, place, reach), binary.BigEndian.Uint64(run.Entry(i)))
		noteSample(&p.Copies, place, near, reach, x.Rules())
		weight := weigh(x.Rules(), near)
		if all := uint64(len(near)); all > max(weight, x.Rules().DenseKeys) && p.Sampled.Samples%fullCheckEvery == 0 && bucketIsFull(x, place) {
			weight = all
		}
		if weight >= x.Rules().DenseKeys {
			p.Sampled.Densest = max(p.Sampled.Densest, weight<<s.bits)
		}
	}
}

// reachOf returns half of the span in which DenseKeys of so many samples would lie DenseFactor times closer together than the rest.
func reachOf(r *wire.RuleSet, samples uint64) uint64 {
	return 1 << leadingBits / max(samples, r.DenseKeys) * r.DenseKeys / r.DenseFactor / 2
}

// samplesNear returns the first 64 bits of the keys of a provider's samples within reach of a place. It drops those of removed contexts on the way.
func samplesNear(x *rows.Tx, space byte, number index.ProviderNumber, place, reach uint64) (live []uint64) {
	owner, dropped := rows.Ordered(number), uint64(0)
	x.ScanFrom(rows.Key(space, owner), rows.Ordered(place-min(place, reach)), func(rest string, value []byte) bool {
		if rest[:rows.OrderedSize] > rows.Ordered(place+reach) {
			return false
		}
		if DropIfRemoved(x, space, owner+rest, value) {
			dropped++
		} else {
			var row sampleRow
			rows.MustDecode(value, &row)
			live = append(live, binary.BigEndian.Uint64([]byte(rest))<<tailBits|uint64(row.Tail))
		}
		return dropped < x.Rules().SweepRows
	})
	return live
}

// DropIfRemoved drops a sample if its context has been removed.
func DropIfRemoved(x *rows.Tx, space byte, name string, value []byte) (dropped bool) {
	var row sampleRow
	rows.MustDecode(value, &row)
	owner := index.ProviderNumber(binary.BigEndian.Uint64([]byte(name)))
	if rows.Ordered(x.Context(owner, row.ContextID).Generation) == name[2*rows.OrderedSize:] {
		return false
	}
	x.Delete(rows.Key(space, name))
	x.Delete(IndexKey(space, name))
	return true
}

// IndexKey returns the key by which its generation leads to a sample, given the rest of the sample's own.
func IndexKey(space byte, name string) []byte {
	const size = rows.OrderedSize
	return rows.Key(rows.SampledSpace, name[:size], name[2*size:], string(space), name[size:2*size])
}

// EndGeneration queues the samples of a context that is about to lose its generation.
func EndGeneration(x *rows.Tx, p *rows.Provider, c *rows.Context) {
	if n := c.Samples + c.CopySamples; n > 0 || c.Recounted {
		x.Set(rows.Key(rows.UnsampledSpace, rows.Ordered(p.Number), rows.Ordered(c.Generation)))
		x.NoteQueued(1 + n)
	}
	c.Recounted = false
}

// DeleteSamples deletes some of those of a generation, given by its row in UnsampledSpace.
func DeleteSamples(x *rows.Tx, generation string, _ []byte, left *rows.Allowance) rows.Visited {
	return x.Drain(rows.Key(rows.UnsampledSpace, generation), rows.Key(rows.SampledSpace, generation), left, func(rest string, _ []byte) {
		x.Delete(rows.Key(rest[0], generation[:rows.OrderedSize], rest[1:], generation[rows.OrderedSize:]))
	})
}

func checkDensest(u *rows.SampleUsage, q operator.Quota) *wire.Refusal {
	if u.Densest/2 <= q.Crowding {
		return nil
	}
	return wire.Refuse(wire.OverLimit, "the provider has put about %d entries in one bucket, over twice its crowding quota of %d "+
		"(a block that many contexts share counts for less, until the bucket is full); "+
		"it can add hashes again once the operator raises that quota or resets it", u.Densest, q.Crowding)
}

// samplerFor returns the one for a space. Those of two spaces tell nothing of each other.
func samplerFor(x *rows.Tx, space byte, c *rows.Context, bits uint64) sampler {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), x.Fingerprint), uint64(c.Generation)))
	secret := sum[:16]
	if space == rows.CopySampleSpace {
		secret = sum[16:]
	}
	return sampler{binary.BigEndian.Uint64(secret) | 1, binary.BigEndian.Uint64(secret[8:]), bits}
}
