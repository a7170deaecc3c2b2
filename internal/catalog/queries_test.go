package catalog

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A countingLedger answers each query with itself.
type countingLedger struct {
	control.Ledger
	queries int
}

func (l *countingLedger) Query(_ table.Reader, _, _ index.Position, query []byte) ([]byte, error) {
	l.queries++
	return query, nil
}

// holdUpQueries keeps the leader's query queues busy for about so long.
func (s *stage) holdUpQueries(d time.Duration) *countingLedger {
	p, l := s.leader()
	counted := &countingLedger{Ledger: l.cfg.Ledger}
	l.cfg.Ledger, p.Slowness = counted, 20*time.Millisecond
	for _, queue := range queryQueues {
		for range 2 * d / (p.Healthy + p.Slowness) {
			l.env.Work(queue, func() {}, nil)
		}
	}
	return counted
}

func TestAQueryThatIsSentAgainWhileItWaitsRunsOnce(t *testing.T) {
	s := newStage(t)
	p, _ := s.leader()
	client := s.startClient("operator", auth.Admin, s.members...)
	for name, ask := range map[string]func(func(control.Answer, error)){
		"Query":      func(done func(control.Answer, error)) { client.Query([]byte("q"), done) },
		"LocalQuery": func(done func(control.Answer, error)) { client.LocalQuery(p.Addr, []byte("q"), done) },
	} {
		counted := s.holdUpQueries(5 * time.Second)
		answer, err := outcomeOf(s, ask)
		if s.w.Run(time.Second); err != nil || string(answer.Reply) != "q" || counted.queries != 1 {
			t.Errorf("%s ran %d times, and gave %q and %v", name, counted.queries, answer.Reply, err)
		}
	}
}

func TestAQueryWhoseCallerHasGivenUpDoesNotRun(t *testing.T) {
	s := newStage(t)
	client := s.startClient("operator", auth.Admin, s.members...)
	ask := func(done func(control.Answer, error)) { client.Query([]byte("q"), done) }
	counted := s.holdUpQueries(control.CallTimeout + 3*time.Second)
	if _, err := outcomeOf(s, ask); err == nil {
		t.Fatal("the query was not held up")
	}
	_, err := outcomeOf(s, ask)
	if s.w.Run(2 * time.Second); err != nil || counted.queries != 1 {
		t.Errorf("%d queries ran for the one caller that still waited, which got %v", counted.queries, err)
	}
}
