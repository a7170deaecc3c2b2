package filestore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// scrubBytes is about how much of an entry file one call verifies.
const scrubBytes = 1 << 20

// A scrubber goes through the files by number, and then the manifest.
type scrubber struct {
	// done is the last file that was finished, or 0.
	done fileNumber
	// last is the newest file when the pass began, or 0 between passes. Merges make files faster than a scrub reads them.
	last fileNumber
	// at is where to go on in the file numbered current.
	current fileNumber
	rest    entryRange
	batch   batch
}

func (s *fileStore) Scrub() (bytes int64, err error) {
	v := s.view()
	defer v.Release()
	c := &s.scrubber
	c.last = cmp.Or(c.last, fileNumber(s.lastNumber.Load()))
	files := slices.DeleteFunc(v.disk.files(), func(f *file) bool { return f.number <= c.done || f.number > c.last })
	if len(files) == 0 {
		c.done, c.current, c.last = 0, 0, 0
		return 0, s.scrubManifest()
	}
	f := slices.MinFunc(files, func(a, b *file) int { return cmp.Compare(a.number, b.number) })
	bytes, finished, err := s.scrubFile(c, v.disk, f)
	if finished || err != nil {
		c.done = f.number
	}
	return bytes, err
}

// scrubFile verifies the next piece of one of l's files.
func (s *fileStore) scrubFile(c *scrubber, l *layout, f *file) (bytes int64, finished bool, err error) {
	if p, tree, found := l.partOf(f); found {
		bytes, finished, err = s.scrubPart(c, p)
		return bytes, finished, aboutTree(tree, err)
	}
	place := slices.IndexFunc(l.records, func(p recordPart) bool { return p.recordFile != nil && &p.file == f })
	if err := s.checkName(f); err != nil {
		return 0, true, f.explain(err, nil)
	}
	if place < 0 { // it is of the liveness log
		_, err = f.readIndex()
		return int64(f.size), true, f.explain(err, nil)
	}
	_, _, err = l.records[place].readAll(uint16(place), forScrub)
	return int64(f.size), true, err
}

// checkName finds a file that was deleted while open, which the next Open would miss.
func (s *fileStore) checkName(f *file) error {
	_, err := s.fs.Stat(s.path(f.number.String()))
	if err == nil {
		return nil
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	if !slices.Contains(s.layout().files(), f) {
		return nil // merged away since the scrub took its view
	}
	return asDamage(err)
}

func (s *fileStore) scrubPart(c *scrubber, p part) (bytes int64, finished bool, err error) {
	if p.lost {
		return 0, true, p.explain(errDamaged, p.live)
	}
	if c.current != p.number {
		c.current, c.rest, bytes = p.number, allOf(rangeOf(index.Everything)), int64(p.size-p.body)
		if err = s.checkName(&p.file); err == nil {
			_, err = p.readIndex()
		}
		if err != nil {
			return 0, true, p.explain(err, p.live)
		}
	}
	c.batch.purpose = forScrub
	t := tree{fileSet: newFileSet([]part{p})}
	for bytes < int64(min(scrubBytes, s.piece)) {
		start, err := t.gather(&c.batch, c.rest, chunkBytes)
		bytes += int64(len(c.batch.data))
		if err != nil || !c.rest.skip(start) {
			return bytes, true, err
		}
	}
	return bytes, false, nil
}

// scrubManifest rewrites a damaged manifest, all of which is in memory.
func (s *fileStore) scrubManifest() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	_, err := s.readManifest()
	if errors.Is(err, errManifest) {
		s.log.Warn("rewriting the store's damaged manifest")
		_, err = s.writeManifest(s.layout())
	}
	return err
}
