package seal_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// randomHashes returns hashes of the usual size, but for one in oneIn.
func randomHashes(source *rand.ChaCha8, n, oneIn int) [][]byte {
	hashes, random := make([][]byte, n), rand.New(source)
	for i := range hashes {
		if hashes[i] = make([]byte, 34); random.IntN(oneIn) == 0 {
			hashes[i] = make([]byte, random.IntN(140))
		}
		_, _ = source.Read(hashes[i])
	}
	return hashes
}

func entrySealer(t testing.TB, format index.Format, context byte) seal.EntrySealer {
	t.Helper()
	sealer, err := seal.New(format, [32]byte{1}).Entries("provider", []byte{context})
	if err != nil {
		t.Fatal(err)
	}
	return sealer
}

func TestRunHasTheEntriesOfAppend(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, format := range []index.Format{index.Compact, index.IPNI} {
		for context := range byte(40) {
			sealer, hashes := entrySealer(t, format, context), randomHashes(source, 20*int(context), 4)
			var want []byte
			for _, h := range hashes {
				want = sealer.Append(want, h)
			}
			if got := seal.Run(sealer, hashes); got.ValueSize != sealer.ValueSize() || !bytes.Equal(got.Data, want) {
				t.Fatalf("in format %s, the run of context %d differs", format, context)
			}
		}
	}
}

func BenchmarkRun(b *testing.B) {
	sealer, hashes := entrySealer(b, index.Compact, 0), randomHashes(rand.NewChaCha8([32]byte{}), 16384, 1<<30)
	for b.Loop() {
		seal.Run(sealer, hashes)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "ns/hash")
}
