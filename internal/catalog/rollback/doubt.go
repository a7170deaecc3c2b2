package rollback

import (
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// PossiblyPublished bounds what earlier leaders can have published. Until this one has published as much, the answers that it changes stay in doubt.
//
// The log's own word is not enough: members that were rolled back may have a round's steps without its publication, and nodes
// forget a publication in a crash. But every publication was prepared for by nodes that were EnoughToPublish, and was on the disk of every node with a lease.
func (d *Detector) PossiblyPublished() index.Position { return max(d.possiblyPublished, d.intended) }

// NoteMember takes the position past which a member has been running for every record, or 0 if it cannot say. If all members but
// one have run since before the unpublished steps, the log has lost no publication of those, since it outlasts one member's rollback.
func (d *Detector) NoteMember(member loop.Addr, joinedAt index.Position) {
	if joinedAt == 0 || joinedAt > d.log.Published || d.possiblyPublished <= d.log.Published {
		return
	}
	d.continuous[member] = true
	members := d.log.Members()
	others := len(slices.DeleteFunc(slices.Clone(members), func(addr loop.Addr) bool { return d.continuous[addr] }))
	if others <= 1 && 2*others < len(members) {
		d.possiblyPublished = d.log.Published
	}
}

// NoteBound takes a position past which a panel shows that nothing was published.
func (d *Detector) NoteBound(at index.Position) {
	d.possiblyPublished = min(d.possiblyPublished, max(at, d.log.Published))
}

func (d *Detector) narrowDoubt(s *session.Session) {
	if d.possiblyPublished <= d.log.Published {
		return
	}
	if s.Leased { // What it has prepared is no bound: once its grace is over, a round takes its silence for a prepare.
		d.possiblyPublished = min(d.possiblyPublished, s.Durable.Position)
	}
	published, name := d.log.PublishedMap(), s.Node.Name
	if _, known := d.prepared[name]; known || !d.nodes.Complete(s, published) || published.GroupOf(name) == 0 {
		return
	}
	d.prepared[name] = max(s.Prepared, d.log.Published)
	for _, bound := range slices.Compact(slices.Sorted(maps.Values(d.prepared))) {
		if bound < d.possiblyPublished && !d.mayBePublishedPast(bound) {
			d.possiblyPublished = bound
		}
	}
}

// mayBePublishedPast reports whether enough nodes can have prepared for more than a position. A lost publication may have been of any known map.
func (d *Detector) mayBePublishedPast(at index.Position) bool {
	mayHavePrepared := func(name string) bool {
		prepared, known := d.prepared[name]
		return !known || prepared > at
	}
	return slices.ContainsFunc(d.log.KnownMaps(), func(m *index.Map) bool { return EnoughToPublish(m, mayHavePrepared) })
}
