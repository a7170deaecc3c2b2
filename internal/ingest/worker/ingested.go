package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// ingested is the publishers whose chains this worker has read for one index. A restored catalog does not know those that came
// after its files were saved, and would open without their content. So they are kept beside the memo, one on each line.
type ingested struct {
	// saving is held while the file is written, or another index's is read. It comes before mu.
	saving sync.Mutex

	mu    sync.Mutex
	notes map[string]chainNote
	// saved is what the file has. unsaved is set if it lacks more than how far chains have come, and stale if it lacks anything.
	saved          map[string]chainNote
	unsaved, stale bool
	savedAt        time.Time
	// origin is that of the index, once its file has been read. Only the noteKeeper changes it and closed.
	origin uint64
	closed bool
	// stored has the origins of all indexes that have a file.
	stored []uint64
}

// headsSavedEvery bounds how often the file is written only because chains have gone on.
const headsSavedEvery = time.Second

func (in *ingested) note(id peer.ID, read bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	name := id.String()
	if _, noted := in.notes[name]; noted != read {
		if in.notes[name], in.unsaved = (chainNote{}), true; !read {
			delete(in.notes, name)
		}
	}
}

// shown returns them, and the origin of their index, while that is closed.
func (in *ingested) shown() (names []string, origin uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		return nil, 0
	}
	return slices.Sorted(maps.Keys(in.notes)), in.origin
}

func (w *Worker) ingestedFile(origin uint64) string {
	return w.FS.PathJoin(w.FS.PathDir(w.MemoFile), fmt.Sprintf(ingestedName, origin))
}

const ingestedName = "publishers-%016x"

// findIngested finds out which indexes have a file.
func (w *Worker) findIngested() error {
	names, err := w.FS.List(w.FS.PathDir(w.MemoFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		var origin uint64
		if _, err := fmt.Sscanf(name, ingestedName, &origin); err == nil {
			w.ingested.stored = append(w.ingested.stored, origin)
		}
	}
	return err
}

func (in *ingested) origins() []uint64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clone(in.stored)
}

// keepIngested saves what is new, and takes a roster, which is zero if the heartbeat failed.
func (w *Worker) keepIngested(r control.Roster) error {
	in := &w.ingested
	if r.Origin == in.origin && in.closed && !r.Closed {
		w.noteOpened(r)
	}
	err := w.saveIngested(func() bool {
		return in.unsaved || in.stale && (r.Origin != in.origin || time.Since(in.savedAt) >= headsSavedEvery)
	})
	if r.Origin != 0 && r.Origin != in.origin {
		if err := w.loadIngested(r.Origin); err != nil {
			return err
		}
	}
	if r.Origin != 0 {
		in.mu.Lock()
		in.closed = r.Closed
		in.mu.Unlock()
	}
	return err
}

func (w *Worker) loadIngested(origin uint64) error {
	in := &w.ingested
	in.saving.Lock()
	defer in.saving.Unlock()
	file, err := w.readFile(w.ingestedFile(origin))
	if err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.origin != 0 {
		clear(in.notes)
	}
	in.origin, in.saved = origin, decodeChainNotes(file)
	maps.Copy(in.notes, in.saved)
	return nil
}

// saveIngested writes the file if that is due, which it asks under ingested.mu.
func (w *Worker) saveIngested(due func() bool) error {
	in := &w.ingested
	in.saving.Lock()
	defer in.saving.Unlock()
	in.mu.Lock()
	if in.origin == 0 || !due() {
		in.mu.Unlock()
		return nil
	}
	notes := maps.Clone(in.notes)
	if in.unsaved, in.stale = false, false; !slices.Contains(in.stored, in.origin) {
		in.stored = append(in.stored, in.origin)
	}
	in.mu.Unlock()
	err := w.replaceFile(w.ingestedFile(in.origin), encodeChainNotes(notes))
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.unsaved = in.unsaved || err != nil; err == nil {
		in.saved, in.savedAt = notes, time.Now()
	}
	return err
}

// noteOpened drops the publishers that the index has been opened without, and brings the other notes up to date.
func (w *Worker) noteOpened(r control.Roster) {
	listed := map[string]bool{}
	w.mu.Lock()
	for id := range w.chains {
		listed[id.String()] = true
	}
	w.mu.Unlock()
	in := &w.ingested
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.notes, func(name string, _ chainNote) bool { return !listed[name] })
	for name, n := range in.notes {
		in.notes[name] = n.opened(r)
	}
	in.unsaved = true
}
