package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// electionTimeout is how long to wait for a leader when no member says that it leads.
const electionTimeout = 4 * time.Second

// RollCall returns the state of every process. Without a leader it gives what the other members know, and leaves Leader empty.
// It fails if no member answers. The ledger's queries go to the same source.
func RollCall(ctx context.Context, catalog *control.Client) (control.Status, wire.Catalog, error) {
	known, err := wire.Promise(catalog.Members)(ctx)
	if err != nil {
		return control.Status{}, nil, err
	}
	members := probes{}
	members.ask(ctx, catalog, known)
	asking := ctx
	if !members.anyLeads() {
		var cancel context.CancelFunc
		asking, cancel = context.WithTimeout(ctx, electionTimeout)
		defer cancel()
	}
	cluster, err := wire.Promise(catalog.RollCall)(asking)
	queries := wire.Blocking(catalog)
	if err != nil {
		newest := members.newest()
		if newest == "" || ctx.Err() != nil {
			return control.Status{}, nil, cmp.Or(ctx.Err(), withoutDeadline(err))
		}
		cluster, queries = leaderless(members[newest].Status), wire.Blocking(memberQueries{catalog, newest})
	}
	members.describe(ctx, catalog, &cluster)
	return cluster, queries, nil
}

// Gather makes a Report of a RollCall.
func Gather(ctx context.Context, catalog *control.Client, nodes *Nodes, examiner *Examiner) (Report, error) {
	cluster, queries, err := RollCall(ctx, catalog)
	if err != nil {
		return Report{}, err
	}
	examiner.examineMembers(ctx, catalog, &cluster)
	silent := nodes.describe(ctx, cluster.Nodes)

	providers, err := admin.Summaries(ctx, wire.Client{Catalog: queries})
	report := newReport(cluster, providers)
	stalling, harmless := disagreements(cluster)
	report.Problems, report.Notices = append(report.Problems, stalling...), append(report.Notices, harmless...)
	chains, chainsErr := wire.Client{Catalog: queries}.LeftOut(ctx)
	report.Problems = append(report.Problems, leftOut(chains)...)
	if err = cmp.Or(err, chainsErr); err != nil {
		report.Problems = append(report.Problems, "the providers cannot be listed: "+err.Error())
	}
	if silent > 0 {
		report.Notices = append(report.Notices, fmt.Sprintf("%d of the nodes did not answer at their mesh address, so a provider that crowds their buckets is not named", silent))
	}
	if pin, err := Pin(ctx, cluster); err != nil {
		report.NoPin = err.Error()
	} else {
		report.Name, report.Pin, report.NamedPin = pin.Name, pin.Plain().String(), pin.String()
	}
	report.Notices = append(report.Notices, outgrownCap(report.Pin)...)
	report.PinWarning = unsizedPin(report.Pin, cluster)
	return report, nil
}

func withoutDeadline(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return control.ErrUnavailable
	}
	return err
}

// probes holds each member's answer, or nil if it gave none.
type probes map[loop.Addr]*control.Probe

// ask probes the members that were not asked yet, all at once.
func (p probes) ask(ctx context.Context, catalog *control.Client, members []loop.Addr) {
	members = slices.DeleteFunc(slices.Clone(members), func(addr loop.Addr) bool { _, asked := p[addr]; return asked })
	dial.AwaitAny(ctx, dial.Default, members)
	answers := make([]*control.Probe, len(members))
	var asking sync.WaitGroup
	for i, addr := range members {
		asking.Go(func() {
			if probe, err := wire.Promise(func(done func(control.Probe, error)) { catalog.Probe(addr, done) })(ctx); err == nil {
				answers[i] = &probe
			}
		})
	}
	asking.Wait()
	for i, addr := range members {
		p[addr] = answers[i]
	}
}

func (p probes) anyLeads() bool {
	for _, probe := range p {
		if probe != nil && probe.Leads {
			return true
		}
	}
	return false
}

// newest returns the member that has come furthest in the log, or "" if none answered.
func (p probes) newest() (newest loop.Addr) {
	for addr, probe := range p {
		if probe != nil && (newest == "" || probe.Committed > p[newest].Committed) {
			newest = addr
		}
	}
	return newest
}

// describe adds what each member says of itself. A leader takes seconds to notice a
// member's death, and does not know whether one that has restarted can vote yet.
func (p probes) describe(ctx context.Context, catalog *control.Client, cluster *control.Status) {
	var addrs []loop.Addr
	for _, m := range cluster.Members {
		addrs = append(addrs, m.Addr)
		if probe := p[m.Addr]; probe != nil && probe.Trouble != "" && cluster.Leader != "" {
			delete(p, m.Addr) // it may have answered before the election
		}
	}
	p.ask(ctx, catalog, addrs)
	for i := range cluster.Members {
		m := &cluster.Members[i]
		probe := p[m.Addr]
		if probe != nil {
			m.Name, m.Zone, m.URL, m.Trouble = probe.Member, probe.Zone, probe.URL, probe.Trouble
			m.Credentials, cluster.Credentials = probe.Credentials, withHolders(cluster.Credentials, probe.Credentials)
			if m.Settings = probe.Followed; !maps.Equal(probe.Settings, cluster.Settings) {
				cluster.SettingsAwaited = append(cluster.SettingsAwaited, string(m.Addr))
			}
		}
		if probe != nil && !m.Up && cluster.Leader != "" {
			m.Trouble = cmp.Or(m.Trouble, "the leader does not hear from it: check the network between them")
		}
		m.Up = probe != nil
	}
}

// leaderless lists the nodes of a member's shard map. Only a leader knows how they are.
func leaderless(cluster control.Status) control.Status {
	if cluster.Map != nil {
		for _, g := range cluster.Map.Groups {
			for _, node := range g.Nodes {
				cluster.Nodes = append(cluster.Nodes, control.NodeStatus{Node: node, Group: g.ID})
			}
		}
	}
	return cluster
}

// memberQueries puts the ledger's queries to one member.
type memberQueries struct {
	*control.Client
	member loop.Addr
}

func (m memberQueries) Query(query []byte, done func(control.Answer, error)) {
	m.LocalQuery(m.member, query, done)
}
