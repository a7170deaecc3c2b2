package lease

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A term is the time for which a process may take part in peer leases. It cannot tell a catalog that is down from one that is
// going on without it, so the term ends, and the catalog waits that out. A leader renews it, as does a majority that has none.
type term struct {
	until time.Duration
	// voters are the catalog's members, as the leader that last renewed the term listed them. There are none while they change.
	voters []loop.Addr
	// leaderless are those that had no leader when they got the report that was sent at asked.
	leaderless []loop.Addr
	asked      time.Duration
	// replied is the serial of the newest report that a leader has answered, and change is from that reply.
	replied uint64
	change  replication.MembersChange
}

func (t *term) onNotice(m replication.Notice) {
	renews := m.Authoritative && !m.Unlisted
	if renews {
		t.until = max(t.until, m.Sent+replication.Term)
	}
	if len(m.Members) == 0 || m.Serial <= t.replied {
		return
	}
	switch t.replied, t.change = m.Serial, m.MembersChange; {
	case t.change != 0:
		t.voters = nil
	case renews:
		t.voters = m.Members
	}
}

// onLeaderless renews only a term that still runs, since the catalog forgets a process whose term is over.
// A member that names other voters does not count: a majority of a former list says nothing of the present one.
func (t *term) onLeaderless(member loop.Addr, m replication.Redirect, now time.Duration) {
	if !slices.Equal(slices.Sorted(slices.Values(m.Members)), slices.Sorted(slices.Values(t.voters))) {
		return
	}
	asked := m.Sent
	if asked > t.asked {
		t.asked, t.leaderless = asked, nil
	}
	if asked < t.asked || asked > now || now >= t.until || !slices.Contains(t.voters, member) || slices.Contains(t.leaderless, member) {
		return
	}
	t.leaderless = append(t.leaderless, member)
	if len(t.leaderless) > len(t.voters)/2 {
		t.until = max(t.until, asked+replication.Term)
	}
}
