package filestore

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
)

// Inspect describes the store in dir, a line for each file, and verifies all that it
// needs. It changes nothing and shows no key. It returns the damage that it finds.
func Inspect(fs vfs.FS, dir string, out io.Writer) error {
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
	var table strings.Builder
	var damage []error
	line := func(f *file, holds string, count int, dead float64, slots string, err error) {
		state := "sound"
		if err != nil {
			state, damage = "DAMAGED", append(damage, err)
		}
		fmt.Fprintf(&table, "%v\t%s\t%d\t%d\t%.0f%%\t%s\t%s\n", f.number, holds, f.size, count, 100*dead, slots, state)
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
			line(&p.file, holds, len(live), float64(p.deadBytes)/float64(p.body), "-", err)
		}
	}
	for _, f := range l.livenessLog.files { // which were verified as they were loaded
		fmt.Fprintf(&table, "%v\tliveness\t%d\t-\t-\t-\tsound\n", f.number, f.size)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, err = fmt.Fprintf(w, "format %d, position %d: %d providers, %d contexts, about %d entries, %d bytes\n\nFILE\tHOLDS\tBYTES\tCOUNT\tDEAD\tSLOTS\tSTATE\n%s",
		m.version, l.state.Position, l.providers.len, stats.Contexts, stats.Entries, stats.DiskBytes, &table)
	return errors.Join(errors.Join(damage...), err, w.Flush(), closeAll(l.files()))
}

func spansText(spans index.Spans) string {
	var texts []string
	for _, s := range spans {
		texts = append(texts, fmt.Sprintf("%d-%d", s.First, s.Last))
	}
	return strings.Join(texts, ",")
}
