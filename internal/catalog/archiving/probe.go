package archiving

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// While changes wait, every member tries the archive, so that a leader which alone cannot use it hands over.
// A member also tries it when an operator asks whether it could stand in for the leader.

const (
	probeQueue  loop.Queue = "probe the archive"
	probePeriod            = time.Second
	// handOverAfter is how long the leader's probes must have failed while a follower's succeeded.
	handOverAfter = 5 * time.Second
)

// A probe is what one member has found out about its own access.
type probe struct {
	// published has been the published position since waitingSince, while a later change waited.
	published    index.Position
	waitingSince time.Duration

	busy   bool
	nextAt time.Duration
	// Every probe has succeeded from worksSince to workedAt. Both are 0 after a failure.
	worksSince, workedAt time.Duration
	// failure is that of the last probe, and wantedUntil is for how long an operator wants more of them.
	failure     error
	wantedUntil time.Duration
}

func (p *probe) works(now time.Duration) bool {
	return p.workedAt != 0 && now-p.workedAt < handOverAfter
}

// Tick probes the archive, if that is due.
func (m *Member) Tick(env loop.Env, log *logstate.View) {
	m.searchLog(env, log)
	p, now := &m.probe, env.Now()
	if log.Published != p.published || log.Head <= log.Published {
		p.published, p.waitingSince = log.Published, now
	}
	due := now-p.waitingSince >= publish.StallAfter || now < p.wantedUntil
	if p.busy || now < p.nextAt || !due || !m.Attached() || m.Superseded() || !m.Located() {
		return
	}
	var err error
	at, location := m.Attachment.Attachment, m.location
	opened := location.Archive.OfCatalog(uint64(log.Cluster), log.Sealing.Secret)
	p.busy = true
	env.Work(probeQueue, func() { err = opened.Probe(location.Context, at) }, func() {
		now := env.Now()
		switch p.busy, p.nextAt, p.failure = false, now+probePeriod, err; {
		case err != nil:
			p.worksSince, p.workedAt = 0, 0
		case p.works(now):
			p.workedAt = now
		default:
			p.worksSince, p.workedAt = now, now
		}
	})
}

// Examine returns what is known of this member's access to the archive, and has Tick try it for a while.
func (m *Member) Examine(now time.Duration) control.ArchiveAccess {
	p := &m.probe
	switch p.wantedUntil = now + handOverAfter; {
	case !m.Attached(), p.works(now):
		return control.ArchiveAccess{}
	case !m.Located():
		return control.ArchiveAccess{Failure: "it was started without --archive"}
	case m.Superseded():
		return control.ArchiveAccess{Failure: "another catalog has taken the archive over"}
	case p.failure != nil:
		return control.ArchiveAccess{Failure: p.failure.Error()}
	}
	return control.ArchiveAccess{Pending: true}
}

// An Access is what a member tells the leader about the archive.
type Access uint8

const (
	// NoLocation is for a member that was started without one.
	NoLocation Access = iota
	// Unproven is for one that has not had to try it lately, or has failed.
	Unproven
	// Writable is for one that has been able to write there for some time.
	Writable
)

// Access returns this member's.
func (m *Member) Access(now time.Duration) Access {
	switch p := &m.probe; {
	case !m.Located():
		return NoLocation
	case p.works(now) && p.workedAt-p.worksSince >= handOverAfter:
		return Writable
	}
	return Unproven
}

// A heardAccess is a member's last word.
type heardAccess struct {
	Access
	at time.Duration
}

// BetterLeader returns the member to hand over to, if changes wait because this one cannot write to the archive. Otherwise it returns "".
func (g *Gate) BetterLeader() loop.Addr {
	if g.Lag() < handOverAfter || g.member.probe.works(g.cfg.Env.Now()) {
		return ""
	}
	if better := g.nextWith(Writable); better != "" || !g.givesUpFounding() {
		return better
	}
	return g.nextWith(Unproven)
}

// nextWith returns the first running member after this one that has at least some access, or "". So the lead goes round them all.
func (g *Gate) nextWith(least Access) loop.Addr {
	members := slices.Sorted(slices.Values(g.log.Members()))
	next := slices.Index(members, g.cfg.Self) + 1
	for _, addr := range slices.Concat(members[next:], members[:next]) {
		if heard := g.access[addr]; addr != g.cfg.Self && heard.Access >= least && g.log.Now()-heard.at < probePeriod {
			return addr
		}
	}
	return ""
}
