// Package filestore keeps a node's entries in immutable sorted files that are
// made for uniform keys, and its records in files beside them. docs/storage.md
// explains the design, and FORMAT.md specifies the files.
//
// A layout is the durable state, and a snapshot adds what was applied since, in
// memory. Flush folds the snapshot into a new layout. Merges go from one layout to
// another and know nothing of the snapshot, so they never reclaim what a crash could revive.
package filestore

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// sizes are the store's dimensions, most in bytes. Tests shrink them, to reach with little data what needs much.
type sizes struct {
	Options
	// piece is what one merge reads, and so the size of most files.
	piece int
	// unsavedLimit makes Apply flush, should its caller not.
	unsavedLimit int
	// filterWords is the size of a filter, in words of 8 bytes.
	filterWords int
	// quickMerge is the most rows that an Apply merges in memory: about a millisecond.
	quickMerge int
	// largestFile bounds the files that a merge writes, and overrideWait is as maxOverrideWait. With 0 they are the usual.
	largestFile, overrideWait int
	// salt, unless it is nil, gives the salts of new files in place of chance.
	salt func() uint32
}

var defaultSizes = sizes{
	piece: 8 << 20, unsavedLimit: 192 << 20, Options: Options{CacheBytes: 256 << 20}, filterWords: 1 << 20, quickMerge: 32 << 10,
}

type fileStore struct {
	folder
	sizes
	log     *slog.Logger
	lock    io.Closer
	probing probeBudget

	// saving is held to replace the layout, and is taken before writing. A merge waits for the
	// disk under it alone, so that an Apply, which lookups in doubt wait for, can go on meanwhile.
	saving sync.Mutex
	// stranded, guarded by saving, holds the new files of manifests whose writing failed, and which a crash may yet bring into force.
	stranded []fileNumber
	// writing is held to replace current, and guards the fields up to mu.
	writing sync.Mutex
	// superseded holds earlier views that may be in use, and retired the deleted files that they may read.
	superseded []*view
	retired    []*file
	evictions  []eviction
	// pinned is the size of the retired files.
	pinned atomic.Int64
	// inflow is a moving mean of the entries in an Apply.
	inflow atomic.Int64
	// recentTwins is a moving sum, over inflowWindow Applies, of the repeats that Dedup let through.
	recentTwins atomic.Int64
	// lightRoom is the memory that directories and records leave for entries.
	lightRoom atomic.Int64
	// reclaiming is set while the space of a large removal, or of many overrides, is still to be won back.
	reclaiming atomic.Bool

	mu      sync.Mutex // never held across a call to the disk
	current *view

	interest interest

	planners [treeCount]planner // Maintain's
	sweep    overrideSweep      // Maintain's
	scrubber scrubber           // Scrub's
}

// Open opens the store in dir, or makes an empty one. It opens a store whose entry
// files are damaged: the calls that need those report the slots that are lost.
func Open(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
	return defaultSizes.open(fs, dir, log)
}

// Options are what a caller may choose. Open has a cache of 256 MiB.
type Options struct {
	// CacheBytes bounds what the store keeps of its files in memory.
	CacheBytes int64
	// LargestResident, unless it is 0, keeps larger files from being held whole. It makes a tiny store behave as a large one does.
	LargestResident int
}

// Open is the function of that name, with these options.
func (o Options) Open(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
	z := defaultSizes
	z.Options = o
	return z.open(fs, dir, log)
}

func (z sizes) open(fs vfs.FS, dir string, log *slog.Logger) (_ store.Store, err error) {
	z.largestFile, z.overrideWait = cmp.Or(z.largestFile, maxPiece), cmp.Or(z.overrideWait, maxOverrideWait)
	s := &fileStore{folder: folder{memory: newMemory(z.Options), fs: fs, dir: dir, queue: diskio.NewQueue(finishReads, log)}, sizes: z, log: log}
	if s.newSalt = z.salt; z.salt == nil {
		s.newSalt = func() uint32 { return rand.Uint32() | 1 }
	}
	if err := wal.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	s.lock, err = fs.Lock(s.path("LOCK"))
	if err != nil {
		return nil, err
	}
	l, err := s.recover()
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.current = &view{snapshot: snapshotOf(l), store: s}
	s.planResidency(l) // on which the rules of merging depend
	return s, nil
}

// recover loads the manifest's layout, and deletes the files that a crash left outside it.
func (s *fileStore) recover() (*layout, error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	hasManifest := slices.Contains(names, manifestName)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, fileSuffix) })
	if !hasManifest && len(names) == 0 {
		l := emptyLayout()
		_, err := s.writeManifest(l)
		return l, err
	}
	m, err := s.readManifest()
	if err != nil {
		return nil, err
	}
	// The manifest may be one whose rename the last process did not live to sync.
	if err := wal.SyncDir(s.fs, s.dir); err != nil {
		return nil, err
	}
	s.lastNumber.Store(uint64(m.lastNumber))
	l, err := s.load(m)
	if err != nil {
		return nil, err
	}
	needed := map[string]bool{}
	for _, f := range l.files() {
		needed[f.number.String()] = true
	}
	slices.Sort(names)
	for _, name := range names {
		if !needed[name] {
			s.remove(name)
		}
	}
	return l, nil
}

// remove deletes a file that is no longer needed. Failing to costs only space, until the next Open.
func (s *fileStore) remove(name string) {
	if err := s.fs.Remove(s.path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		s.log.Warn("cannot delete a store file", "file", name, "error", err)
	}
}

func (s *fileStore) View() store.View { return s.view() }

func (s *fileStore) view() *view {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current.refs.Add(1)
	return s.current
}

func (s *fileStore) Stats() store.Stats {
	v := s.view()
	defer v.Release()
	stats := store.Stats{Entries: int64(v.trees[entryTree].mem.rows), DiskBytes: s.pinned.Load()}
	stats.Contexts, stats.Overrides = int64(v.contexts.len-v.contexts.overrides), int64(v.contexts.overrides)
	for _, p := range v.trees[entryTree].parts {
		stats.Entries += int64(p.count)
	}
	for _, f := range v.disk.files() {
		stats.DiskBytes += int64(f.size)
		stats.RecordBytes += int64(f.size)
	}
	for _, p := range v.disk.fileSets[entryTree].parts {
		stats.RecordBytes -= int64(p.size)
	}
	return stats
}

// publish makes next the state that views see. The caller holds s.writing.
func (s *fileStore) publish(next snapshot) {
	v := &view{snapshot: next, store: s}
	s.mu.Lock()
	s.superseded, s.current = append(s.superseded, s.current), v
	s.mu.Unlock()
	s.superseded = slices.DeleteFunc(s.superseded, func(v *view) bool { return v.refs.Load() == 0 })
}

// layout returns the present one, which stays so while the caller holds s.saving.
func (s *fileStore) layout() *layout {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current.disk
}

// persist makes l durable, and deletes the files that it no longer has. It owns l's new files,
// whatever happens. The caller holds s.saving, and goes on to install l.
func (s *fileStore) persist(l *layout) error {
	before, after := s.layout().files(), l.files()
	if ambiguous, err := s.writeManifest(l); ambiguous && err != nil {
		for _, f := range except(after, before) {
			s.stranded = append(s.stranded, f.number)
		}
		return errors.Join(err, closeAll(except(after, before)))
	} else if err != nil {
		s.discard(except(after, before)...)
		return err
	}
	for _, f := range except(before, after) {
		s.remove(f.number.String())
	}
	for _, n := range s.stranded {
		s.remove(n.String())
	}
	s.stranded = nil
	return nil
}

// settle deletes stranded files, by writing the present manifest again. Flushes and merges call
// it first, or each retry on a failing disk would leave more of them. The caller holds s.saving.
func (s *fileStore) settle() error {
	if len(s.stranded) == 0 {
		return nil
	}
	return s.persist(s.layout())
}

// install publishes a snapshot whose layout has just been persisted. The caller holds s.saving and s.writing.
func (s *fileStore) install(next snapshot) {
	for _, f := range except(s.current.disk.files(), next.disk.files()) {
		s.retired = append(s.retired, f)
		s.pinned.Add(int64(f.size))
	}
	s.publish(next)
}

// commit persists and installs a layout that holds the same state as the present one. If its locators
// differ, repeat makes the same change to a summary that also has unsaved records. The caller holds s.saving.
func (s *fileStore) commit(l *layout, repeat func(*summary)) error {
	if err := s.persist(l); err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	next := s.current.snapshot
	if len(next.touched) == 0 && next.tags.hidden == l.tags.hidden {
		next.contexts, next.tags = l.contexts, l.tags
	} else if repeat != nil {
		repeat(&next.summary)
	}
	next.overridesSince = max(next.overridesSince, l.overridesSince)
	next.rebase(l)
	s.install(next)
	return nil
}

// except returns the files that are not among the others.
func except(files, others []*file) []*file {
	skip := make(map[*file]bool, len(others))
	for _, f := range others {
		skip[f] = true
	}
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return skip[f] })
}

// closeRetired closes the retired files that no view can read, which frees their space, and frees evicted memory likewise.
func (s *fileStore) closeRetired() error {
	s.writing.Lock()
	unused := s.retired
	seen := map[*layout]bool{s.current.disk: true}
	for _, v := range s.superseded {
		if len(unused) > 0 && v.refs.Load() > 0 && !seen[v.disk] {
			seen[v.disk], unused = true, except(unused, v.disk.files())
		}
	}
	s.retired = except(s.retired, unused)
	evicted := s.endedEvictions()
	s.writing.Unlock()
	for _, body := range evicted {
		s.memory.freeBody(body)
	}
	for _, f := range unused {
		s.memory.blocks.Forget(uint32(f.number))
		s.pinned.Add(-int64(f.size))
	}
	return closeAll(unused)
}

func (s *fileStore) Close() error {
	s.queue.Close()
	s.memory.leaveToBlocks(0)
	for _, e := range s.evictions {
		s.memory.freeBody(e.body)
	}
	return errors.Join(closeAll(s.retired), closeAll(s.current.disk.files()), s.lock.Close())
}
