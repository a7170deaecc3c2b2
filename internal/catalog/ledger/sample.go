package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Enough random keys hide close ones from any count within a step or by region, and a node must read
// every entry of a bucket. So the ledger keeps a sample of each provider's live entries, in key order.
// Which entries are sampled is secret, and a provider learns nothing of it until it has been stopped.

// A sampleUsage is what the sample has shown of one provider.
type sampleUsage struct {
	// Samples counts those of its live contexts.
	Samples uint64
	// Densest estimates the most entries that it has ever had in one narrow span of keys. It
	// never falls, or the provider could find the sampled entries by trial and remove them.
	Densest uint64
}

func (u *sampleUsage) Code(c *coding.Coder) {
	coding.Number(c, &u.Samples)
	coding.Number(c, &u.Densest)
}

func (u *sampleUsage) check(q wire.Quota) *wire.Refusal {
	if u.Densest/2 <= q.Crowding {
		return nil
	}
	return wire.Refuse(wire.OverLimit, "the provider has put about %d entries in one bucket, over twice its crowding quota of %d "+
		"(a block that many contexts share counts for less, until the bucket is full); "+
		"it can add hashes again once the operator raises that quota or resets it", u.Densest, q.Crowding)
}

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

// sampler returns the one for a space. Those of two spaces tell nothing of each other.
func (x *tx) sampler(space byte, c *contextRecord, bits uint64) sampler {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), x.fingerprint), uint64(c.Generation)))
	secret := sum[:16]
	if space == copySampleSpace {
		secret = sum[16:]
	}
	return sampler{binary.BigEndian.Uint64(secret) | 1, binary.BigEndian.Uint64(secret[8:]), bits}
}

// scramble returns a number whose high bits no provider can choose.
func (s sampler) scramble(entry []byte) uint64 {
	return binary.BigEndian.Uint64(entry[index.KeySize-8:])*s.factor + s.offset
}

func (s sampler) picks(entry []byte) bool { return s.bits > 0 && s.scramble(entry)>>(64-s.bits) == 0 }

// keepSample writes one, and reports whether it is new.
func (x *tx) keepSample(space byte, p *provider, c *contextRecord, contextID, entry []byte) bool {
	head := binary.BigEndian.Uint64(entry)
	k := key(space, ordered(p.Number), ordered(head>>tailBits), ordered(c.Generation))
	_, repeat := x.t.Get(k)
	if !repeat {
		x.set(k, &sampleRow{contextID, uint16(head)})
	}
	return !repeat
}

// sample adds some of the entries of a run for context c.
func (x *tx) sample(p *provider, c *contextRecord, contextID []byte, run index.Run) {
	s := x.sampler(sampleSpace, c, x.rules().SampleBits)
	for i := range run.Len() {
		if !s.picks(run.Entry(i)) || !x.keepSample(sampleSpace, p, c, contextID, run.Entry(i)) {
			continue
		}
		c.Samples++
		p.Sampled.Samples++
		place, reach := leading(run, i), reachOf(x.rules(), p.Sampled.Samples)
		near := append(x.samplesNear(sampleSpace, p.Number, place, reach), binary.BigEndian.Uint64(run.Entry(i)))
		p.Copies.noteSample(place, near, reach, x.rules())
		weight := weigh(x.rules(), near)
		if all := uint64(len(near)); all > max(weight, x.rules().DenseKeys) && p.Sampled.Samples%fullCheckEvery == 0 && x.bucketIsFull(place) {
			weight = all
		}
		if weight >= x.rules().DenseKeys {
			p.Sampled.Densest = max(p.Sampled.Densest, weight<<s.bits)
		}
	}
}

// reachOf returns half of the span in which DenseKeys of so many samples would lie DenseFactor times closer together than the rest.
func reachOf(r *wire.RuleSet, samples uint64) uint64 {
	return 1 << leadingBits / max(samples, r.DenseKeys) * r.DenseKeys / r.DenseFactor / 2
}

// samplesNear returns the first 64 bits of the keys of a provider's samples within reach of a place. It drops those of removed contexts on the way.
func (x *tx) samplesNear(space byte, number index.ProviderNumber, place, reach uint64) (live []uint64) {
	owner, dropped := ordered(number), uint64(0)
	x.scanFrom(key(space, owner), ordered(place-min(place, reach)), func(rest string, value []byte) bool {
		if rest[:orderedSize] > ordered(place+reach) {
			return false
		}
		if x.sweepSample(space, owner+rest, value) {
			dropped++
		} else {
			var row sampleRow
			mustDecode(value, &row)
			live = append(live, binary.BigEndian.Uint64([]byte(rest))<<tailBits|uint64(row.Tail))
		}
		return dropped < x.rules().SweepRows
	})
	return live
}

// sweepSample drops a sample if its context has been removed.
func (x *tx) sweepSample(space byte, name string, value []byte) (dropped bool) {
	var row sampleRow
	mustDecode(value, &row)
	owner := index.ProviderNumber(binary.BigEndian.Uint64([]byte(name)))
	if ordered(x.context(owner, row.ContextID).Generation) == name[2*orderedSize:] {
		return false
	}
	x.delete(key(space, name))
	return true
}
