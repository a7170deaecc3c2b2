package feed

import (
	"sort"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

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
	change = change.Within(s.slots)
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

func (s *slicer) sliceRecent(recent []index.Change) {
	i := sort.Search(len(recent), func(i int) bool { return recent[i].Position > s.feed.After })
	for i < len(recent) && recent[i].Position <= s.feed.Through.Position && s.add(recent[i]) {
		i++
	}
}
