package filestore

import (
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

var update = flag.Bool("update", false, "rewrite the golden file, which is right only with a new format version")

// sample writes a store that uses every field of the format.
func sample(t *testing.T) (vfs.FS, storetest.Model) {
	fs, model := sampleWith(t, index.MaxClasses)
	z := defaultSizes
	z.salt = func() uint32 { return 0x05060708 }
	s := storetest.Opener(z.open).Open(t, fs).(*fileStore)
	small := index.Context{Generation: 290, Provider: 7, Class: 2, Alias: []byte("alias 2"), Sealed: []byte("small")}
	renewed := small
	renewed.Sealed = []byte("renewed")
	for i, c := range []index.Change{
		{Small: index.GenerationSet{{First: 288, Last: 290}}, Inline: []index.Context{small}, Runs: []index.Run{storetest.MakeRun(290, 2, []index.Key{{0x61}})}},
		{Removed: []index.Generation{289}},
		{Contexts: []index.Context{renewed}, Small: index.GenerationSet{{First: 290, Last: 290}}},
	} {
		u := store.Update{Changes: []index.Change{c}, State: store.State{Position: 9, Note: []byte("note"), Copying: true}}
		model = model.After(u)
		must(t, errors.Join(s.Apply(u), s.Flush()))
		if s.piece = i * z.piece; i < 2 { // a checkpoint, and then a file after it
			must(t, s.emptyLivenessTail(s.layout()))
		}
		s.piece = z.piece
	}
	must(t, s.Close())
	return fs, model
}

// sampleWith writes a store that format 3 could hold.
func sampleWith(t *testing.T, class index.Class) (vfs.FS, storetest.Model) {
	fs := vfs.NewMem()
	z, salt := defaultSizes, uint32(0)
	z.salt = func() uint32 { salt += 0x01020304; return salt }
	s := storetest.Opener(z.open).Open(t, fs)
	first := store.Update{Changes: []index.Change{{
		Providers: []index.Provider{{Number: 7, Hidden: true, Sealed: []byte("provider")}},
		Contexts: []index.Context{
			{Generation: 1, Provider: 7, Alias: []byte("alias 1"), Sealed: []byte("one")},
			{Generation: 2, Provider: 7, Sealed: []byte("two")},
			{Generation: 300, Provider: 7, Class: class, Sealed: []byte("three hundred")},
		},
		Runs: []index.Run{
			storetest.MakeRun(1, 2, []index.Key{{0x12, 0x34, 1}, {0x12, 0x34, 2}, {0xf0}}),
			storetest.MakeRun(300, 4, []index.Key{{0xf0}, {0xf8}}),
			storetest.MakeRun(2, 255, []index.Key{{0x90, 1}, {0x90, 2}, {0x90, 3}, {0x90, 4}, {0x90, 5}, {0x90, 6}}),
		},
	}}}
	second := store.Update{
		Drop:    index.Spans{{First: 0xf800, Last: 0xffff}},
		Changes: []index.Change{{Removed: []index.Generation{2}}},
		State:   store.State{Position: 9, Note: []byte("note")},
	}
	must(t, errors.Join(s.Apply(first), s.Flush(), s.Apply(second), s.Close()))
	return fs, storetest.Model{}.After(first).After(second)
}

func TestGoldenBytes(t *testing.T) {
	fs, model := sample(t)
	var got strings.Builder
	for _, path := range storeFiles(t, fs) {
		fmt.Fprintf(&got, "%s %x\n", path, readFile(t, fs, path))
	}
	golden := fmt.Sprintf("testdata/format%d.txt", formatVersion)
	if *update {
		must(t, os.WriteFile(golden, []byte(got.String()), 0o600))
	}
	want, err := os.ReadFile(golden)
	must(t, err)
	if got.String() != string(want) {
		t.Errorf("the format changed without a new version:\n%s", &got)
	}
	opensAs(t, golden, model)
}

func TestFormat1OpensWhole(t *testing.T) {
	_, model := sampleWith(t, index.Unclassed)
	opensAs(t, "testdata/format1.txt", model)
}

func TestFormat2OpensWhole(t *testing.T) {
	_, model := sampleWith(t, index.MaxClasses)
	opensAs(t, "testdata/format2.txt", model)
}

func TestFormat3OpensWhole(t *testing.T) {
	_, model := sampleWith(t, index.MaxClasses)
	opensAs(t, "testdata/format3.txt", model)
}

// opensAs also adds to the store and makes a context small, so that its files are opened under a new manifest, and then merged with new ones.
func opensAs(t *testing.T, golden string, model storetest.Model) {
	want, err := os.ReadFile(golden)
	must(t, err)
	fs := vfs.NewMem()
	must(t, fs.MkdirAll(storetest.Dir, 0o700))
	for line := range strings.Lines(string(want)) {
		fields := strings.Fields(line)
		b, err := hex.DecodeString(fields[1])
		must(t, err)
		writeFile(t, fs, fields[0], b)
	}
	s, more := openTiny(t, fs), uniform(301, 100)
	converted := index.Context{Generation: 1, Provider: 7, Alias: []byte("alias 1"), Sealed: []byte("one")}
	more.Changes = append(more.Changes, index.Change{
		Providers: []index.Provider{{Number: 7, Sealed: []byte("provider")}},
		Contexts:  []index.Context{converted}, Small: index.GenerationSet{{First: 1, Last: 1}}, Inline: []index.Context{converted},
	})
	must(t, errors.Join(check(s, model), s.Apply(more), s.Flush(), s.Close()))
	s, model = openTiny(t, fs), model.After(more)
	must(t, check(s, model))
	storetest.Settle(t, s)
	if n := s.Stats().Overrides; n != 0 {
		t.Errorf("%d overrides are left", n)
	}
	must(t, errors.Join(check(s, model), s.Close()))
}

func TestLaterFormatIsRefusedNotRepaired(t *testing.T) {
	fs, _ := sample(t)
	path := fs.PathJoin(storetest.Dir, manifestName)
	b := readFile(t, fs, path)
	b[checksumSize+len(magic)]++
	putChecksum(0, b)
	writeFile(t, fs, path, b)
	_, err := Open(fs, storetest.Dir, discard)
	if _, corrupt := errors.AsType[*store.CorruptError](err); err == nil || corrupt {
		t.Fatalf("Open returned %v", err)
	}
}

// withChecksum lets fuzzed bytes past the checksum.
func withChecksum(b []byte) []byte {
	b = slices.Concat(make([]byte, checksumSize), b)
	putChecksum(0, b)
	return b
}

func blockWithInline() []byte {
	data := appendInline([]byte("ab"), &index.Context{Provider: 1, Sealed: []byte("record")}, false)
	return appendBlock(nil, 0, []row{{1, 2, 0, 3<<9 | 1}, {4, 5, 0, 6<<9 | inlineFlag | 2}}, data)
}

func FuzzBlock(f *testing.F) {
	f.Add(appendBlock(nil, 0, []row{{1, 2, 0, 3<<9 | 1}, {4, 5, 0, 6<<9 | 2}}, []byte("ab"))[checksumSize:])
	f.Add(blockWithInline()[checksumSize:])
	f.Fuzz(func(t *testing.T, input []byte) {
		b, everything := batch{data: withChecksum(input)}, rangeOf(index.Everything)
		b.decodeBlock(0, 0, everything)
		for _, r := range b.rows {
			if int(r.at)+r.dataSize(b.data) > len(b.data) {
				t.Fatal("a value lies outside its block")
			}
		}
	})
}

func FuzzIndexes(f *testing.F) {
	x := entryIndex{grid: grid{shift: 60, base: 3, cells: 2}, starts: []uint32{0, 4000, 9000}, fences: []fence{{key{3 << 60, 1}, 2000, 0}}, samples: []entrySample{{generation: 1}}}
	f.Add(x.encode(), uint32(9000), uint64(3<<60))
	f.Add([]byte{1, 1, 1, 9, 2}, uint32(9), uint64(0))
	f.Fuzz(func(t *testing.T, input []byte, body uint32, head uint64) {
		if x, err := decodeEntryIndex(input, body); err == nil {
			if e := x.find(keyRange{key{head: head}, key{head: head}}); e.from > e.to || e.to > body {
				t.Fatalf("extent %v of %d bytes", e, body)
			}
		}
		list, _ := decodeRecordIndex(input, body, 1, false)
		for _, l := range list {
			if uint64(l.offset)+uint64(l.size) > uint64(body) {
				t.Fatalf("record %v in %d bytes", l, body)
			}
		}
	})
}

func FuzzManifest(f *testing.F) {
	m := manifest{records: []recordInfo{{fileInfo{1, 2, 3, 4, 5}, 5}}, livenessTail: appendDead(nil, 1, []index.Generation{5})}
	m.parts[entryTree] = []partInfo{{fileInfo{2, 3, 4, 5, 6}, index.Spans{index.Everything}, 6}}
	f.Add(m.encode()[checksumSize:])
	f.Fuzz(func(t *testing.T, input []byte) {
		if m, err := decodeManifest(withChecksum(input)); err == nil {
			again, err := decodeManifest(m.encode())
			must(t, err)
			if !slices.Equal(again.encode(), m.encode()) {
				t.Fatal("a manifest changed on a round trip")
			}
		}
	})
}

func TestInspect(t *testing.T) {
	fs, _ := sample(t)
	var out strings.Builder
	must(t, Inspect(fs, storetest.Dir, &out))
	if !strings.Contains(out.String(), "position 9: 1 providers, 2 contexts") {
		t.Errorf("the summary is wrong:\n%s", &out)
	}
	path := fs.PathJoin(storetest.Dir, fileNumber(2).String())
	writeFile(t, fs, path, []byte("damage"))
	err := Inspect(fs, storetest.Dir, &out)
	if !errors.As(err, new(*store.CorruptError)) || strings.Count(out.String(), "DAMAGED") != 1 {
		t.Errorf("damage gave %v and:\n%s", err, &out)
	}
}
