package repeats

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func randomKeys(seed byte, n int) []index.Key {
	keys, source := make([]index.Key, n), rand.NewChaCha8([32]byte{seed})
	for i := range keys {
		_, _ = source.Read(keys[i][:])
	}
	return keys
}

func runOf(keys []index.Key) (run index.Run) {
	for _, key := range slices.SortedFunc(slices.Values(keys), index.Key.Compare) {
		run.Data = append(run.Data, key[:]...)
	}
	return run
}

// A sender gives a Filter the advertisements of one context.
type sender struct {
	*Filter
	steps uint64
}

// send returns what is left of an advertisement's keys, after steps of so many.
func (s *sender) send(keys []index.Key, inStep int) (left []index.Key) {
	var origin Origin
	unsent := len(keys)
	for part := range slices.Chunk(keys, inStep) {
		s.steps++
		unsent -= len(part)
		origin.Unfinished = unsent > 0
		runs := []index.Run{runOf(part)}
		s.Step(wire.Token{Session: 1, Step: s.steps}, nil, runs, func(int) Origin { return origin })
		origin.Continues = true
		for i := range runs[0].Len() {
			left = append(left, runs[0].Key(i))
		}
	}
	return left
}

func TestLongAdvertisementReadsItsFileOnceIfThereIsRoom(t *testing.T) {
	const steps, inStep = 20, 3 * FewestKeys
	for _, c := range []struct {
		heldByOthers int64
		wantOpens    int
	}{{0, 1}, {mostHeld, 2*steps - 1}} {
		opens := 0
		files := &KeyFiles{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen {
				opens++
			}
			return nil
		}))}
		files.held.Store(c.heldByOthers)
		s, old, fresh := sender{Filter: NewFilter(files)}, randomKeys(1, steps*inStep-100), randomKeys(2, 100)
		s.send(old, inStep)

		again := slices.Concat(old, fresh)
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
		opens = 0
		if left := s.send(again, inStep); !bytes.Equal(runOf(left).Data, runOf(fresh).Data) {
			t.Errorf("%d keys are left, want the %d new ones", len(left), len(fresh))
		}
		if opens != c.wantOpens {
			t.Errorf("the file was opened %d times, want %d", opens, c.wantOpens)
		}
		s.send(old[:inStep], inStep)
		if held := files.held.Load(); held != c.heldByOthers {
			t.Errorf("%d bytes stay held after the next advertisement", held-c.heldByOthers)
		}
	}
}

func TestHeldKeysDropNoKeyThatTheyLack(t *testing.T) {
	crowded := randomKeys(1, 4*mostProbes)
	for i := range crowded {
		copy(crowded[i][:], "\xff\xff\xff\xff\xff\xff\xff\xff")
	}
	known, unknown := crowded[:2*mostProbes], append(slices.Clone(crowded[2*mostProbes:]), index.Key{})
	h := &heldKeys{table: make([]index.Key, tableSize(int64(len(known))))}
	h.add(runOf(known).Data)
	if !bytes.Equal(h.others(runOf(unknown)), runOf(unknown).Data) {
		t.Error("a key that was never added was dropped")
	}
	if left := len(h.others(runOf(known))) / index.KeySize; left != len(known)-mostProbes {
		t.Errorf("%d of %d keys of one place are left, want all but %d", left, len(known), mostProbes)
	}
}

func BenchmarkMillionRepeats(b *testing.B) {
	const inStep = 30_000
	s, keys := sender{Filter: NewFilter(&KeyFiles{FS: vfs.Default, Dir: b.TempDir()})}, randomKeys(1, 33*inStep)
	s.send(keys, inStep)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	var sorted []index.Run
	for part := range slices.Chunk(keys, inStep) {
		sorted = append(sorted, runOf(part))
	}
	for b.Loop() {
		for i, run := range sorted { // which stays whole, since nothing is kept
			s.Step(wire.Token{}, nil, []index.Run{run}, func(int) Origin { return Origin{Continues: i > 0, Unfinished: i < len(sorted)-1} })
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/hash")
}
