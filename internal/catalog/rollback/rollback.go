// Package rollback decides from the nodes' reports whether a leader's log can be trusted. If every member
// was rolled back or restored, the log may lack steps or publications that readers have already seen.
package rollback

import (
	"cmp"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// ReportWait is how long a leader that finds no running lease gives every node to contradict it.
const ReportWait = lease.Wait

// Witnesses report what else than the nodes' disks says of the log.
type Witnesses struct {
	// Intact reports whether running processes or the operator say that the log has lost nothing. Any nodes that could publish then verify it.
	Intact func() bool
	// ArchiveHeard reports whether any archive has had its chance to contradict the log, and ArchiveAgrees whether it has no entry that the log lacks.
	ArchiveHeard, ArchiveAgrees func() bool
}

// A Detector checks the log of one leader.
type Detector struct {
	log   *logstate.Leader
	nodes *session.Table

	verified bool
	others   Witnesses
	// agreeing holds, until then, the nodes whose last reports agree with the log and have all their groups' slots.
	agreeing map[string]bool
	// hasAgreed holds those that have ever been among them by their own data. What they lose afterwards has been heard.
	hasAgreed map[string]bool
	// emptied holds, until then, Findings.Emptied.
	emptied map[string]bool
	// unverifiedSince is that of Findings.
	unverifiedSince index.Position
	// disputers holds the session that last contradicted the log under each name.
	disputers map[string]*session.Session
	// replaced holds Findings.Replaced.
	replaced map[string]bool
	// outsiders describes the processes that have shown a later shard map. A node has the time until which it counts as running.
	outsiders map[string]time.Duration
	// overruled holds those that the operator has spoken against.
	overruled map[string]bool
	// logged is what was last put in the log, at loggedAt if by this leader.
	logged   Findings
	loggedAt index.Position
	// reportedPublished is the newest position that a node knows to be published. Members that were rolled back may have only its steps.
	reportedPublished index.Position
	// possiblyPublished starts at the head of the log, and falls as nodes report.
	possiblyPublished index.Position
	// intended is what earlier leaders may have published by the log's own word. One of them may still do so, whatever the nodes report now.
	intended index.Position
	// prepared is how far each node of the published map had prepared when this leader first heard from it.
	prepared map[string]index.Position
	// continuous holds the members that have run since before the unpublished steps were made.
	continuous map[loop.Addr]bool
}

// NewDetector starts with what earlier leaders have found.
func NewDetector(log *logstate.Leader, nodes *session.Table, found Findings, others Witnesses) *Detector {
	d := &Detector{log: log, nodes: nodes, others: others, disputers: map[string]*session.Session{}, possiblyPublished: log.Head, prepared: map[string]index.Position{}}
	d.continuous, d.agreeing, d.emptied, d.logged = map[loop.Addr]bool{}, map[string]bool{}, map[string]bool{}, found
	if log.Published > 0 {
		d.unverifiedSince = cmp.Or(found.UnverifiedSince, log.Committed)
	}
	d.intended = log.MayBePublished()
	d.outsiders, d.overruled, d.hasAgreed = map[string]time.Duration{}, map[string]bool{}, map[string]bool{}
	for _, who := range found.Outsiders {
		d.outsiders[who] = log.Since
	}
	d.replaced = map[string]bool{}
	for _, name := range found.Replaced {
		d.replaced[name] = true
	}
	for _, name := range found.Emptied {
		d.emptied[name] = true
	}
	for _, name := range found.Disputers {
		d.disputers[name] = &session.Session{HeardAt: log.Since - session.SilentAfter}
	}
	return d
}

// NoteReport takes a session's newest report.
func (d *Detector) NoteReport(s *session.Session) {
	d.noteDispute(s)
	d.noteOutsider(s)
	if s.Contradicted {
		delete(d.agreeing, s.Node.Name)
		return
	}
	d.reportedPublished = max(d.reportedPublished, min(s.Published, d.log.Head))
	d.narrowDoubt(s)
	if d.verified {
		return
	}
	d.noteEmptied(s)
	if d.verified = d.verifies(s); d.verified {
		clear(d.emptied)
		d.unverifiedSince = 0
	}
}

// Trusted reports whether nodes may answer by this log.
func (d *Detector) Trusted() bool {
	return d.verified && d.log.MayBePublished() >= d.reportedPublished && !d.Disputed()
}

// Verified reports whether nodes have shown that the log holds every step that was ever published.
func (d *Detector) Verified() bool { return d.verified }

// verifies reports whether s, with those heard before, shows that. Each publication was on every
// leased node and on nodes that were EnoughToPublish, so those would contradict a log that had lost it.
func (d *Detector) verifies(s *session.Session) bool {
	if d.log.Shards == nil {
		return false
	}
	published := cmp.Or(d.log.PublishedMap(), d.log.Shards)
	slots := d.log.SlotsOf(published.GroupOf(s.Node.Name))
	d.agreeing[s.Node.Name] = len(slots) > 0 && d.nodes.Holds(s, d.log.Shards, slots)
	if d.agreeing[s.Node.Name] && !d.emptied[storeOf(s)] {
		d.hasAgreed[s.Node.Name] = true
	}
	return s.Leased || d.allHeard() && (enoughToVerify(published, d.witnesses) && d.others.ArchiveHeard() && d.replacementsHeard(published) ||
		EnoughToPublish(published, d.agrees) && d.others.Intact())
}

func (d *Detector) agrees(node string) bool { return d.agreeing[node] }

// DescribeWait tells operators why the log is not verified.
func (d *Detector) DescribeWait() string {
	published := cmp.Or(d.log.PublishedMap(), d.log.Shards)
	if !EnoughToPublish(published, d.agrees) {
		return "waiting for a majority in half of the groups to agree with the catalog's log; until then no node answers: start the nodes that are down, or replace them"
	}
	if !d.others.ArchiveHeard() {
		return "waiting for the archive to show that the catalog has lost nothing, since most members have restarted; until then no node answers"
	}
	if enoughToVerify(published, d.witnesses) && !d.replacementsHeard(published) {
		return "waiting for the missing nodes to show that the catalog has lost nothing, since most members have restarted; until then no node answers: " +
			"start them with their own data or, if the members' disks were not rolled back or restored, run `hushdex catalog trust`"
	}
	if enoughToVerify(published, d.agrees) {
		return "too few nodes have kept their data to show that the catalog has lost nothing, so no node answers: start the nodes that are down, " +
			"make any archive reachable or, if the members' disks have every change, run `hushdex catalog trust`"
	}
	return "waiting for a majority in both groups to agree with the catalog's log, since most members have restarted; until then no node answers: " +
		"start the nodes that are down or, if the members' disks were not rolled back or restored, run `hushdex catalog trust`"
}

// allHeard reports whether every node has had its chance to contradict the log.
func (d *Detector) allHeard() bool {
	if d.log.Age() >= ReportWait {
		return true
	}
	for _, g := range d.log.Groups() {
		for _, node := range g.Nodes {
			if d.nodes.Latest(node.Name) == nil {
				return false
			}
		}
	}
	return true
}
