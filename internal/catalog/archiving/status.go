package archiving

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archiver"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	orDetach = ". Changes wait until that is fixed, or until `hushdex archive detach`"
	// foreignAdvice is for a cluster that has never published, and cannot use what it finds.
	foreignAdvice = ". A new cluster needs an empty place. If the catalog was lost, stop the members, empty their folders, and run `hushdex catalog restore --archive`"
)

// failing reports whether the archiver's trouble has lasted longer than it does after an election.
func (g *Gate) failing() bool {
	return g.failingSince != 0 && g.log.Now()-g.failingSince >= publish.StallAfter
}

// hungAfter is more than a request to S3 may be silent. A folder gives no error, however long it hangs.
const hungAfter = 15 * time.Second

// hung reports whether the archiver has waited that long for one step with the log.
func (g *Gate) hung() bool { return g.run != nil && g.run.Waited() >= hungAfter }

// obstacle says why the log cannot be archived, or returns "".
func (g *Gate) obstacle() string {
	trouble := g.progress().LogTrouble
	switch {
	case g.Superseded():
		return g.DescribeSuperseded()
	case g.member.Attachment == Attachment{} && g.member.Located() && g.unlocated() != "" && g.log.Age() >= publish.StallAfter:
		return fmt.Sprintf("the archive is attached once catalog member %s runs with --archive too", g.unlocated())
	case !g.member.Attached():
	case !g.member.Located():
		return fmt.Sprintf("the catalog's leader, %s, was started without --archive%s", g.cfg.Self, orDetach)
	case errors.Is(trouble, archiver.ErrStillRunning) && g.failing():
		return fmt.Sprint("the archive cannot be written: ", trouble)
	case trouble != nil && g.failing() && g.log.Published == 0 && archive.IsDamage(trouble):
		return fmt.Sprintf("the archive cannot be written: %v%s", trouble, foreignAdvice)
	case trouble != nil && g.failing():
		return fmt.Sprintf("the archive cannot be written: %v%s", trouble, orDetach)
	case g.hung():
		return fmt.Sprintf("the archive has not answered the catalog's leader for %v%s", g.run.Waited().Round(time.Second), orDetach)
	}
	return g.describeUnfound()
}

// DescribeStall tells operators that changes wait for the archive, or returns "".
func (g *Gate) DescribeStall() string {
	if g.Lag() < publish.StallAfter {
		return ""
	}
	if obstacle := g.obstacle(); obstacle != "" {
		return obstacle
	}
	if p := g.progress(); p.Tail.Number != 0 && p.Table.Manifest == nil {
		return "the archive has no copy of the catalog's table yet" + orDetach
	}
	return fmt.Sprintf("the archive has not taken a change for %v%s", g.Lag().Round(time.Second), orDetach)
}

// LocalStatus returns what any member knows from its log.
func (m *Member) LocalStatus() control.ArchiveStatus {
	s := control.ArchiveStatus{State: control.NoArchive, URL: m.location.URL}
	if m.Attached() {
		s.State = control.ArchiveAttached
	} else if m.Detached {
		s.State = control.ArchiveDetached
	}
	return s
}

// Status describes the archive.
func (g *Gate) Status() control.ArchiveStatus {
	s, progress := g.member.LocalStatus(), g.progress()
	add := func(format string, args ...any) { s.Problems = append(s.Problems, fmt.Sprintf(format, args...)) }
	if obstacle := g.obstacle(); obstacle != "" {
		add("%s", obstacle)
	}
	if g.member.Paused {
		add(pausedProblem)
	}
	if s.Lag = g.Lag(); !g.member.Attached() {
		s.Unmarked = g.member.ID != 0 && !progress.Tail.Detached() && !errors.Is(progress.LogTrouble, archive.ErrFenced)
		return s
	}
	if s.Archived = max(min(g.archived(), g.log.Head), g.log.Published); progress.Table.Manifest != nil {
		s.TableCopied = progress.Table.Made()
	}
	if progress.TableTrouble != nil {
		add("the archive needs a new copy of the catalog's table: %v", progress.TableTrouble)
	} else if s.TableCopied.IsZero() && progress.Tail.Number != 0 && g.log.Age() >= publish.StallAfter {
		add("the archive is still being given a copy of the catalog's table, without which nothing can be restored from it")
	}
	if c := g.copier(); c != nil {
		c.describe(&s)
	}
	if progress.Past != nil {
		add("the archive cannot restore every earlier time: %v. Put that object back if you can. Otherwise this ends once --archive-history has passed it", progress.Past)
	}
	if progress.ExpiryTrouble != nil {
		add("the archive's copies cannot be checked, or an old one cannot be dropped: %v", progress.ExpiryTrouble)
	}
	for _, addr := range g.log.Members() {
		if heard, reported := g.access[addr]; reported && heard.Access == NoLocation && addr != g.cfg.Self {
			add("catalog member %s was started without --archive, so nothing is acknowledged while it leads: restart it with that flag", addr)
		}
	}
	return s
}

// stuckAfter is how long a copy of the index may get nowhere before operators are told.
const stuckAfter = 5 * time.Second

// obstacle says why a copy of the index is getting nowhere, or returns nil.
func (c *indexCopier) obstacle() error {
	switch d := c.draft; {
	case c.trouble != nil && c.log.Age() >= stuckAfter && (c.tail.Number != 0 || c.reviewedTable != ""):
		return c.trouble
	case d == nil || d.complete() || c.log.Now()-d.progressAt < stuckAfter:
		return nil
	case d.failure == nil && len(d.tasks) == 0:
		return errors.New("it waits for a group that has no complete node, or for a change to become visible")
	case d.failure == nil:
		return d.tasks[len(d.tasks)-1].stall(c.log.Now())
	default:
		return d.failure
	}
}

// percent returns how much of the slots the copy that is being made has.
func (c *indexCopier) percent() int {
	if c.draft == nil {
		return 0
	}
	return 100 * c.draft.slots.Len() / index.Slots
}

func (c *indexCopier) describe(s *control.ArchiveStatus) {
	if s.Copying, s.CopiedPercent = c.draft != nil, c.percent(); c.newest.Manifest != nil {
		s.IndexCopied = c.newest.Made()
	}
	if err := c.obstacle(); err != nil && len(s.Problems) == 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("the nodes' entries cannot be copied to the archive: %v", err))
	}
	if c.damage != nil {
		s.Problems = append(s.Problems, fmt.Sprintf("the archive cannot restore a group until the nodes' entries have been copied again: %v", c.damage))
	}
}
