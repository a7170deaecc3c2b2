package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func numbered(n int) Block {
	data := bytes.Repeat(fmt.Appendf(nil, "%d,", n), 1+n%7)
	return Block{sha256.Sum256(data), data}
}

func TestProcessesThatTakeTurnsSeeEachOthersBlocks(t *testing.T) {
	const fullSize = 500
	dir, random := t.TempDir()+"/packs", rand.New(rand.NewPCG(1, 2))
	stores, count, state := []*Store{New(dir, fullSize), New(dir, fullSize), nil}, 0, ""
	for step := range 150 {
		stores[2] = New(dir, fullSize)
		reader := stores[random.IntN(len(stores))]
		if got := string(must(reader.State())); got != state {
			t.Fatalf("the state is %q, want %q", got, state)
		}
		for range min(count, 5) {
			if want := numbered(random.IntN(count)); !bytes.Equal(must(reader.Get(want.Digest)), want.Data) {
				t.Fatalf("block %q differs", want.Data)
			}
		}
		if _, err := reader.Get(numbered(count).Digest); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("a block that was never saved: %v", err)
		}
		var blocks []Block
		for range random.IntN(4) {
			blocks, count = append(blocks, numbered(count)), count+1
		}
		var next []byte
		if random.IntN(3) > 0 {
			state = fmt.Sprint(step)
			next = []byte(state)
		}
		must(0, stores[random.IntN(len(stores))].Append(next, blocks))
	}
	must(stores[2].State())
	if packs := stores[2].last.number; packs < 10 {
		t.Errorf("only %d packs were made", packs)
	}
}

// twoRecords returns a folder's only pack, and where its second record starts.
func twoRecords(t *testing.T) (s *Store, data []byte, second int) {
	s = New(t.TempDir(), DefaultSize)
	must(0, s.Append([]byte("first"), []Block{numbered(1)}))
	second = int(s.last.end)
	must(0, s.Append([]byte("second"), []Block{numbered(2)}))
	return s, must(os.ReadFile(s.path(packName, 1))), second
}

func TestATornRecordIsLeftOutAndOverwritten(t *testing.T) {
	s, data, second := twoRecords(t)
	for at := second; at < len(data); at++ {
		zeros := func(n int) []byte { return make([]byte, n) }
		for _, torn := range [][]byte{data[:at], append(data[:at:at], zeros(len(data)-at)...), append(append(data[:second:second], zeros(recordHeaderSize)...), data[second+recordHeaderSize:]...)} {
			must(0, os.WriteFile(s.path(packName, 1), torn, 0o600))
			after := New(s.dir, DefaultSize)
			if _, err := after.Get(numbered(2).Digest); string(must(after.State())) != "first" || !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("cut at %d, the state is %q: %v", at, must(after.State()), err)
			}
			if at%16 == 0 {
				must(0, after.Append([]byte("third"), nil))
				if got := string(must(New(s.dir, DefaultSize).State())); got != "third" {
					t.Fatalf("cut at %d and written again, the state is %q", at, got)
				}
			}
		}
	}
}

func TestDamageBeforeTheLastRecordIsAnErrorAndCutsNothing(t *testing.T) {
	s, _, _ := twoRecords(t)
	last, path := int(s.last.end), s.path(packName, 1)
	must(0, s.Append([]byte("third"), nil))
	data := must(os.ReadFile(path))
	for at := range last {
		data[at] ^= 0x10
		must(0, os.WriteFile(path, data, 0o600))
		err := New(s.dir, DefaultSize).Append([]byte("fourth"), nil)
		if err == nil || !strings.Contains(err.Error(), path) || !bytes.Equal(must(os.ReadFile(path)), data) {
			t.Fatalf("with byte %d damaged: %v", at, err)
		}
		data[at] ^= 0x10
	}
}

func TestAMissingFileIsNotAMissingBlock(t *testing.T) {
	for _, name := range []string{packName, indexName} {
		s := New(t.TempDir(), 1)
		for n := range 3 {
			must(0, s.Append([]byte("state"), []Block{numbered(n)}))
		}
		must(0, os.Remove(s.path(name, 1)))
		if _, err := s.Get(numbered(0).Digest); err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), s.path(name, 1)) {
			t.Errorf("without %s: %v", s.path(name, 1), err)
		}
		must(s.Get(numbered(1).Digest))
	}
}

func TestWhatAKilledWriterLeftUnsyncedIsSyncedBeforeItIsUsed(t *testing.T) {
	s, data, durable := twoRecords(t)
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(file *os.File) error {
		if file.Name() == s.path(packName, 1) {
			durable = len(data)
		}
		return nil
	}
	must(0, New(s.dir, int64(len(data))).Append([]byte("third"), []Block{numbered(3)}))
	must(0, os.Truncate(s.path(packName, 1), int64(durable)))
	if _, err := New(s.dir, int64(len(data))).Get(numbered(2).Digest); err != nil {
		t.Fatalf("after a power cut: %v", err)
	}
}
