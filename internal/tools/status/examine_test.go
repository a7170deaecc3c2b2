package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A playedMember counts the times that it is asked to try the archive.
type playedMember struct {
	control.ArchiveAccess
	trials int
}

func (m *playedMember) Probe(_ loop.Addr, done func(control.Probe, error)) {
	done(control.Probe{}, nil)
}

func (m *playedMember) Examine(_ loop.Addr, done func(control.Probe, error)) {
	m.trials++
	done(control.Probe{Access: m.ArchiveAccess}, nil)
}

func TestAWatchedMemberTriesTheArchiveOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var page Examiner
		var member playedMember
		look := func(e *Examiner, cluster control.Status) control.MemberStatus {
			cluster.Leader, cluster.Members = "leader", []control.MemberStatus{{Addr: "a", Up: true}}
			e.examineMembers(t.Context(), &member, &cluster)
			return cluster.Members[0]
		}
		for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); time.Sleep(minPeriod) {
			look(&page, control.Status{})
		}
		if member.trials != 10 {
			t.Errorf("%d trials in ten minutes", member.trials)
		}

		member.Failure = "denied"
		for range 2 {
			if m := look(&page, control.Status{}); m.Access.Failure != "denied" {
				t.Errorf("the failure is not shown: %+v", m)
			}
			member.Failure = ""
		}
		if m := look(&page, control.Status{Committed: 1}); m.Trouble == "" {
			t.Errorf("a lag between two trials is not shown: %+v", m)
		}
		if m := look(new(Examiner), control.Status{}); m.Access.Failure != "" {
			t.Errorf("a command gets an old result: %+v", m)
		}
	})
}
