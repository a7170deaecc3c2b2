package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testDir = "data/log"

type record struct {
	at   Location
	data []byte
}

func open(t *testing.T, fs vfs.FS) (*Log, []record) {
	t.Helper()
	var found []record
	l, err := Open(fs, testDir, 300, func(at Location, data []byte) error {
		found = append(found, record{at, data})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return l, found
}

func same(a, b []record) bool {
	return slices.EqualFunc(a, b, func(a, b record) bool { return a.at == b.at && bytes.Equal(a.data, b.data) })
}

func appendRandom(l *Log, random *rand.Rand) ([]record, error) {
	batch := make([][]byte, 1+random.IntN(3))
	for i := range batch {
		batch[i] = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(90))
	}
	locations, err := l.Append(batch...)
	var added []record
	for i, at := range locations {
		added = append(added, record{at, batch[i]})
	}
	return added, err
}

func TestKeepsExactlyWhatWasAppended(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, failing := vfs.NewCrashableMem(), false
		faults := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing && op.Kind != errorfs.OpRemove && random.IntN(3) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		l, want := open(t, errorfs.Wrap(disk, faults))
		for range 60 {
			failing = true
			added, err := appendRandom(l, random)
			failing = false
			want = append(want, added...)
			switch choice := random.IntN(10); {
			case err != nil:
			case choice == 0:
				first, keep := want[0], want[random.IntN(len(want))].at.Segment+1
				if err := l.TrimBefore(keep); err != nil {
					t.Fatal(err)
				}
				want = slices.DeleteFunc(want, func(r record) bool { return r.at.Segment < keep })
				if _, err := l.Read(first.at); !errors.Is(err, ErrTrimmed) {
					t.Fatalf("seed %d: a trimmed record reads as %v", seed, err)
				}
			case choice == 1:
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
				var got []record
				l, got = open(t, errorfs.Wrap(disk, faults))
				if !same(got, want) || l.Damaged() {
					t.Fatalf("seed %d: %d records after a crash, want %d; damaged %v", seed, len(got), len(want), l.Damaged())
				}
			}
			for _, r := range want {
				if data, err := l.Read(r.at); err != nil || !bytes.Equal(data, r.data) {
					t.Fatalf("seed %d: record %v: %v", seed, r.at, err)
				}
			}
		}
		if err := l.TrimBefore(math.MaxUint64); err != nil || l.Size() != 0 {
			t.Fatalf("seed %d: an emptied log has %d bytes: %v", seed, l.Size(), err)
		}
	}
}

func FuzzDamage(f *testing.F) {
	for i := range uint16(100) {
		f.Add(uint8(i), i*7, []byte{1 << (i % 8)})
	}
	f.Fuzz(func(t *testing.T, pick uint8, offset uint16, mask []byte) {
		disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
		l, want := open(t, disk)
		for range 20 {
			added, _ := appendRandom(l, random)
			want = append(want, added...)
		}
		file, _ := disk.UnsafeGetFileDataBuffer(l.path(want[int(pick)%len(want)].at.Segment))
		before := slices.Clone(file)
		for i, bits := range mask {
			file[(int(offset)+i)%len(file)] ^= bits
		}
		for _, r := range want {
			if data, err := l.Read(r.at); !errors.Is(err, ErrCorrupt) && !bytes.Equal(data, r.data) {
				t.Fatalf("a damaged record was served: %v", err)
			}
		}
		l, got := open(t, disk)
		if !same(got, want[:len(got)]) || l.Damaged() == bytes.Equal(before, file) {
			t.Fatalf("%d of %d records, damaged %v", len(got), len(want), l.Damaged())
		}
		added, _ := appendRandom(l, random)
		if l, again := open(t, disk); !same(again, append(got, added...)) || l.Damaged() {
			t.Fatal("what was cut off came back")
		}
	})
}

// Under the race detector, Pebble's file system in memory scrambles whatever it is given to write.
func TestAppendLeavesALargeRecordAsItWas(t *testing.T) {
	l, _ := open(t, vfs.NewMem())
	record := bytes.Repeat([]byte{1}, 1<<20)
	at, err := l.Append(record)
	if err != nil {
		t.Fatal(err)
	}
	if stored, err := l.Read(at[0]); err != nil || !bytes.Equal(stored, record) || bytes.Count(record, []byte{1}) != len(record) {
		t.Errorf("the record or its copy has changed: %v", err)
	}
}

func TestOnlyTheLastSegmentKeepsAReserve(t *testing.T) {
	const reserve = 1 << 20
	dir := t.TempDir()
	for range 3 {
		l, err := Open(vfs.Default, dir, 100, func(Location, []byte) error { return nil })
		if err != nil || l.Damaged() {
			t.Fatal("the log did not open whole:", err)
		}
		l.Reserve = reserve
		for range 3 {
			_, appendErr := l.Append(make([]byte, 200))
			err = errors.Join(err, appendErr)
		}
		if err := errors.Join(err, l.Close()); err != nil {
			t.Fatal(err)
		}
	}
	var taken int64
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		var stat syscall.Stat_t
		if err := syscall.Stat(name, &stat); err != nil {
			t.Fatal(err)
		}
		taken += stat.Blocks * 512
	}
	if taken > 2*reserve || taken < reserve && runtime.GOOS == "linux" {
		t.Fatalf("%d segments take %d bytes", len(names), taken)
	}
}

func TestTrimmingPassesAMissingFile(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	var places []Location
	for range 5 {
		at, err := l.Append(make([]byte, 400))
		if err != nil {
			t.Fatal(err)
		}
		places = append(places, at...)
	}
	if err := errors.Join(disk.Remove(l.path(places[0].Segment)), l.TrimBefore(places[4].Segment), l.Close()); err != nil {
		t.Fatal(err)
	}
	if _, found := open(t, disk); len(found) != 1 || found[0].at != places[4] {
		t.Fatalf("%d records are left, want the last", len(found))
	}
}
