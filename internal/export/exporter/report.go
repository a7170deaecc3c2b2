package exporter

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// A reporter tells the leader how far the export has come, so that it keeps the log and status shows the lag. It reports as a front does.
type reporter struct {
	exporter    *Exporter
	incarnation replication.Incarnation

	// mu is held for a whole exchange, since the leader ignores a report that a later one has overtaken.
	mu     sync.Mutex
	serial uint64

	clusterVersion atomic.Uint64
	deniedList     atomic.Pointer[[]index.ProviderNumber]
	readers        atomic.Pointer[readerList]
	accounts       *access.Accounts
}

func newReporter(e *Exporter) *reporter {
	r := &reporter{exporter: e, accounts: access.NewAccounts(), incarnation: replication.Incarnation(rand.Uint64())}
	r.deniedList.Store(new([]index.ProviderNumber))
	return r
}

// denied returns the providers that the operator has denied, as of the last reply.
func (r *reporter) denied() []index.ProviderNumber { return *r.deniedList.Load() }

// run keeps the exporter listed while a sync takes long.
func (r *reporter) run(ctx context.Context) error {
	for pause(ctx, replication.RenewPeriod) {
		_, _ = r.report(ctx) // A sync meets the same failure, and tells of it.
	}
	return nil
}

// report returns the leader's reply.
func (r *reporter) report(ctx context.Context) (replication.Notice, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.exchange(ctx)
}

// reportSince returns nil once the lists are from a report that was sent after some time. Callers that come together share one.
func (r *reporter) reportSince(ctx context.Context, since time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if list := r.readers.Load(); list != nil && list.askedAt.After(since) {
		return nil
	}
	notice, err := r.exchange(ctx)
	if err == nil && notice.LeaseDecision == replication.Contradicted {
		err = errOtherLog
	}
	return err
}

// exchange needs r.mu.
func (r *reporter) exchange(ctx context.Context) (replication.Notice, error) {
	r.serial++
	e, serial := r.exporter, r.serial
	m := replication.FrontReport{State: replication.FrontCatchingUp, Report: replication.Report{
		Node: e.cfg.Self, Incarnation: r.incarnation, Serial: serial, LeaseRequest: replication.RequestNotice, Trouble: e.troubles.Describe(),
		ReportExtension: replication.ReportExtension{Program: version.Program, WantsReaders: true},
	}}
	if r.clusterVersion.Load() >= version.Seventh {
		m.State, m.ExportLag = replication.FrontExporting, e.lag()
	}
	if s := e.current.Load(); s != nil {
		m.Cluster, m.Durable = s.Cluster, s.lastPlace().Mark
		if base := s.offered(); base != nil {
			m.DiskBytes = uint64(base.RecordBytes + base.EntryBytes)
		}
	}
	askedAt := time.Now()
	notice, err := askCatalog(ctx, e.link, m, func(n replication.Notice) bool { return n.Incarnation == r.incarnation && n.Serial == serial })
	if err == nil && notice.LeaseDecision != replication.Contradicted {
		r.clusterVersion.Store(max(r.clusterVersion.Load(), notice.ClusterVersion))
		r.deniedList.Store(&notice.Denied)
		if notice.Readers != nil {
			r.accounts.Follow(*notice.Readers, time.Now())
		}
		r.readers.Store(&readerList{notice.Readers, askedAt})
	}
	return notice, err
}

// awaitVersion returns nil once the catalog knows what an exporter is. An earlier one would not say who is denied.
func (r *reporter) awaitVersion(ctx context.Context) error {
	if _, err := r.report(ctx); err != nil {
		return err
	}
	if r.clusterVersion.Load() < version.Seventh {
		return errors.New("an exporter waits until the cluster's upgrade has finished")
	}
	_, err := r.report(ctx) // The first may have passed for a front's, which the leader lists for a while.
	return err
}
