package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// ingested is the publishers whose chains this worker has read for one index. A restored catalog does not know those that came
// after its files were saved, and would open without their content. So they are kept beside the memo, one on each line.
type ingested struct {
	// saving is held while the file is written, or another index's is read. It comes before mu.
	saving sync.Mutex
	// told is the last cluster that has heard all of the recaller.
	told atomic.Uint64

	mu    sync.Mutex
	notes map[string]publisherNotes
	// saved is what the file has. unsaved is set if it lacks more than how far chains have come, and stale if it lacks anything.
	saved          map[string]publisherNotes
	unsaved, stale bool
	savedAt        time.Time
	// required names the publishers whose notes a step waits for. length is the file's, or 0 if nothing may be appended to it.
	required []string
	length   int64
	// origin is that of the index, once its file has been read. Only the noteKeeper changes it and the next three.
	origin    uint64
	closed    bool
	inherited []index.Position
	// workingSince is when the index last began to be open and to acknowledge, or is zero while it does not.
	workingSince time.Time
	// stored has the origins of all indexes that have a file.
	stored []uint64
}

// headsSavedEvery bounds how often the file is written only because chains have gone on.
const headsSavedEvery = time.Second

// noteRead lists a publisher whose chain a cluster has read, if only through another worker.
func (in *ingested) noteRead(id peer.ID, r *control.Roster) {
	in.mu.Lock()
	defer in.mu.Unlock()
	name := id.String()
	if _, noted := in.notes[name][r.Cluster]; !noted {
		in.notes[name], in.unsaved = in.notes[name].with(r, chainNote{}), true
	}
}

func (in *ingested) forget(id peer.ID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.unsaved = in.unsaved || in.notes[id.String()] != nil
	delete(in.notes, id.String())
}

// shown returns them, and the origin of their index, while that is closed.
func (in *ingested) shown() (names []string, origin uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		return nil, 0
	}
	for name, notes := range in.notes {
		for _, n := range notes {
			if !n.ofOriginal(in.inherited) {
				names = append(names, name)
				break
			}
		}
	}
	slices.Sort(names)
	return names, in.origin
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
		if w.dropUnlisted(r); in.told.Load() == r.Cluster {
			in.date(r)
		}
	} else if r.Origin == 0 || r.Origin != in.origin || r.Closed || r.Stalled != "" || in.told.Load() != r.Cluster {
		in.workingSince = time.Time{}
	} else if in.workingSince = cmp.Or(in.workingSince, time.Now()); time.Since(in.workingSince) >= settlesIn { // A catalog that its nodes refuse has stalled by then.
		in.date(r)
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
		in.closed, in.inherited = r.Closed, r.Inherited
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
	in.origin, in.saved, in.length = origin, decodeChainNotes(file), 0
	maps.Copy(in.notes, in.saved)
	return nil
}

// saveIngested writes the file if that is due, which it asks under ingested.mu.
func (w *Worker) saveIngested(due func() bool) error {
	w.ingested.saving.Lock()
	defer w.ingested.saving.Unlock()
	return w.rewriteIngested(due)
}

// rewriteIngested needs ingested.saving.
func (w *Worker) rewriteIngested(due func() bool) error {
	in := &w.ingested
	in.mu.Lock()
	if in.origin == 0 || !due() {
		in.mu.Unlock()
		return nil
	}
	notes := maps.Clone(in.notes)
	if in.unsaved, in.stale, in.required, in.length = false, false, nil, 0; !slices.Contains(in.stored, in.origin) {
		in.stored = append(in.stored, in.origin)
	}
	in.mu.Unlock()
	file := append(encodeChainNotes(notes), endOfNotes...)
	err := w.replaceFile(w.ingestedFile(in.origin), file)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.unsaved = in.unsaved || err != nil; err == nil {
		in.saved, in.savedAt, in.length = notes, time.Now(), int64(len(file))
	}
	return err
}

// saveRequired makes one publisher's notes durable, unless the file has what is needed by then, which it asks under ingested.mu.
// Thousands of chains remove something many times a second, so it appends to the file, and one sync serves all that wait.
func (w *Worker) saveRequired(name string, lacking func() bool) error {
	in := &w.ingested
	in.mu.Lock()
	in.required = append(in.required, name)
	in.mu.Unlock()
	in.saving.Lock()
	defer in.saving.Unlock()
	w.appendRequired(lacking)
	return w.rewriteIngested(lacking)
}

// appendRequired needs ingested.saving. If it cannot append, the file must be rewritten.
func (w *Worker) appendRequired(due func() bool) {
	in := &w.ingested
	in.mu.Lock()
	length, notes := in.length, map[string]publisherNotes{}
	if length > 0 && due() {
		for _, name := range in.required {
			if in.notes[name].covers(in.saved[name]) {
				notes[name] = in.notes[name]
			}
		}
		in.required = nil
	}
	in.mu.Unlock()
	if len(notes) == 0 {
		return
	}
	lines := encodeLaterNotes(notes)
	err := w.appendToFile(w.ingestedFile(in.origin), length, lines)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.length = 0; err == nil {
		in.length = length + int64(len(lines))
		maps.Copy(in.saved, notes)
	}
}

// dropUnlisted drops the publishers that the index has been opened without, unless it was told how far they must come.
func (w *Worker) dropUnlisted(r control.Roster) {
	listed := map[string]bool{}
	w.mu.Lock()
	for id := range w.chains {
		listed[id.String()] = true
	}
	w.mu.Unlock()
	in := &w.ingested
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.notes, func(name string, notes publisherNotes) bool { return !listed[name] && notes.lostBy(r) == nil })
	in.unsaved = true
}

// date notes what the later backups of an open index need not be told.
func (in *ingested) date(r control.Roster) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for name, notes := range in.notes {
		if dated := notes.dated(r); dated != nil {
			in.notes[name], in.unsaved = dated, true
		}
	}
}
