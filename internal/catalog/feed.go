package catalog

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	recentQueue  loop.Queue = "feed"
	backlogQueue loop.Queue = "feed from disk"

	// recentSize is how many bytes of published changes stay in memory, for nodes that are a round or two behind.
	recentSize = 16 << 20
	// A feed ends once it holds feedSize bytes, or once backlogSize bytes were read from disk to make it.
	feedSize    = 4 << 20
	backlogSize = 32 << 20
	// parkTimeout is how long a fetch waits for this member to catch up. By then the node has asked another.
	parkTimeout = 2 * time.Second
)

// A feeder gives nodes their slices of the log. Every member has one, so the leader does not carry them all.
type feeder struct {
	// recent holds every change past recentAfter. Its items are never changed, so jobs may share them.
	recent      []index.Change
	recentAfter index.Position
	recentBytes int

	// A connection has one fetch at most, parked or being served.
	parked []parkedFetch
	busy   map[loop.Addr]bool
}

type parkedFetch struct {
	replication.Fetch
	from     loop.Addr
	deadline time.Duration
}

func (f *feeder) forget(applied index.Position) {
	f.recent, f.recentAfter, f.recentBytes = nil, applied, 0
	if f.busy == nil {
		f.busy = map[loop.Addr]bool{}
	}
}

func (f *feeder) add(change index.Change, published index.Position) {
	if !change.Empty() {
		f.recent = append(f.recent, change)
		f.recentBytes += change.Size()
	}
	if f.recentBytes <= recentSize+recentSize/4 || f.recent[0].Position > published {
		return
	}
	for f.recentBytes > recentSize && f.recent[0].Position <= published {
		f.recentAfter, f.recentBytes, f.recent = f.recent[0].Position, f.recentBytes-f.recent[0].Size(), f.recent[1:]
	}
	f.recent = slices.Clone(f.recent) // lets go of the dropped changes
}

func (c *Catalog) onFetch(from loop.Addr, fetch replication.Fetch) {
	if fetch.Survey {
		c.onSurvey(from, fetch)
		return
	}
	if c.feeder.busy[from] || fetch.Until <= fetch.After.Position {
		return
	}
	c.feeder.busy[from] = true
	if fetch.Until > c.applied {
		c.feeder.parked = append(c.feeder.parked, parkedFetch{fetch, from, c.env.Now() + parkTimeout})
		return
	}
	c.feed(from, fetch)
}

func (c *Catalog) wakeFetches() {
	c.feeder.parked = slices.DeleteFunc(c.feeder.parked, func(p parkedFetch) bool {
		if p.Until > c.applied {
			return false
		}
		c.feed(p.from, p.Fetch)
		return true
	})
}

func (c *Catalog) expireFetches() {
	for len(c.feeder.parked) > 0 && c.feeder.parked[0].deadline <= c.env.Now() {
		delete(c.feeder.busy, c.feeder.parked[0].from)
		c.feeder.parked = c.feeder.parked[1:]
	}
}

// feed serves a fetch whose end has been applied.
func (c *Catalog) feed(to loop.Addr, fetch replication.Fetch) {
	if c.state.contradicts(fetch.Cluster, fetch.After) || fetch.After.Position == c.state.Head {
		delete(c.feeder.busy, to)
		return
	}
	s := slicer{slots: fetch.Slots, feed: replication.Feed{Cluster: c.state.Cluster, After: fetch.After.Position}}
	s.feed.Through.Position = min(fetch.Until, c.state.epochEnd(fetch.After.Position+1).Position)
	queue, slice := backlogQueue, func() error { return c.sliceBacklog(&s) }
	if recent := c.feeder.recent; fetch.After.Position >= c.feeder.recentAfter {
		queue, slice = recentQueue, func() error { s.sliceRecent(recent); return nil }
	}
	var err error
	var own replication.Digest
	work := func() {
		err = slice()
		if err == nil {
			err = c.member.View(func(t table.Reader, _ uint64) {
				own = readDigest(t, fetch.Until)
				s.feed.AfterDigest, s.feed.ThroughDigest = readDigest(t, s.feed.After), readDigest(t, s.feed.Through.Position)
			})
		}
	}
	c.env.Work(queue, work, func() {
		delete(c.feeder.busy, to)
		switch {
		case own.Differs(fetch.UntilDigest): // the leader names this member, and the node asks another
		case errors.Is(err, raftlog.ErrTrimmed):
			c.tell(to, replication.Trimmed{Cluster: c.state.Cluster, After: s.feed.After})
		case err != nil:
			c.cfg.Log.Error("cannot read the log for a node", "error", err)
		default:
			s.feed.Through = c.state.mark(s.feed.Through.Position)
			c.metrics.fed.Add(float64(s.size))
			c.env.Work(recentQueue, func() { c.env.Send(to, loop.Bulk, replication.Encode(s.message())) }, nil)
		}
	})
}

// A slicer builds one feed. Through starts at the end asked for, and moves back if the feed fills first.
type slicer struct {
	slots index.Spans
	feed  replication.Feed
	size  int
}

func (s *slicer) message() replication.Message {
	if omitted := (index.Spans{index.Everything}).Without(s.slots); len(omitted) > 0 {
		return replication.CutFeed{Omitted: omitted, Feed: s.feed}
	}
	return s.feed
}

// add takes the next change, and reports whether there is room for more.
func (s *slicer) add(change index.Change) bool {
	runs := change.Runs
	change.Runs = nil
	for _, run := range runs {
		if part := s.slice(run); len(part.Data) > 0 {
			change.Runs = append(change.Runs, part)
		}
	}
	if !change.Empty() {
		s.feed.Changes = append(s.feed.Changes, change)
		s.size += change.Size()
	}
	if change.Map != nil || s.size >= feedSize {
		s.feed.Through.Position = change.Position
		return false
	}
	return true
}

func (s *slicer) slice(run index.Run) index.Run {
	if len(s.slots) == 1 {
		return run.Slice(s.slots[0])
	}
	part := run
	part.Data = nil
	for _, span := range s.slots {
		part.Data = append(part.Data, run.Slice(span).Data...)
	}
	return part
}

func (s *slicer) sliceRecent(recent []index.Change) {
	i := sort.Search(len(recent), func(i int) bool { return recent[i].Position > s.feed.After })
	for i < len(recent) && recent[i].Position <= s.feed.Through.Position && s.add(recent[i]) {
		i++
	}
}

// sliceBacklog builds a feed from the table and the log. It runs off the loop.
func (c *Catalog) sliceBacklog(s *slicer) (err error) {
	read := 0
	visit := func(key, row []byte) bool {
		var change index.Change
		at := index.Position(binary.BigEndian.Uint64(key[len(key)-8:]))
		change, err = c.loadChange(at, slices.Clone(row))
		if err != nil || !s.add(change) {
			return false
		}
		read += change.Size()
		if read >= backlogSize {
			s.feed.Through.Position = at
		}
		return read < backlogSize
	}
	viewErr := c.member.View(func(t table.Reader, applied uint64) {
		var now state
		now, err = readState(t)
		if err == nil && (s.feed.After < now.Oldest || index.Position(applied) < s.feed.Through.Position) {
			err = raftlog.ErrTrimmed
		}
		if err == nil {
			t.Scan(outcomeKey(s.feed.After+1), outcomeKey(s.feed.Through.Position+1), visit)
		}
	})
	if viewErr != nil {
		return viewErr
	}
	return err
}

// loadChange joins an outcome's row with its step's entries.
func (c *Catalog) loadChange(at index.Position, row []byte) (index.Change, error) {
	stored, err := decodeOutcome(row)
	if err != nil || len(stored.generations) == 0 {
		return stored.change, err
	}
	entries, err := c.member.Read(uint64(at), uint64(at), 0)
	if err != nil {
		return index.Change{}, err
	}
	record, err := decodeRecord(entries[0].Data)
	step, _ := record.(stepRecord)
	if err == nil && len(step.Runs) != len(stored.generations) {
		err = errors.New("a step in the log does not match its outcome in the table")
	}
	if err != nil {
		return index.Change{}, err
	}
	return stored.with(step.Runs), nil
}
