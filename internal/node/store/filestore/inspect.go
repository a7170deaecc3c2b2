package filestore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
)

// An inspection describes a store.
type inspection struct {
	Format    uint64          `json:"format"`
	Position  index.Position  `json:"position"`
	Providers int             `json:"providers"`
	Contexts  int64           `json:"contexts"`
	Entries   int64           `json:"entries"`
	Bytes     int64           `json:"bytes"`
	Files     []inspectedFile `json:"files"`
}

type inspectedFile struct {
	Name    string  `json:"name"`
	Holds   string  `json:"holds"`
	Bytes   int64   `json:"bytes"`
	Count   int     `json:"count"`
	Dead    float64 `json:"dead_share"`
	Slots   string  `json:"slots,omitempty"`
	Damaged bool    `json:"damaged"`
}

const holdsLiveness = "liveness"

// Inspect describes the store in dir, a line for each file, and verifies all that it
// needs. It changes nothing and shows no key. It returns the damage that it finds.
func Inspect(fs vfs.FS, dir string, out io.Writer) error {
	return inspect(fs, dir, func(found inspection) error { return found.writeText(out) })
}

// InspectAsJSON is Inspect for programs.
func InspectAsJSON(fs vfs.FS, dir string, out io.Writer) error {
	return inspect(fs, dir, func(found inspection) error { return json.NewEncoder(out).Encode(found) })
}

func inspect(fs vfs.FS, dir string, write func(inspection) error) error {
	if _, err := fs.Stat(dir); err != nil {
		return err
	}
	s := &fileStore{folder: folder{memory: newMemory(Options{}), fs: fs, dir: dir}, sizes: defaultSizes}
	m, err := s.readManifest()
	if err != nil {
		return err
	}
	l, err := s.load(m)
	if err != nil {
		return err
	}
	s.current = &view{snapshot: snapshotOf(l)}
	stats := s.Stats()
	found := inspection{
		Format: m.version, Position: l.state.Position, Providers: l.providers.len, Contexts: stats.Contexts, Entries: stats.Entries, Bytes: stats.DiskBytes,
	}
	var damage []error
	line := func(f *file, holds string, count int, dead float64, slots string, err error) {
		if math.IsNaN(dead) { // The file is empty.
			dead = 0
		}
		damage = append(damage, err)
		found.Files = append(found.Files, inspectedFile{fmt.Sprint(f.number), holds, int64(f.size), count, dead, slots, err != nil})
	}
	for i, holds := range [treeCount]string{"entries", "aliases"} {
		for _, p := range l.fileSets[i].parts {
			var err error
			for finished := false; !finished; {
				_, finished, err = s.scrubPart(&s.scrubber, p)
			}
			line(&p.file, holds, int(p.count), l.effectOn(p.entryFile, i).dead, spansText(p.live), err)
		}
	}
	for place, p := range l.records {
		if p.recordFile != nil {
			live, _, err := p.readAll(uint16(place), forScrub)
			holds := "records"
			if p.lastOverride != 0 {
				holds = "overrides"
			}
			line(&p.file, holds, len(live), float64(p.deadBytes)/float64(p.body), "", err)
		}
	}
	for _, f := range l.livenessLog.files { // which were verified as they were loaded
		found.Files = append(found.Files, inspectedFile{Name: fmt.Sprint(f.number), Holds: holdsLiveness, Bytes: int64(f.size)})
	}
	return errors.Join(errors.Join(damage...), write(found), closeAll(l.files()))
}

func (i inspection) writeText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "format %d, position %d: %d providers, %d contexts, about %d entries, %d bytes\n\nFILE\tHOLDS\tBYTES\tCOUNT\tDEAD\tSLOTS\tSTATE\n",
		i.Format, i.Position, i.Providers, i.Contexts, i.Entries, i.Bytes)
	for _, f := range i.Files {
		counts, state := fmt.Sprintf("%d\t%.0f%%", f.Count, 100*f.Dead), "sound"
		if f.Holds == holdsLiveness {
			counts = "-\t-"
		}
		if f.Damaged {
			state = "DAMAGED"
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\n", f.Name, f.Holds, f.Bytes, counts, cmp.Or(f.Slots, "-"), state)
	}
	return w.Flush()
}

func spansText(spans index.Spans) string {
	var texts []string
	for _, s := range spans {
		texts = append(texts, fmt.Sprintf("%d-%d", s.First, s.Last))
	}
	return strings.Join(texts, ",")
}
