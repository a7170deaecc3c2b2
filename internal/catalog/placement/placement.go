// Package placement works out shard maps: which nodes form groups, and which slots each group gets.
// Its functions leave the map that they are given alone, and return its successor.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// GroupSize is the number of replicas of each shard.
const GroupSize = 3

// ErrMoving refuses a move while another is under way.
var ErrMoving = errors.New("shards are still moving; wait until `hushdex status` shows that they are done, or run `hushdex group cancel`")

// First returns a cluster's first map, of count groups.
func First(format index.Format, nodes []index.Node, count int, zoning Zoning, capacities Capacities) (*index.Map, error) {
	groups, err := formGroups(nodes, count, 1, zoning, capacities)
	if err != nil {
		return nil, err
	}
	shares, err := capacities.shares(groups)
	if err != nil {
		return nil, err
	}
	m, first := &index.Map{Version: 1, Format: format, Groups: groups}, 0
	for i, g := range groups {
		m.Shards = append(m.Shards, index.Shard{Span: index.Span{First: index.Slot(first), Last: index.Slot(first + shares[i] - 1)}, Owner: g.ID})
		first += shares[i]
	}
	return m, nil
}

// Moving reports whether any shard has a move target or a former owner.
func Moving(m *index.Map) bool {
	return slices.ContainsFunc(m.Shards, func(s index.Shard) bool { return s.MoveTarget != 0 || s.FormerOwner != 0 })
}

// Arrived reports whether m, which may be nil, has moves, and a later map has each slot where they were to leave it.
func Arrived(m, later *index.Map) bool {
	return m != nil && Moving(m) && !slices.ContainsFunc(m.Shards, func(s index.Shard) bool {
		return slices.ContainsFunc(later.Overlapping(s.Span), func(now index.Shard) bool { return now.Owner != cmp.Or(s.MoveTarget, s.Owner) })
	})
}

func successor(m *index.Map) *index.Map {
	next := *m
	next.Version, next.Groups, next.Shards = m.Version+1, slices.Clone(m.Groups), slices.Clone(m.Shards)
	return &next
}

// WithKeys returns the next map, which differs only in its Oblivious HTTP keys.
func WithKeys(m *index.Map, keys index.OHTTPKeys) *index.Map {
	next := successor(m)
	next.OHTTP = keys
	return next
}

// Grow adds count groups of the largest spares, and makes them the move targets of their shares.
func Grow(m *index.Map, spares []index.Node, count int, zoning Zoning, capacities Capacities) (*index.Map, error) {
	if Moving(m) {
		return nil, ErrMoving
	}
	added, err := formGroups(spares, count, m.Groups[len(m.Groups)-1].ID+1, zoning, capacities)
	if err != nil {
		return nil, err
	}
	next := successor(m)
	next.Groups = append(next.Groups, added...)
	return rebalanced(next, next.Groups, capacities)
}

// Drain makes the other groups the move targets of some groups' slots. If those own none, they just leave.
func Drain(m *index.Map, capacities Capacities, ids ...index.GroupID) (*index.Map, error) {
	for _, id := range ids {
		if m.Group(id).ID == 0 {
			return nil, fmt.Errorf("there is no group %d", id)
		}
	}
	staying := slices.DeleteFunc(slices.Clone(m.Groups), func(g index.Group) bool { return slices.Contains(ids, g.ID) })
	switch {
	case len(staying) == 0:
		return nil, errors.New("the last group cannot be drained")
	case !slices.ContainsFunc(ids, m.Owns):
		return reassign(m, func(s *index.Shard) {
			if slices.Contains(ids, s.MoveTarget) {
				s.MoveTarget = 0
			}
		}), nil
	case Moving(m):
		return nil, ErrMoving
	}
	return rebalanced(successor(m), staying, capacities)
}

// Balance gives every group its share again, as after a cancelled move or a change of capacity. It returns nil if the map is Balanced.
func Balance(m *index.Map, capacities Capacities) (*index.Map, error) {
	if Moving(m) {
		return nil, ErrMoving
	}
	if Balanced(m, capacities) {
		return nil, nil
	}
	return rebalanced(successor(m), m.Groups, capacities)
}

// rebalanced sets the move targets of a new map, so that the given groups end with their shares.
func rebalanced(next *index.Map, groups []index.Group, capacities Capacities) (*index.Map, error) {
	shares, err := capacities.shares(groups)
	if err != nil {
		return nil, err
	}
	next.Shards = balance(next.Shards, groups, shares)
	return next, nil
}

// Cancel ends every move. A shard that has been handed over returns to its former owner if goesBack says so, and any
// other stays with its present one. Groups that own nothing are dissolved. It returns nil if that changes nothing.
func Cancel(m *index.Map, goesBack func(index.Shard) bool) *index.Map {
	return reassign(m, func(s *index.Shard) {
		if s.FormerOwner != 0 && goesBack(*s) {
			s.Owner, s.FormerOwner = s.FormerOwner, 0
		}
		s.MoveTarget = 0
	})
}

// balance names move targets so that the given groups end with so many slots each, and any other with none. It moves no more than that takes.
func balance(shards []index.Shard, groups []index.Group, shares []int) []index.Shard {
	excess := map[index.GroupID]int{}
	for _, s := range shards {
		excess[s.Owner] += s.Len()
	}
	for i, g := range groups {
		excess[g.ID] -= shares[i]
	}
	var balanced []index.Shard
	targets := groups
	for _, rest := range shards {
		left := rest.Len()
		for left > 0 && excess[rest.Owner] > 0 {
			for excess[targets[0].ID] >= 0 {
				targets = targets[1:]
			}
			n := min(left, excess[rest.Owner], -excess[targets[0].ID])
			moved := index.Shard{Span: index.Span{First: rest.First, Last: rest.First + index.Slot(n-1)}, Owner: rest.Owner, MoveTarget: targets[0].ID}
			balanced = append(balanced, moved)
			excess[moved.Owner], excess[moved.MoveTarget] = excess[moved.Owner]-n, excess[moved.MoveTarget]+n
			rest.First, left = moved.Last+1, left-n
		}
		if left > 0 {
			balanced = append(balanced, rest)
		}
	}
	return balanced
}

// HandOver gives each shard whose move target is ready to that group. It returns nil if none is ready.
func HandOver(m *index.Map, ready func(index.Group) bool) *index.Map {
	return reassign(m, func(s *index.Shard) {
		if s.MoveTarget != 0 && ready(m.Group(s.MoveTarget)) {
			s.Owner, s.MoveTarget, s.FormerOwner = s.MoveTarget, 0, s.Owner
		}
	})
}

// HandBack undoes the hand-over of the chosen shards, which go on moving. It returns nil if none is chosen.
func HandBack(m *index.Map, chosen func(index.Shard) bool) *index.Map {
	return reassign(m, func(s *index.Shard) {
		if s.FormerOwner != 0 && chosen(*s) {
			s.Owner, s.MoveTarget, s.FormerOwner = s.FormerOwner, s.Owner, 0
		}
	})
}

// Release lets former owners delete what they have handed over. It returns nil if there are none.
func Release(m *index.Map) *index.Map {
	return reassign(m, func(s *index.Shard) { s.FormerOwner = 0 })
}

// reassign lets change alter each shard's groups. It joins neighbours that end up alike,
// dissolves the groups that are left with nothing, and returns nil if no shard changes.
func reassign(m *index.Map, change func(*index.Shard)) *index.Map {
	next := successor(m)
	next.Shards = nil
	needed, changed := map[index.GroupID]bool{}, false
	groupsOf := func(s index.Shard) [3]index.GroupID { return [...]index.GroupID{s.Owner, s.MoveTarget, s.FormerOwner} }
	for _, before := range m.Shards {
		s := before
		change(&s)
		changed = changed || s != before
		for _, id := range groupsOf(s) {
			needed[id] = true
		}
		if n := len(next.Shards); n > 0 && groupsOf(next.Shards[n-1]) == groupsOf(s) {
			next.Shards[n-1].Last = s.Last
		} else {
			next.Shards = append(next.Shards, s)
		}
	}
	if !changed {
		return nil
	}
	next.Groups = slices.DeleteFunc(next.Groups, func(g index.Group) bool { return !needed[g.ID] })
	return next
}
