package ledger_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// An uploadStream makes the steps of chains like the lab's uploaders. Of every 22 advertisements, 20 are uploads with 5 hashes on
// average and 50 to 100 random bytes of metadata, one updates an old context, and one removes one.
type uploadStream struct {
	random *rand.ChaCha8
	sealer seal.Sealer
	chains []uploadChain
	next   int
	at     index.Position
}

type uploadChain struct {
	id    peer.ID
	ads   int
	head  cid.Cid
	token wire.Token
	live  [][]byte
}

var streamSealing = control.Sealing{Format: index.Compact, Secret: [32]byte{1}}

func newUploadStream(chains int) *uploadStream {
	u := &uploadStream{random: rand.NewChaCha8([32]byte{}), sealer: seal.New(streamSealing.Format, streamSealing.Secret), at: 100_000_000}
	for range chains {
		u.chains = append(u.chains, uploadChain{id: peer.ID(u.noise("\x00\x24\x08\x01\x12\x20", 32))})
	}
	return u
}

func (u *uploadStream) noise(prefix string, size int) []byte {
	data := append([]byte(prefix), make([]byte, size)...)
	_, _ = u.random.Read(data[len(prefix):])
	return data
}

func (u *uploadStream) link() cid.Cid { return cid.NewCidV1(cid.DagJSON, u.noise("\x12\x20", 32)) }

func (u *uploadStream) metadata() []byte {
	size := 43 + int(u.random.Uint64()%51)
	return u.noise(string(append(binary.AppendUvarint([]byte("\x80\x12"), 0x300001), byte(size))), size)
}

// step returns the next chain's, with so many advertisements.
func (u *uploadStream) step(ads int) control.Step {
	ch := &u.chains[u.next%len(u.chains)]
	u.next, u.at = u.next+1, u.at+1
	a := &wire.Advance{Publisher: ch.id, Open: true, Sealing: wire.Fingerprint(u.sealer), AtHead: true, Visible: u.at - 1, Acknowledged: u.at - 1}
	var runs []index.Run
	for range ads {
		op := wire.Op{Ad: wire.Ad{CID: u.link(), Previous: ch.head, Provider: ch.id, Signer: ch.id, Addrs: []string{"/dns4/uploader.example/tcp/4001"}}}
		switch old := int(u.random.Uint64() % uint64(max(len(ch.live), 1))); ch.ads % 22 {
		case 20:
			op.Ad.ContextID, op.Ad.Metadata = ch.live[old], u.metadata()
		case 21:
			op.Ad.ContextID, op.Ad.Remove = ch.live[old], true
			ch.live[old], ch.live = ch.live[len(ch.live)-1], ch.live[:len(ch.live)-1]
		default:
			runs = append(runs, u.run())
			op.Ad.ContextID, op.Ad.Metadata, op.Ad.Entries = u.noise("\x01\x55\x12\x20", 32), u.metadata(), u.link()
			op.Run, op.Hashes, ch.live = uint32(len(runs)), uint64(runs[len(runs)-1].Len()), append(ch.live, op.Ad.ContextID)
		}
		a.Ops, ch.head, ch.ads = append(a.Ops, op), op.Ad.CID, ch.ads+1
	}
	a.From, a.To, a.Progress = ch.token, wire.Token{Session: 1 << 60, Step: uint64(ch.ads)}, wire.Progress{Head: ch.head, Addrs: []string{"/dns4/uploader.example/tcp/443/https"}}
	ch.token = a.To
	return control.Step{Command: wire.EncodeLogged(wire.Logged{Time: time.UnixMicro(1.8e15 + 997*int64(u.at)), Command: a}), Runs: runs}
}

func (u *uploadStream) run() (run index.Run) {
	keys := make([]string, min(1<<32/(u.random.Uint64()>>32+1), 100))
	for i := range keys {
		keys[i] = string(u.noise("", index.KeySize))
	}
	for _, key := range slices.Sorted(slices.Values(keys)) {
		run.Data = append(run.Data, key...)
	}
	return run
}

// A countingTable is a map, so that a benchmark measures the rules. It counts what a real table would have had to do.
type countingTable struct {
	table.Rows
	hits, misses, scans, sets, written int
}

func (t *countingTable) Get(key []byte) ([]byte, bool) {
	value, found := t.Rows.Get(key)
	if found {
		t.hits++
	} else {
		t.misses++
	}
	return value, found
}

// Scan finds nothing. An upload scans only spaces that are empty or sparse, and a map has no order.
func (t *countingTable) Scan(_, _ []byte, _ func(key, value []byte) bool) { t.scans++ }

func (t *countingTable) Set(key, value []byte) {
	t.Rows[string(key)], t.sets, t.written = slices.Clone(value), t.sets+1, t.written+len(key)+len(value)
}

func (t *countingTable) Delete(key []byte)       { delete(t.Rows, string(key)) }
func (t *countingTable) DeleteRange(_, _ []byte) {}

func applyAt(t testing.TB, rows table.Writer, at index.Position, step control.Step) {
	if reply := ledger.New().Apply(rows, streamSealing, at, auth.Ingest, step).Reply; len(reply) > 0 {
		t.Fatalf("the step was refused: %q", reply)
	}
}

// BenchmarkApplier gives what each advertisement costs a member's applier, apart from its table.
func BenchmarkApplier(b *testing.B) {
	for _, size := range []int{1, 8, 64} {
		b.Run(fmt.Sprint(size, " in a step"), func(b *testing.B) {
			const chains, batch = 64, 256
			u, t := newUploadStream(chains), &countingTable{Rows: table.Rows{}}
			if err := ledger.New().Adopt(t, ledger.New().Rules()); err != nil {
				b.Fatal(err)
			}
			for range chains {
				step := u.step(500)
				applyAt(b, t, u.at, step)
			}
			*t = countingTable{Rows: t.Rows}
			b.ReportAllocs()
			var steps []control.Step
			for b.Loop() {
				if len(steps) == 0 {
					b.StopTimer()
					for range batch {
						steps = append(steps, u.step(size))
					}
					b.StartTimer()
				}
				applyAt(b, t, u.at+1-index.Position(len(steps)), steps[0])
				steps = steps[1:]
			}
			ads := float64(b.N * size)
			b.ReportMetric(float64(b.Elapsed())/ads, "ns/ad")
			for unit, n := range map[string]int{"hits/ad": t.hits, "misses/ad": t.misses, "scans/ad": t.scans, "sets/ad": t.sets, "written/ad": t.written} {
				b.ReportMetric(float64(n)/ads, unit)
			}
		})
	}
}

// BenchmarkTableOnDisk gives the bytes of a compacted table for each live context, once upkeep has deleted what it can.
func BenchmarkTableOnDisk(b *testing.B) {
	const chains, ads, inStep = 4, 600_000, 500
	u, c := newUploadStream(chains), ledgertest.New(b, streamSealing.Format)
	db, err := pebble.Open("", &pebble.Options{
		FS: vfs.NewMem(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, Levels: [7]pebble.LevelOptions{{FilterPolicy: bloom.FilterPolicy(10)}},
	})
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	spaces := map[byte]bool{}
	c.Edit(func(t table.Writer) {
		for range ads / inStep {
			step := u.step(inStep)
			applyAt(b, t, u.at, step)
		}
		for command, _ := ledger.New().Upkeep(t, u.at, false); command != nil; command, _ = ledger.New().Upkeep(t, u.at, false) {
			u.at++
			ledger.New().Apply(t, streamSealing, u.at, auth.Catalog, control.Step{Command: command})
		}
		t.Scan(nil, nil, func(key, value []byte) bool {
			spaces[key[1]], err = true, db.Set(key, value, pebble.NoSync)
			return err == nil
		})
	})
	if err := cmp.Or(err, db.Compact(b.Context(), []byte{0}, []byte{0xff}, false)); err != nil {
		b.Fatal(err)
	}
	var contexts float64
	for _, ch := range u.chains {
		contexts += float64(len(ch.live))
	}
	for _, space := range slices.Sorted(maps.Keys(spaces)) {
		size, _ := db.EstimateDiskUsage([]byte{table.LedgerSpace, space}, []byte{table.LedgerSpace, space + 1})
		b.Logf("space %c: %.1f", space, float64(size)/contexts)
	}
	b.ReportMetric(float64(db.Metrics().Total().TablesSize)/contexts, "bytes/context")
}
