package archiving

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archiver"
	"github.com/hushdex/hushdex/internal/index"
)

// The archive has every change that was ever visible, so it can show that the catalog's log is out of date.

const (
	fencedProblem = "a catalog that was restored from the archive has taken this one's place, so no node answers. Stop these members, and give " +
		"the other processes the restored catalog's addresses. Only if that one will never run, go on here with `hushdex archive detach`"
	aheadProblem = "%v, as after a rollback of its members, so no node answers: `hushdex catalog restore --archive` brings them back. " +
		"Only if a copy of the members' folders wrote them, stop it, and run `hushdex archive detach` and `attach`"
	// lookWait is how long a leader waits for a store that gives neither an answer nor an error.
	lookWait = 10 * time.Second
)

// found returns the newest record, with what the archiver has found out since.
func (g *Gate) found() Attachment {
	a, trouble := g.proposed, g.progress().LogTrouble
	if trouble == nil || a.Overruled || g.run.of != a {
		return a
	}
	ahead, _ := errors.AsType[archiver.AheadError](trouble)
	a.Fenced, a.Ahead = errors.Is(trouble, archive.ErrFenced), index.Position(ahead)
	return a
}

// Superseded reports whether the archive shows that this catalog is out of date.
func (g *Gate) Superseded() bool { return g.found().Superseded() }

// DescribeSuperseded tells operators how, or returns "".
func (g *Gate) DescribeSuperseded() string {
	switch a := g.found(); {
	case a.Fenced:
		return fencedProblem
	case a.Ahead != 0:
		return fmt.Sprintf(aheadProblem, archiver.AheadError(a.Ahead))
	}
	return ""
}

// Heard reports whether any archive has had its chance to show that. Lookups do not wait for a store that is away.
func (g *Gate) Heard() bool {
	progress := g.progress()
	return g.member.ID == 0 || !g.member.Located() || progress.Compared || progress.LogTrouble != nil || g.log.Age() >= lookWait
}

// Vouches reports whether the archive has shown that the log lacks no change that was ever visible. One that has just been attached cannot.
func (g *Gate) Vouches() bool {
	c := g.copier()
	return c != nil && (g.member.After < g.log.Published || c.newest.Manifest != nil) && g.progress().Compared && !g.Superseded()
}
