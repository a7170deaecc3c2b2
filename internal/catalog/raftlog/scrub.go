package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	scrubQueue loop.Queue = "consensus-scrub"
	// scrubBytes of the log and as much of the table are read each second: 21 GiB a day.
	scrubBytes = 256 << 10
	// scrubRest separates passes, so that a small catalog is mostly left alone.
	scrubRest = 20 * time.Second
)

// A scrub slowly reads all that the next start would need, by name and past every cache,
// to find damage while the other members can still mend it.
type scrub struct {
	busy bool
	// The rest belongs to scrubQueue.
	log                    wal.Cursor
	table                  tableScrub
	logPasses, tablePasses passes
}

// passes is what one pass over the log or the table leaves for the next.
type passes struct {
	next    time.Duration
	refused bool
}

// end reports whether the error that ended a pass shows damage. A read that the disk refuses does so only in two passes running.
func (p *passes) end(now time.Duration, err error) (damaged bool) {
	damaged = showsDamage(err) || p.refused && diskio.Classify(err) == diskio.Unreadable
	*p = passes{now + scrubRest, diskio.Classify(err) == diskio.Unreadable}
	return damaged
}

// scrubSome runs each second.
func (m *Member) scrubSome() {
	s, now := &m.scrub, m.env.Now()
	if s.busy {
		return
	}
	s.busy = true
	m.env.Work(scrubQueue, func() {
		if now >= s.logPasses.next {
			var err error
			if s.log, err = m.log.file.Scrub(s.log, scrubBytes); s.log == (wal.Cursor{}) && s.logPasses.end(now, err) {
				m.log.fail(err)
			}
		}
		if g := m.tables.current.Load(); now >= s.tablePasses.next {
			if over, err := s.table.step(m.tables, g); over && s.tablePasses.end(now, err) {
				_ = g.check(err)
			}
		}
	}, func() { s.busy = false })
}

// blamesFiles tells a read's error from one of the process's own, such as a lack of descriptors.
func blamesFiles(err error) bool {
	return showsDamage(err) || diskio.Classify(err) == diskio.Unreadable
}

// showsDamage reports whether a file is missing or short, or Pebble or the log has refused its bytes.
func showsDamage(err error) bool {
	fault := diskio.Classify(err)
	return fault == diskio.Damaged || fault == diskio.Unknown
}

// A tableScrub is one pass over a table's files.
type tableScrub struct {
	table *tableDB
	// left names the data files that it has yet to read.
	left []string
	// ahead is how much it has read beyond its rate, since it reads a whole file at once.
	ahead int64
}

// step reads a second's share of g, and reports whether the pass is over.
func (s *tableScrub) step(t *tables, g *tableDB) (over bool, err error) {
	var read int64
	s.ahead -= scrubBytes
	if s.table != g {
		*s = tableScrub{table: g, ahead: -scrubBytes}
		if s.left = t.dataFiles(g); g.damage.Load() == nil {
			if read, err = t.verifyMetadata(g); err != nil { // Pebble may just have moved on to another manifest.
				read, err = t.verifyMetadata(g)
			}
			s.ahead += read
		}
	}
	for ; err == nil && s.ahead < 0 && len(s.left) > 0; s.left = s.left[1:] {
		read, err = t.verifyData(g, s.left[0])
		if s.ahead += read; errors.Is(err, fs.ErrNotExist) && !slices.Contains(t.dataFiles(g), s.left[0]) {
			err = nil // A compaction has replaced it.
		}
	}
	if over = err != nil || len(s.left) == 0 && s.ahead <= 0; over {
		*s = tableScrub{}
	}
	return over, err
}

// dataFiles names the files that hold g's rows, unless it is out of use.
func (t *tables) dataFiles(g *tableDB) (names []string) {
	_ = t.use(func(current *tableDB) error {
		if current != g {
			return nil
		}
		files, err := t.liveFiles(g)
		for _, file := range files {
			names = append(names, file.path)
		}
		return err
	})
	return names
}

// verifyMetadata checks the files of a table that hold no rows, and returns about how many bytes it read.
func (t *tables) verifyMetadata(g *tableDB) (int64, error) {
	dir := t.path(g.number)
	if _, err := t.cfg.FS.Stat(t.cfg.FS.PathJoin(dir, completeFile)); err != nil {
		return 0, err
	}
	found, err := pebble.Peek(dir, t.cfg.FS)
	if err != nil {
		return 0, err
	}
	if !found.Exists || found.FormatMajorVersion != g.options.FormatMajorVersion {
		return 0, fmt.Errorf("%s has lost a marker file", dir)
	}
	if found.OptionsFilename != "" { // Pebble can do without the file, but not with one that it cannot parse.
		file, err := diskio.OpenReader(t.cfg.FS, found.OptionsFilename)
		if err != nil {
			return 0, err
		}
		text, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		if err := errors.Join(err, file.Close(), g.options.CheckCompatibility(dir, string(text))); err != nil {
			return 0, fmt.Errorf("%s: %w", found.OptionsFilename, err)
		}
	}
	return t.manifests.verify(found.ManifestFilename)
}

// verifyData checks every block of a data file, and returns its size.
func (t *tables) verifyData(g *tableDB, name string) (size int64, err error) {
	return t.readData(g.options, name, (*sstable.Reader).ValidateBlockChecksums)
}
