package archiving

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A leader cannot tell an empty archive from a bare mount point. So a new log counts only once most members have found it.
// Only the leader that chose an attachment's ID starts its log, and only once, so a log in the wrong place is never resumed after that.

const searchPeriod = 200 * time.Millisecond

// founding reports whether the log does not count yet. Releases up to 949f21bb confirmed none, and a publication stands in for that.
func (a Attachment) founding(published index.Position) bool {
	return a.Unconfirmed && published <= a.After
}

func (g *Gate) founding() bool { return g.member.founding(g.log.Published) }

// A search is one member's, for a new log.
type search struct {
	busy   bool
	nextAt time.Duration
	found  uint64
}

func (m *Member) searchLog(env loop.Env, log *logstate.View) {
	s, at, location := &m.search, m.Attachment.Attachment, m.location
	if s.busy || s.found == at.ID || env.Now() < s.nextAt || !m.founding(log.Published) || m.Superseded() || !m.Located() {
		return
	}
	var err error
	opened := location.Archive.OfCatalog(uint64(log.Cluster), log.Sealing.Secret)
	s.busy = true
	env.Work(probeQueue, func() { _, err = opened.Resume(location.Context, at) }, func() {
		if s.busy, s.nextAt = false, env.Now()+searchPeriod; err == nil {
			s.found = at.ID
		}
	})
}

// Found returns the ID of the last attachment whose new log this member has found, or 0.
func (m *Member) Found() uint64 { return m.search.found }

// NoteFound takes a follower's Found.
func (g *Gate) NoteFound(addr loop.Addr, id uint64) { g.foundBy[addr] = id }

// searching returns the followers that have not found the log, or nil if a majority of the members has.
func (g *Gate) searching() (followers []loop.Addr) {
	members := g.log.Members()
	for _, addr := range members {
		if addr != g.cfg.Self && g.foundBy[addr] != g.member.ID {
			followers = append(followers, addr)
		}
	}
	if 2*len(followers) < len(members) {
		return nil
	}
	return followers
}

func (g *Gate) chooseID() uint64 {
	g.chosen = g.log.Random() | 1
	return g.chosen
}

// advanceFounding confirms the log. If that is not in the store, and may have been started elsewhere, it begins again under a new ID.
func (g *Gate) advanceFounding() error {
	next, progress := g.proposed, g.progress()
	switch wrote := progress.Tail.Number != 0; {
	case errors.Is(progress.LogTrouble, archive.ErrNotStarted) && (wrote || next.ID != g.chosen):
		next.ID = g.chooseID()
		return g.propose(next)
	case wrote && g.searching() == nil:
		next.Unconfirmed = false
		return g.propose(next)
	case wrote && g.run.wroteAt == 0:
		g.run.wroteAt = g.log.Now()
	}
	return nil
}

// A turn is one leader's try at beginning the log of one attach.
type turn struct {
	attachedAfter index.Position
	leadingSince  time.Duration
}

// givesUpFounding reports whether this leader has failed to begin the log, and should let another try. No follower can prove
// its access without a log. So each member gives up once for an attach, and the lead comes to rest if the store fails them all.
func (g *Gate) givesUpFounding() bool {
	if !g.founding() || g.progress().Tail.Number != 0 || g.Lag() < 2*handOverAfter {
		return false
	}
	m, this := g.member, turn{g.member.After, g.log.Since}
	if m.gaveUp == nil || m.gaveUp.attachedAfter != this.attachedAfter {
		m.gaveUp = &this
	}
	return *m.gaveUp == this
}

// describeUnfound tells operators that the followers do not find what the leader has written, or returns "".
func (g *Gate) describeUnfound() string {
	if !g.founding() || g.run == nil || g.run.wroteAt == 0 || g.log.Now()-g.run.wroteAt < stuckAfter || g.searching() == nil {
		return ""
	}
	return fmt.Sprintf("the catalog members %s do not find the archive that their leader, %s, has begun: "+
		"check that all have the same --archive, and that each has mounted it or may read it%s", g.searching(), g.cfg.Self, orDetach)
}
