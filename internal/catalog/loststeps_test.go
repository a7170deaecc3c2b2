package catalog

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A lateLedger asks for no upkeep while late is set, as before the rise, or behind a slow disk.
type lateLedger struct {
	control.Ledger
	late *bool
}

func (l lateLedger) Upkeep(t table.Reader, settled index.Position, mayConvert bool) ([]byte, bool) {
	if *l.late {
		return nil, false
	}
	return l.Ledger.Upkeep(t, settled, mayConvert)
}

func TestWorkersWaitUntilTheLogSaysThatARestoreHasLostSteps(t *testing.T) {
	s, late := newStage(t), true
	err := s.restore(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)), func(t table.Writer) error {
		ledger.NoteLostSteps(t)
		return Resume(t)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range s.members {
		m.Program().(*Catalog).cfg.Ledger = lateLedger{ledger.New(), &late}
	}
	// offer returns whether a step goes into the log at once.
	offer := func(role auth.Role) bool {
		s.w.Run(5 * time.Second)
		_, l := s.leader()
		if !l.rollback.Verified() {
			t.Fatal("the log is not verified")
		}
		before := len(l.steps.Unpublished())
		l.onStep(caller{role: role}, control.Step{Source: string(role)}.Append(nil))
		return len(l.steps.Unpublished()) > before
	}
	for _, leader := range []string{"first", "next"} {
		if leader == "next" {
			s.replaceLeader() // by one that has copied the restored table
		}
		if offer(auth.Ingest) || !offer(auth.Admin) {
			t.Fatalf("the %s leader takes a worker's step, or does not take an operator's", leader)
		}
		if _, l := s.leader(); !strings.Contains(l.stalled(), "restore") {
			t.Errorf("the status says %q", l.stalled())
		}
	}
	if late = false; !offer(auth.Ingest) {
		t.Fatal("workers still wait")
	}
}

func TestTheLedgerLearnsOfStepsThatAnEarlierReleasesRestoreHasLost(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		s := newStage(t)
		err := s.restore(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)), func(t table.Writer) error {
			lineage.Resume(t, accepted) // which is all that release ab2859b0 wrote of it
			return cmp.Or(Resume(t), archiving.Attachment{Attachment: archive.Attachment{ID: 1, Writer: 1}, Detached: true}.Apply(t))
		})
		s.w.Run(15 * time.Second)
		_, l := s.leader()
		var lost bool
		if err := cmp.Or(err, l.member.View(func(t table.Reader, _ uint64) { lost = rows.Open(t, nil).Globals().OrderLost })); err != nil || lost != accepted {
			t.Errorf("with --accept-rollback %v, the order is lost: %v; %v", accepted, lost, err)
		}
	}
}
