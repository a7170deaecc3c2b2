package catalog

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestAMarkIsCheckedAfterAnyNumberOfLeaders(t *testing.T) {
	s := newStage(t)
	var marks []replication.Mark
	for range recentEpochs + 4 {
		s.within(5*time.Second, "the step is published", s.commit())
		marks = append(marks, s.nodes[0].report.Durable)
		old, _ := s.leader()
		s.replaceLeader()
		old.Start()
		s.w.Run(2 * time.Second)
	}
	s.w.Run(time.Minute) // the tables are flushed, so the members do not learn the epochs from the log again
	for _, p := range s.members {
		p.Crash(false)
		p.Start()
	}
	s.w.Run(3 * time.Second)
	_, l := s.leader()
	for _, m := range marks {
		if m.Epoch.Legacy() || l.state.contradicts(0, m) {
			t.Errorf("%+v is not known to be on the log", m)
		}
		for _, other := range []replication.Epoch{0, 1, m.Epoch + 2} {
			if !l.state.contradicts(0, replication.Mark{Position: m.Position, Epoch: other}) {
				t.Errorf("epoch %d passes for %+v", other, m)
			}
		}
	}
}

// The state is as a legacy release left it after 20 leaders, which wrote ten positions each. Then 30 more lead.
func TestOnlyWhatALegacyReleaseWroteIsExcusedAnEpoch(t *testing.T) {
	s := state{founding: someFounding, Head: 200}
	for i := range s.Epochs {
		s.Epochs[i] = replication.Mark{Position: index.Position(200 - 10*i), Epoch: replication.Epoch(201 - 10*i)}
	}
	s, err := decodeState(s.encode())
	if err != nil {
		t.Fatal(err)
	}
	for at := index.Position(210); at <= 500; at += 10 {
		s.advance(at, stepRecord{Epoch: replication.Epoch(at)})
	}
	for mark, want := range map[replication.Mark]bool{
		{Position: 20, Epoch: 21}: false, {Position: 20}: false, {Position: 20, Epoch: 22}: true,
		{Position: 55, Epoch: 61}: false, {Position: 55}: false, {Position: 55, Epoch: 51}: true,
		{Position: 200}: false, {Position: 201}: true, {Position: 201, Epoch: 201}: true, {Position: 201, Epoch: 210}: false,
	} {
		if got := s.contradicts(0, mark); got != want {
			t.Errorf("%+v: contradicted is %v", mark, got)
		}
	}
}
