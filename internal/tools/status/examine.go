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
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// A member has examineTime to reach the leader's position. It is asked again after each examinePause.
	examineTime, examinePause = 2 * time.Second, 50 * time.Millisecond
	// archiveTime is how long its trial of the archive may take, which is several requests in a row. A leader has as long before it hands over.
	archiveTime = 5 * time.Second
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
		examineMembers(ctx, catalog, &cluster)
	}
	return stop.Judge(cluster), nil
}

// examineMembers finds out what matters only once another member stops. Until then, nothing waits for one that lags or cannot use the archive.
func examineMembers(ctx context.Context, catalog *control.Client, cluster *control.Status) {
	var examining sync.WaitGroup
	for i := range cluster.Members {
		if m := &cluster.Members[i]; m.Up && cluster.Leader != "" {
			examining.Go(func() { examine(ctx, catalog, m, cluster.Committed) })
		}
	}
	examining.Wait()
}

// archiveTrouble says why an examined member cannot be relied on to write to the archive, or returns "".
func archiveTrouble(m control.MemberStatus) string {
	return cmp.Or(m.Access.Failure, unless(!m.Access.Pending, "it has had no answer from the archive yet"))
}

func examine(ctx context.Context, catalog *control.Client, m *control.MemberStatus, committed index.Position) {
	for began := time.Now(); ; time.Sleep(examinePause) {
		probe, err := wire.Promise(func(done func(control.Probe, error)) { catalog.Examine(m.Addr, done) })(ctx)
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
