package steps

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func hash(name any) multihash.Multihash {
	h, _ := multihash.Sum(fmt.Append(nil, name), multihash.SHA2_256, -1)
	return h
}

func makeRun(tb testing.TB, format index.Format, n, distinct int) (seal.EntrySealer, []multihash.Multihash) {
	sealer, err := seal.New(format, [32]byte{}).Entries(peer.ID(hash("p")), make([]byte, 36))
	if err != nil {
		tb.Fatal(err)
	}
	var hashes []multihash.Multihash
	for i := range n {
		hashes = append(hashes, hash(i%distinct))
	}
	return sealer, hashes
}

func unsorted(sealer seal.EntrySealer, pieces ...[]multihash.Multihash) Run {
	run := Run{ValueSize: sealer.ValueSize()}
	for _, hashes := range pieces {
		part := make([]byte, 0, len(hashes)*(index.KeySize+int(run.ValueSize)))
		for _, h := range hashes {
			part = sealer.Append(part, seal.ContentHash(h))
		}
		run.Parts = append(run.Parts, part)
	}
	return run
}

func TestRunIsSortedWithoutTwins(t *testing.T) {
	sealer, hashes := makeRun(t, index.Compact, 5000, 3000)
	var want [][]byte
	for _, h := range hashes[:3000] {
		want = append(want, sealer.Append(nil, seal.ContentHash(h)))
	}
	slices.SortFunc(want, bytes.Compare)
	runs := sortRuns([]Run{unsorted(sealer, hashes[:1000], hashes[1000:]), unsorted(sealer, []multihash.Multihash{hash("other")})})
	if runs[1].Len() != 1 || !bytes.Equal(runs[0].Data, slices.Concat(want...)) {
		t.Fatal("the run is not its distinct entries in order")
	}
}

func BenchmarkSealRun(b *testing.B) {
	const n = 16384
	for _, format := range []index.Format{index.IPNI, index.Compact} {
		b.Run(string(format), func(b *testing.B) {
			sealer, hashes := makeRun(b, format, n, n)
			for b.Loop() {
				sortRuns([]Run{unsorted(sealer, hashes)})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/hash")
		})
	}
}
