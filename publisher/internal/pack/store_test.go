package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(dir string, fullSize int64) *Store {
	return New(dir, fullSize, slog.New(slog.DiscardHandler))
}

func numbered(n int) Block {
	data := bytes.Repeat(fmt.Appendf(nil, "%d,", n), 1+n%7)
	return Block{sha256.Sum256(data), data}
}

func TestProcessesThatTakeTurnsSeeEachOthersBlocks(t *testing.T) {
	const fullSize = 500
	dir, random := t.TempDir()+"/packs", rand.New(rand.NewPCG(1, 2))
	stores, count, state := []*Store{open(dir, fullSize), open(dir, fullSize), nil}, 0, ""
	for step := range 150 {
		stores[2] = open(dir, fullSize)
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

// twoRecords returns a folder's only pack as it is before its second change is confirmed, and where that one's record starts.
func twoRecords(t *testing.T) (s *Store, data []byte, second int) {
	s = open(t.TempDir(), DefaultSize)
	must(0, s.Append([]byte("first"), []Block{numbered(1)}))
	second = int(s.last.end)
	data = must(os.ReadFile(s.last.path))[:second]
	must(0, s.Append([]byte("second"), []Block{numbered(2)}))
	return s, append(data, must(os.ReadFile(s.last.path))[second:s.last.end]...), second
}

func filled(t *testing.T, fullSize int64, count int) *Store {
	s := open(t.TempDir(), fullSize)
	for n := range count {
		must(0, s.Append(fmt.Append(nil, n), []Block{numbered(n)}))
	}
	return s
}

// holds returns nil if a new process finds all that filled has saved. Otherwise the error is the store's, if it gave one.
func holds(s *Store, count int) error {
	s = open(s.dir, s.fullSize)
	if state, err := s.State(); err != nil || string(state) != fmt.Sprint(count-1) {
		return errors.Join(err, fmt.Errorf("the state is %q", state))
	}
	for n := range count {
		if _, err := s.Get(numbered(n).Digest); err != nil {
			return err
		}
	}
	return nil
}

func names(err error, path string) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && strings.Contains(err.Error(), path)
}

func TestATornRecordIsLeftOutAndOverwritten(t *testing.T) {
	s, data, second := twoRecords(t)
	for at := second; at < len(data); at++ {
		zeros := func(n int) []byte { return make([]byte, n) }
		for _, torn := range [][]byte{data[:at], append(data[:at:at], zeros(len(data)-at)...), append(append(data[:second:second], zeros(recordHeaderSize)...), data[second+recordHeaderSize:]...)} {
			must(0, os.WriteFile(s.path(packName, 1), torn, 0o600))
			after := open(s.dir, DefaultSize)
			if _, err := after.Get(numbered(2).Digest); string(must(after.State())) != "first" || !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("cut at %d, the state is %q: %v", at, must(after.State()), err)
			}
			if at%16 == 0 {
				must(0, after.Append([]byte("third"), nil))
				if got := string(must(open(s.dir, DefaultSize).State())); got != "third" {
					t.Fatalf("cut at %d and written again, the state is %q", at, got)
				}
			}
		}
	}
}

func TestDamageToAConfirmedRecordIsAnErrorAndCutsNothing(t *testing.T) {
	s := filled(t, DefaultSize, 3)
	path := s.last.path
	data := must(os.ReadFile(path))
	for at := range int(s.last.end) {
		flipped := slices.Clone(data)
		flipped[at] ^= 0x10
		for kind, spoilt := range map[string][]byte{"flipped": flipped, "cut": data[:at], "zeroed": slices.Concat(data[:at], make([]byte, len(data)-at))} {
			must(0, os.WriteFile(path, spoilt, 0o600))
			if kind == "flipped" && at >= len(magic) && at < headerSize { // the mark has two copies
				must(0, holds(s, 3))
			} else if err := open(s.dir, DefaultSize).Append([]byte("more"), nil); !names(err, path) || !bytes.Equal(must(os.ReadFile(path)), spoilt) {
				t.Fatalf("%s at byte %d: %v", kind, at, err)
			}
		}
	}
}

func TestAMissingPackIsAnError(t *testing.T) {
	for n := range 3 {
		s := filled(t, 1, 3)
		path := s.path(packName, int64(n+1))
		must(0, os.Remove(path))
		_, running := s.Get(numbered(n).Digest)
		if _, starting := open(s.dir, 1).State(); !names(running, path) || !names(starting, path) {
			t.Errorf("without %s: %v, and %v", path, running, starting)
		}
		if n == 0 {
			must(s.Get(numbered(2).Digest))
		}
	}
}

func TestADamagedIndexIsRebuilt(t *testing.T) {
	s := filled(t, 1, 3)
	path := s.path(indexName, 1)
	data := must(os.ReadFile(path))
	noRow, wrongPlace := slices.Clone(data), slices.Clone(data)
	clear(noRow[tableSize:][:rowSize])
	wrongPlace[tableSize+prefixSize+3]++
	for i, spoilt := range [][]byte{noRow, wrongPlace, make([]byte, len(data)), data[:100], must(os.ReadFile(s.path(indexName, 2))), nil} {
		if must(0, os.Remove(path)); spoilt != nil {
			must(0, os.WriteFile(path, spoilt, 0o600))
		}
		if err := holds(s, 3); err != nil || !bytes.Equal(must(os.ReadFile(path)), data) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestACopyThatTookAPacksSizeEarlierGoesOnAndSaysSo(t *testing.T) {
	s := filled(t, DefaultSize, 1)
	size := must(os.Stat(s.last.path)).Size()
	large := bytes.Repeat([]byte("x"), 2*sizeStep)
	must(0, s.Append([]byte("later"), []Block{{sha256.Sum256(large), large}}))
	must(0, os.Truncate(s.last.path, size))
	var log strings.Builder
	must(0, New(s.dir, DefaultSize, slog.New(slog.NewTextHandler(&log, nil))).Append([]byte("1"), []Block{numbered(1)}))
	if err := holds(s, 2); err != nil || !strings.Contains(log.String(), s.last.path) {
		t.Errorf("it logged %q: %v", &log, err)
	}
}

func TestAWriterThatDiesWhileItStartsAPackLosesNothing(t *testing.T) {
	for steps := range 3 {
		s := filled(t, 1, 1)
		must(0, s.last.append(closingRecord))
		if steps > 0 {
			must(0, os.WriteFile(s.path(packName, 2), encodePack(s.last.state), 0o600))
		}
		if steps > 1 {
			must(0, s.full.writeIndex(1))
		}
		must(0, holds(s, 1))
		must(0, open(s.dir, 1).Append([]byte("1"), []Block{numbered(1)}))
		must(0, holds(s, 2))
		must(0, errors.Join(os.Remove(s.path(indexName, 1)), os.Remove(s.path(packName, 2))))
		if err := holds(s, 1); !names(err, s.path(packName, 2)) {
			t.Errorf("after %d steps, losing the new pack gives: %v", steps, err)
		}
	}
}

// released returns what filled(t, 300, 7) wrote in release 949f21bb.
func released(t *testing.T) *Store {
	s := open(t.TempDir(), 300)
	must(0, os.CopyFS(s.dir, os.DirFS("testdata/949f21bb")))
	return s
}

func TestPacksOfFormat1OpenWholeAndGrow(t *testing.T) {
	for _, torn := range [][]byte{nil, encodeRecord([]byte("torn"), nil)[:14], make([]byte, 40)} {
		s := released(t)
		path := s.path(packName, 2)
		must(0, os.WriteFile(path, append(must(os.ReadFile(path)), torn...), 0o600))
		must(0, holds(s, 7))
		if _, err := s.Get(numbered(7).Digest); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a block that was never saved: %v", err)
		}
		must(0, s.Append([]byte("7"), []Block{numbered(7)}))
		must(0, holds(s, 8))
		if data := must(os.ReadFile(path)); !bytes.HasSuffix(data, encodeRecord([]byte("7"), []Block{numbered(7)})) {
			t.Error("the pack did not grow in its own format")
		}
		s.Upgrade()
		must(0, s.Append([]byte("8"), []Block{numbered(8)}))
		if err := holds(s, 9); err != nil || s.last.format1 {
			t.Errorf("after the upgrade, the format is 1: %t, %v", s.last.format1, err)
		}
	}
}

func TestDamageInFormat1IsFound(t *testing.T) {
	s := released(t)
	must(0, os.WriteFile(s.path(indexName, 1), make([]byte, tableSize+6*rowSize), 0o600))
	must(0, holds(s, 7))
	path := s.path(packName, 2)
	data := append(must(os.ReadFile(path)), encodeRecord([]byte("7"), []Block{numbered(7)})...)
	data[len(data)-1] ^= 1
	must(0, os.WriteFile(path, data, 0o600))
	if _, err := s.State(); !names(err, path) {
		t.Errorf("with a flipped bit in the last record: %v", err)
	}
}

// A disk has what a power cut would leave of one file. As in Linux, a sync that fails forgets the writes before it.
type disk struct {
	data     []byte
	unsynced []func()
	// fails says whether each of the next syncs does.
	fails []bool
}

func watch(t *testing.T, path string) *disk {
	d := &disk{data: must(os.ReadFile(path))}
	t.Cleanup(func() { writeFile, syncFile = (*os.File).WriteAt, (*os.File).Sync })
	writeFile = func(file *os.File, data []byte, offset int64) (int, error) {
		if file.Name() == path {
			d.unsynced = append(d.unsynced, func() { copy(d.data[offset:], data) })
		}
		return file.WriteAt(data, offset)
	}
	syncFile = func(file *os.File) error {
		if file.Name() != path {
			return nil
		}
		writes, failed := d.unsynced, len(d.fails) > 0 && d.fails[0]
		if d.unsynced, d.fails = nil, d.fails[min(1, len(d.fails)):]; failed {
			return syscall.EIO
		}
		size := must(file.Stat()).Size()
		d.data = append(d.data, make([]byte, size)...)[:size]
		for _, write := range writes {
			write()
		}
		return nil
	}
	return d
}

func TestWhatAKilledWriterLeftUnsyncedIsWrittenAgainBeforeItIsUsed(t *testing.T) {
	for _, fullSize := range []int64{DefaultSize, 1} {
		s, data, second := twoRecords(t)
		must(0, os.WriteFile(s.last.path, data, 0o600))
		d := watch(t, s.last.path)
		d.data = d.data[:second]
		must(0, open(s.dir, fullSize).Append([]byte("third"), []Block{numbered(3)}))
		must(0, os.WriteFile(s.last.path, d.data, 0o600))
		for n := 1; n <= 3; n++ {
			if _, err := open(s.dir, fullSize).Get(numbered(n).Digest); err != nil {
				t.Fatalf("after a power cut: %v", err)
			}
		}
	}
}

func TestAnAppendThatFailsToSyncSavesNothingOrSaysThatItMayHave(t *testing.T) {
	for faults := 1; faults < 16; faults++ {
		s := filled(t, DefaultSize, 1)
		d := watch(t, s.last.path)
		d.fails = []bool{faults&1 != 0, faults&2 != 0, faults&4 != 0, faults&8 != 0}
		err := s.Append([]byte("1"), []Block{numbered(1)})
		if d.fails = nil; (err != nil) != (faults&3 != 0) {
			t.Fatalf("faults %04b: %v", faults, err)
		} else if err != nil && !errors.Is(err, ErrMaybeSaved) {
			must(0, holds(s, 1))
			must(0, os.WriteFile(s.last.path, d.data, 0o600))
			must(0, holds(s, 1))
		}
		must(0, open(s.dir, DefaultSize).Append([]byte("2"), []Block{numbered(1), numbered(2)}))
		must(0, os.WriteFile(s.last.path, d.data, 0o600))
		must(0, holds(s, 3))
	}
}

func TestLosingTheNewestPacksWithTheirIndexesIsAnErrorUntilTheyAreGivenUp(t *testing.T) {
	for kept := int64(1); kept < 3; kept++ {
		s := filled(t, 1, 3)
		lose := func() {
			for n := kept; n < 3; n++ {
				must(0, errors.Join(os.RemoveAll(s.path(indexName, n)), os.RemoveAll(s.path(packName, n+1))))
			}
			if err := open(s.dir, 1).Append([]byte("more"), nil); !names(err, s.path(packName, kept+1)) || !names(err, s.path(lostName, kept+1)) {
				t.Fatalf("with %d packs left: %v", kept, err)
			}
		}
		lose()
		must(0, os.WriteFile(s.path(lostName, kept+1), nil, 0o600))
		must(0, open(s.dir, 1).Append(fmt.Append(nil, kept), []Block{numbered(int(kept))}))
		must(0, holds(s, int(kept)+1))
		lose() // giving one pack up does not cover the next of that name
	}
}

func TestAFolderOpensOnAReadOnlyMount(t *testing.T) {
	unconfirmed, data, _ := twoRecords(t)
	must(0, os.WriteFile(unconfirmed.last.path, data, 0o600))
	old := released(t)
	t.Cleanup(func() { openFile = os.OpenFile })
	openFile = func(string, int, os.FileMode) (*os.File, error) { return nil, syscall.EROFS }
	if err := holds(old, 7); err != nil {
		t.Error(err)
	}
	if _, err := open(unconfirmed.dir, DefaultSize).Get(numbered(2).Digest); err != nil {
		t.Error(err)
	}
}
