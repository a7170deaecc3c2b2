package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAClosedIndexKnowsEachWorkersPublishersOrThatItLacksThem(t *testing.T) {
	s := newStage(t)
	operator, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	join := func(client *stagedClient, j control.Joining) control.Roster {
		roster, err := outcomeOf(s, func(done func(control.Roster, error)) { client.Join(j, done) })
		if err != nil {
			t.Fatal(err)
		}
		return roster
	}
	want := func(when string, publishers, unknown []string) {
		t.Helper()
		s.w.Run(workers.Timeout + time.Second)
		if r := join(operator, control.Joining{}); !slices.Equal(r.Ingested, publishers) || !slices.Equal(r.IngestedUnknown, unknown) {
			t.Errorf("%s, the publishers are %q, and the lists of %q are missing", when, r.Ingested, r.IngestedUnknown)
		}
	}
	self, late, absent := control.Worker{Name: "w"}, []string{"late"}, []string{"w"}
	origin := join(worker, control.Joining{Worker: self}).Origin
	s.w.Run(soon)
	s.reindex(s.mustBackUp(operator), nil)
	want("before the worker has started", nil, absent)

	cluster := join(worker, control.Joining{Worker: self}).Cluster
	join(worker, control.Joining{Worker: self, IngestedFor: origin + 1, Recalled: cluster})
	want("after a list for another index", nil, absent)

	join(worker, control.Joining{Worker: self, Ingested: late, IngestedFor: origin, Recalled: cluster})
	want("while the worker is paused", late, nil)

	join(worker, control.Joining{Worker: self, Stopping: true})
	want("once it has stopped", late, nil)

	s.replaceLeader()
	want("after an election", nil, absent)
}
