package session

import (
	"cmp"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Working reports whether s is up and can follow the log. One whose writes fail, or that is behind and
// gets no further, counts as a dead one does.
func (t *Table) Working(s *Session) bool {
	return t.Up(s) && s.failingSince == 0 && (s.stuckSince == 0 || s.HeardAt-s.stuckSince < SilentAfter)
}

// Outage returns how long a node has been silent, or unable to write.
func (t *Table) Outage(name string) time.Duration {
	if s := t.latest[name]; s != nil && s.failingSince != 0 {
		return t.log.Now() - s.failingSince
	}
	return t.Silence(name)
}

// noteProgress compares a report with the session's last.
func (t *Table) noteProgress(s *Session, next replication.Report) {
	since := func(began time.Duration, lasts bool) time.Duration {
		if !lasts {
			return 0
		}
		return cmp.Or(began, t.log.Now())
	}
	s.failingSince = since(s.failingSince, next.WritesFail)
	s.stuckSince = since(s.stuckSince, next.Durable == s.Durable && next.Durable.Position < t.log.Published && !next.Paced)
}
