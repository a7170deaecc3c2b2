package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// ingested is the publishers whose chains this worker has read for one index. A restored catalog does not know those that came
// after its files were saved, and would open without their content. So they are kept beside the memo, one on each line.
type ingested struct {
	mu      sync.Mutex
	ids     map[string]bool
	unsaved bool
	// origin is that of the index, once its file has been read. Only the noteKeeper changes it and closed.
	origin uint64
	closed bool
	// stored has the origins of all indexes that have a file.
	stored []uint64
}

func (in *ingested) note(id peer.ID, read bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if name := id.String(); in.ids[name] != read {
		if in.ids[name], in.unsaved = true, true; !read {
			delete(in.ids, name)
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
	return slices.Sorted(maps.Keys(in.ids)), in.origin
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
		w.forgetGivenUp()
	}
	err := w.saveIngested()
	if r.Origin != 0 && r.Origin != in.origin {
		saved, err := w.readFile(w.ingestedFile(r.Origin))
		if err != nil {
			return err
		}
		in.mu.Lock()
		if in.origin != 0 {
			clear(in.ids)
		}
		for _, name := range strings.Fields(string(saved)) {
			in.ids[name] = true
		}
		in.origin = r.Origin
		in.mu.Unlock()
	}
	if r.Origin != 0 {
		in.mu.Lock()
		in.closed = r.Closed
		in.mu.Unlock()
	}
	return err
}

func (w *Worker) saveIngested() error {
	in := &w.ingested
	in.mu.Lock()
	if !in.unsaved || in.origin == 0 {
		in.mu.Unlock()
		return nil
	}
	names := slices.Sorted(maps.Keys(in.ids))
	if in.unsaved = false; !slices.Contains(in.stored, in.origin) {
		in.stored = append(in.stored, in.origin)
	}
	in.mu.Unlock()
	err := w.replaceFile(w.ingestedFile(in.origin), []byte(strings.Join(names, "\n")+"\n"))
	in.mu.Lock()
	defer in.mu.Unlock()
	in.unsaved = in.unsaved || err != nil
	return err
}

// forgetGivenUp drops the publishers that the index has been opened without.
func (w *Worker) forgetGivenUp() {
	listed := map[string]bool{}
	w.mu.Lock()
	for id := range w.chains {
		listed[id.String()] = true
	}
	w.mu.Unlock()
	in := &w.ingested
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.ids, func(name string, _ bool) bool { return !listed[name] })
	in.unsaved = true
}
