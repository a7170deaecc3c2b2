package chain

import (
	"bytes"
	"slices"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func makeRun(tb testing.TB, format index.Format, n, distinct int) (seal.EntrySealer, []multihash.Multihash) {
	sealer, err := seal.New(format, [32]byte{}).Entries(peerID("p"), make([]byte, 36))
	if err != nil {
		tb.Fatal(err)
	}
	var hashes []multihash.Multihash
	for i := range n {
		hashes = append(hashes, hash(i%distinct))
	}
	return sealer, hashes
}

func TestRunIsSortedWithoutTwins(t *testing.T) {
	sealer, hashes := makeRun(t, index.Compact, 5000, 3000)
	var want [][]byte
	for _, h := range hashes[:3000] {
		want = append(want, sealer.Append(nil, seal.ContentHash(h)))
	}
	slices.SortFunc(want, bytes.Compare)
	var p plaintext
	run, other := p.newRun(sealer), p.newRun(sealer)
	p.add(run, hashes[:1000])
	p.add(other, []multihash.Multihash{hash("other")})
	p.add(run, hashes[1000:])
	if runs := p.seal(); runs[other].Len() != 1 || !bytes.Equal(runs[run].Data, slices.Concat(want...)) {
		t.Fatal("the run is not its distinct entries in order")
	}
}

func BenchmarkSealRun(b *testing.B) {
	const n = 16384
	for _, format := range []index.Format{index.IPNI, index.Compact} {
		b.Run(string(format), func(b *testing.B) {
			sealer, hashes := makeRun(b, format, n, n)
			var p plaintext
			for b.Loop() {
				p.add(p.newRun(sealer), hashes)
				p.seal()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/hash")
		})
	}
}
