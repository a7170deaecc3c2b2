package filestore

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/node/store/blockcache"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

const (
	// sampleEvery is how few of a buffer's calls are counted, so that cores do not contend for the counts.
	sampleEvery = 16
	// demandWindow is how many sampled reads are remembered: past it, all counts are halved.
	demandWindow = 1 << 18
	// Until enoughScans have been sampled, records count as hot. Finding that they are would cost each lookup dozens of reads.
	enoughScans = 32
	// A file is hot if a byte of it is read hotFactor times as often as the mean of the entries. That is more than
	// it would be worth in the block cache, which holds only the third of the slots that prefer this replica.
	hotFactor = 4
	// bucketEntries bounds how much hotter a light file can be: one that is lighter still is skipped by most lookups.
	bucketEntries = 32
	// loyalty keeps files of about equal worth from taking turns.
	loyalty = 1.5
	// loadStep is how much of a file is read between two turns for lookups.
	loadStep = 256 << 10
)

// A candidate is a file that could be resident.
type candidate struct {
	*file
	// worth is the reads that a byte of it gets, in the sampled lookups.
	worth float64
	load  func() error
}

// candidates lists l's files from the most worth down, and returns the worth from which a file is hot.
// A file of entries must be judged before anyone has read it, and keys are uniform, so its weight tells. The others' reads are counted.
func (s *fileStore) candidates(l *layout) (list []candidate, hot float64) {
	var counted []candidate
	for place, p := range l.records {
		if p.recordFile != nil {
			counted = append(counted, candidate{file: &p.file, load: func() error { return p.makeResident(uint16(place)) }})
		}
	}
	for _, p := range l.fileSets[aliasTree].parts {
		counted = append(counted, candidate{file: &p.file, load: func() error { return p.explain(p.makeResident(nil), nil) }})
	}
	var reads, bytes float64
	for _, c := range counted {
		reads, bytes = reads+float64(c.reads.Load()), bytes+float64(c.body)
	}
	entries := l.fileSets[entryTree]
	scans, weight := float64(s.scans.Load()+1), max(entries.weight, 1)
	for _, c := range counted {
		if reads > 0 { // as if it had had one more read, at the mean rate, so that a small file is not judged by chance
			c.worth = float64(c.reads.Load()+1) / (float64(c.body) + bytes/reads)
		} else if scans < enoughScans {
			c.worth = hotFactor * scans / weight
		}
		list = append(list, c)
	}
	for _, p := range entries.parts {
		if !p.lost {
			beside := entries.stripes[entries.stripeOf(p.live[0].First)].parts
			perSlot := runWeight(beside, &p, func(q *part) float64 { return max(q.liveWeight(), 1) / float64(q.live.Len()) })
			lightness := min(weight/float64(entries.slots)/perSlot, bucketEntries)
			list = append(list, candidate{&p.file, scans / weight * lightness, func() error { return p.explain(p.makeResident(nil), p.live) }})
		}
	}
	if len(entries.parts) > 0 {
		hot = hotFactor * scans / weight
	}
	if reads+scans > demandWindow {
		halve(&s.scans)
		s.interest.halve()
		for _, c := range counted {
			halve(&c.reads)
		}
	}
	for i := range list {
		if list[i].inMemory() != nil {
			list[i].worth *= loyalty
		}
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return cmp.Compare(b.worth, a.worth) })
	return list, hot
}

func halve(n *atomic.Int64) { n.Add(-(n.Load() + 1) / 2) }

// planResidency returns the files to load, best first, and those to evict. Hot files take all but the blocks' share.
// Others must leave the blocks half of what is left out, so there is no step between a store that fits and one that nearly does.
func (s *fileStore) planResidency(l *layout) (load []candidate, evict []*file) {
	list, hot := s.candidates(l)
	room := s.memory.budget - s.memory.directories.Load()
	var leftOut, forRecords int64
	for _, c := range list {
		if c.worth > 0 {
			leftOut += int64(c.body)
		}
	}
	for _, c := range list {
		size, rest := int64(c.body), leftOut
		if c.worth > 0 {
			rest -= size
		}
		forBlocks := min(s.memory.budget/blockShare, rest)
		if c.worth == 0 {
			forBlocks = blockcache.SizeFor(rest)
		} else if c.worth < hot {
			forBlocks = max(forBlocks, rest/2)
		}
		keep, resident := size+forBlocks <= room && int(c.body) <= s.memory.largest, c.inMemory() != nil
		if keep {
			room, leftOut = room-size, rest
		}
		switch {
		case keep && !resident:
			load = append(load, c)
		case resident && !keep:
			evict = append(evict, c.file)
		}
		if c.worth >= hot && c.reads.Load() > 0 {
			forRecords += size
		}
	}
	s.memory.leaveToBlocks(min(room, blockcache.SizeFor(leftOut)))
	s.lightRoom.Store(s.memory.budget - s.memory.directories.Load() - forRecords)
	return load, evict
}

// An eviction is the memory of a file that is no longer resident, and the views that may still be reading it.
type eviction struct {
	body    []byte
	readers []*view
}

func (s *fileStore) Cache() (more bool, err error) {
	if err := s.closeRetired(); err != nil {
		return false, err
	}
	v := s.view()
	defer v.Release()
	load, evict := s.planResidency(v.disk)
	s.evict(evict)
	more = s.memory.growBlocks()
	for _, c := range load[:min(len(load), smallShare)] {
		if err := c.load(); errors.Is(err, errNoRoom) { // until what was evicted is free
			return more, nil
		} else if err != nil {
			return false, err
		}
		if int(c.body) >= s.piece/smallShare {
			break
		}
	}
	if more || len(load) > 0 {
		return true, nil
	}
	return s.seedBlocks(v.disk.fileSets[entryTree])
}

func (s *fileStore) evict(files []*file) {
	if len(files) == 0 {
		return
	}
	var bodies [][]byte
	for _, f := range files {
		bodies = append(bodies, *f.resident.Swap(nil))
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.publish(s.current.snapshot)
	for _, body := range bodies {
		s.evictions = append(s.evictions, eviction{body, slices.Clone(s.superseded)})
	}
}

// endedEvictions returns the evicted memory that no view can be reading. The caller holds s.writing.
func (s *fileStore) endedEvictions() (bodies [][]byte) {
	s.evictions = slices.DeleteFunc(s.evictions, func(e eviction) bool {
		inUse := slices.ContainsFunc(e.readers, func(v *view) bool { return v.refs.Load() > 0 })
		if !inUse {
			bodies = append(bodies, e.body)
		}
		return !inUse
	})
	return bodies
}

var errNoRoom = errors.New("no room in the cache")

// makeResident reads the file's body into memory, if that passes the check, which may be nil.
func (f *file) makeResident(check func(body []byte) error) (err error) {
	body := f.memory.newBody(int(f.body))
	if body == nil {
		return errNoRoom
	}
	body = body[:f.body]
	for at := 0; at < len(body) && err == nil; at += loadStep {
		yield.ToNetwork()
		err = f.readDisk(body[at:min(at+loadStep, len(body))], uint32(at), &f.background)
	}
	if err == nil && check != nil {
		err = check(body)
	}
	if err != nil {
		f.memory.freeBody(body)
		return err
	}
	f.resident.Store(&body)
	return nil
}
