package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/diskio/disktest"
)

func TestAStartBuildsOnNoRecordWhoseSyncFailed(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	cache := &disktest.PageCache{MemFS: disk}
	l, _ := open(t, cache)
	first, _ := appendRandom(l, random)
	if _, err := appendRandom(l, random); err != nil {
		t.Fatal(err)
	}
	cache.Spoil(l.path(1), func(onDisk []byte) { clear(onDisk[first[len(first)-1].at.end():]) })

	l, first = open(t, cache)
	later, err := appendRandom(l, random)
	if _, got := open(t, disk); err != nil || !same(got, slices.Concat(first, later)) {
		t.Fatalf("a power cut leaves %d of %d confirmed records: %v", len(got), len(first)+len(later), err)
	}
}

func scrubAll(l *Log) error {
	at, err := l.Scrub(Cursor{}, 100)
	for at != (Cursor{}) {
		at, err = l.Scrub(at, 100)
	}
	return err
}

func TestTheScrubFindsDamageToAnyByteOrName(t *testing.T) {
	cache, random := &disktest.PageCache{MemFS: vfs.NewMem()}, rand.New(rand.NewPCG(1, 2))
	l, _ := open(t, cache)
	for len(l.segments) < 4 {
		if _, err := appendRandom(l, random); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(l.TrimBefore(2), scrubAll(l)); err != nil {
		t.Fatal("a sound log:", err)
	}
	for _, s := range l.segments {
		for offset := range s.end.Load() {
			flip := func(onDisk []byte) { onDisk[offset] ^= 4 }
			if cache.Spoil(l.path(s.number), flip); !showsDamage(scrubAll(l)) {
				t.Fatalf("damage to byte %d of segment %d passed", offset, s.number)
			}
			cache.Spoil(l.path(s.number), flip)
		}
	}
	if err := cache.Remove(l.path(3)); err != nil || !showsDamage(scrubAll(l)) {
		t.Fatal("a missing segment passed", err)
	}
}

func showsDamage(err error) bool {
	fault := diskio.Classify(err)
	return fault == diskio.Damaged || fault == diskio.Unknown
}
