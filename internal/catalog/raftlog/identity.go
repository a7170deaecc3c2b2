package raftlog

import (
	"cmp"
	"errors"
	"slices"
)

// originalLineage is that of a log that was never restored.
const originalLineage = 1

// An identity says which log a member holds. Terms and indexes mean nothing between two logs, so members of
// different ones ignore each other. Either part is 0 until it is known, as both are on an empty disk, and never changes after.
type identity struct {
	// lineage is new at each restore, after which the same index no longer means the same table.
	lineage uint64
	// founding is the random number that the machine's first leader put into the log.
	founding uint64
}

func (a identity) conflicts(b identity) bool {
	differ := func(x, y uint64) bool { return x != y && x != 0 && y != 0 }
	return differ(a.lineage, b.lineage) || differ(a.founding, b.founding)
}

func (a identity) or(b identity) identity {
	return identity{cmp.Or(a.lineage, b.lineage), cmp.Or(a.founding, b.founding)}
}

// identifyBy learns from a committed entry. A restored log starts with a table, which has given the lineage.
func (m *Member) identifyBy(e Entry) {
	if m.identity.founding == 0 {
		m.identity = m.identity.or(identity{originalLineage, m.machine.Founds(e)})
	}
}

// identify learns all that the folder shows, before any message is sent. The log says it with
// each write, so that it outlasts damage to the table. Release 202b94c and earlier ones did not.
func (m *Member) identify(saved identity) error {
	if m.identity.conflicts(saved) {
		return errors.New("its log and its table are of different catalogs")
	}
	m.identity = m.identity.or(saved)
	for index := m.applier.delivered + 1; m.identity.founding == 0 && index <= m.log.commit && !m.needsTable(); index++ {
		entries := m.log.span(index, index, 0)
		if m.log.fill(entries) != nil {
			break // The log is then mended from the others.
		}
		m.identifyBy(entries[0].entry())
	}
	return nil
}

// heeds reports whether p may be of this log. An empty disk can join any, so it takes only the word of those that it was told of.
func (m *Member) heeds(p *peer) bool {
	return !p.foreign && (m.identity != identity{} || m.members.has(p.addr) || slices.Contains(m.cfg.Peers, p.addr))
}

// answersConflict reports whether the survey has met two logs, which only an empty disk can. It cannot tell which is meant.
func (m *Member) answersConflict() bool {
	all := m.identity
	for p := range m.others() {
		if p.answer != nil && all.conflicts(p.identity) {
			return true
		} else if p.answer != nil {
			all = all.or(p.identity)
		}
	}
	return false
}

// mayHoldOnlyTable reports whether what this member cannot read may be all there is of the catalog, as its table is
// after a restore. To answer a survey as if it were empty would let the others found a new one, and overwrite it.
func (m *Member) mayHoldOnlyTable() bool {
	if m.node != nil || m.log.last().index > 0 || m.applier.applied.index > 0 || m.damage() == nil {
		return false
	}
	for p := range m.others() {
		if p.answer != nil && newest(p.answer.last, p.answer.applied).index > 0 {
			return false
		}
	}
	return true
}
