package follow

import (
	"bytes"
	"slices"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func makeRun(tb testing.TB, format index.Format, n, distinct int) (*plainRun, []multihash.Multihash) {
	sealer, err := seal.New(format, [32]byte{}).Entries(peerID("p"), make([]byte, 36))
	if err != nil {
		tb.Fatal(err)
	}
	var hashes []multihash.Multihash
	for i := range n {
		hashes = append(hashes, hash(i%distinct))
	}
	run := &plainRun{sealer: sealer}
	run.add(hashes)
	return run, hashes
}

func TestRunIsSortedWithoutTwins(t *testing.T) {
	run, hashes := makeRun(t, index.Compact, 5000, 3000)
	var want [][]byte
	for _, h := range hashes[:3000] {
		want = append(want, run.sealer.Append(nil, seal.ContentHash(h)))
	}
	slices.SortFunc(want, bytes.Compare)
	if !bytes.Equal(run.seal().Data, slices.Concat(want...)) {
		t.Fatal("the run is not its distinct entries in order")
	}
}

func BenchmarkSealRun(b *testing.B) {
	const n = 16384
	for _, format := range []index.Format{index.IPNI, index.Compact} {
		b.Run(string(format), func(b *testing.B) {
			run, _ := makeRun(b, format, n, n)
			for b.Loop() {
				run.seal()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/hash")
		})
	}
}
