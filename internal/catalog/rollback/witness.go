package rollback

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
)

// Whatever was filled from a log while that was unverified knows only that log, and is no witness for it.

// storeOf names a node's data. A node may start on an empty folder by mistake, and then return to its own.
func storeOf(s *session.Session) string { return fmt.Sprintf("%s %x", s.Node.Name, s.StoreID) }

// noteEmptied takes a report while the log is unverified.
func (d *Detector) noteEmptied(s *session.Session) {
	m := d.log.PublishedMap()
	if m == nil || d.hasAgreed[s.Node.Name] {
		return
	}
	// No replacement would have copied from a node that is in no group, whatever it still holds.
	if group := m.GroupOf(s.Node.Name); group == 0 || s.Durable.Position == 0 || len(d.log.SlotsOf(group)) == 0 && len(s.Whole) == 0 {
		d.emptied[storeOf(s)] = true
	}
}

// witnesses reports whether a node agrees with the log by its own data, or the archive does so in its place.
func (d *Detector) witnesses(node string) bool {
	return d.agreeing[node] && (d.hasAgreed[node] || d.others.ArchiveAgrees())
}

// VerifiedAfter reports whether the log was last verified after it had passed a position.
func (d *Detector) VerifiedAfter(at index.Position) bool {
	return at < d.unverifiedSince || d.unverifiedSince == 0
}
