package filestore

import (
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
)

// maxHistory bounds the changes that a history remembers, at 4 MiB. Half of them are forgotten at a time.
const maxHistory = 1 << 18

// A history lists, by their numbers, the records that were replaced or removed since the store was opened.
// Like a memtable's values it is only appended to, so snapshots share it.
type history[N ~uint32 | ~uint64] struct {
	// complete is the position since which no change is missing.
	complete index.Position
	changes  []recordChange[N] // by position
}

type recordChange[N any] struct {
	position index.Position
	number   N
}

func (h *history[N]) add(at index.Position, n N) {
	if len(h.changes) == maxHistory {
		h.complete, h.changes = max(h.complete, h.changes[maxHistory/2-1].position), slices.Clone(h.changes[maxHistory/2:])
	}
	h.changes = append(h.changes, recordChange[N]{at, n})
}

func (h *history[N]) past(p index.Position) []recordChange[N] {
	return h.changes[sort.Search(len(h.changes), func(i int) bool { return h.changes[i].position > p }):]
}

func (h *history[N]) since(p index.Position) (list []N) {
	for _, c := range h.past(p) {
		list = append(list, c.number)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func (s *summary) remembers(since index.Position) bool {
	return since >= max(s.contextHistory.complete, s.providerHistory.complete)
}

func (s *summary) Changed(since index.Position) (contexts []index.Generation, providers []index.ProviderNumber, known bool) {
	if !s.remembers(since) {
		return nil, nil, false
	}
	return s.contextHistory.since(since), s.providerHistory.since(since), true
}
