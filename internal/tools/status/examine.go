package status

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// A member has examineTime to reach the leader's position. It is asked again after each examinePause.
	examineTime, examinePause = 2 * time.Second, 50 * time.Millisecond
	// archiveTime is how long its trial of the archive may take, which is several requests in a row. A leader has as long before it hands over.
	archiveTime = 5 * time.Second
	// trialPeriod is the least time between two trials that one Examiner asks of a member, since a bucket charges for each request.
	trialPeriod = time.Minute
)

// Ask gives the verdict on a running cluster. The error says why its state is unknown.
func (stop Stop) Ask(ctx context.Context, catalog *control.Client) (Verdict, error) {
	cluster, _, err := RollCall(ctx, catalog)
	if err == nil && cluster.Leader == "" {
		err = errNoLeader
	}
	if err != nil {
		return Unknown(err), err
	}
	if slices.ContainsFunc(memberTeam(cluster).processes, stop.includes) {
		new(Examiner).examineMembers(ctx, catalog, &cluster)
	}
	return stop.Judge(cluster), nil
}

// An Examiner remembers the members' last trials of the archive. The zero value has each member make a new one.
type Examiner struct{ trials map[loop.Addr]*trial }

type trial struct {
	at     time.Time
	access control.ArchiveAccess
}

// A memberAsker is a control.Client.
type memberAsker interface {
	Probe(member loop.Addr, done func(control.Probe, error))
	Examine(member loop.Addr, done func(control.Probe, error))
}

// examineMembers finds out what matters only once another member stops. Until then, nothing waits for one that lags or cannot use the archive.
func (e *Examiner) examineMembers(ctx context.Context, catalog memberAsker, cluster *control.Status) {
	if e.trials == nil {
		e.trials = map[loop.Addr]*trial{}
	}
	var examining sync.WaitGroup
	for i := range cluster.Members {
		m := &cluster.Members[i]
		if !m.Up || cluster.Leader == "" {
			continue
		}
		last := cmp.Or(e.trials[m.Addr], new(trial))
		e.trials[m.Addr] = last
		examining.Go(func() {
			if time.Since(last.at) < trialPeriod {
				examine(ctx, catalog.Probe, m, cluster.Committed)
				m.Access = last.access
			} else if examine(ctx, catalog.Examine, m, cluster.Committed); m.Up {
				*last = trial{time.Now(), m.Access}
			}
		})
	}
	examining.Wait()
}

// archiveTrouble says why an examined member cannot be relied on to write to the archive, or returns "".
func archiveTrouble(m control.MemberStatus) string {
	return cmp.Or(m.Access.Failure, unless(!m.Access.Pending, "it has had no answer from the archive yet"))
}

func examine(ctx context.Context, ask func(loop.Addr, func(control.Probe, error)), m *control.MemberStatus, committed index.Position) {
	for began := time.Now(); ; time.Sleep(examinePause) {
		probe, err := wire.Promise(func(done func(control.Probe, error)) { ask(m.Addr, done) })(ctx)
		if err != nil {
			m.Up = false
			return
		}
		caughtUp, patience := probe.Committed >= committed, examineTime
		if caughtUp && probe.Access.Pending {
			patience = archiveTime
		}
		if caughtUp && probe.Access == (control.ArchiveAccess{}) || time.Since(began) > patience {
			behind := unless(caughtUp, fmt.Sprintf("it is over %v behind the leader", examineTime))
			m.Trouble, m.Access = cmp.Or(m.Trouble, probe.Trouble, behind), probe.Access
			return
		}
	}
}
