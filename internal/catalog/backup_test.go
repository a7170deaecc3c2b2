package catalog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/catalog/upkeep"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A stagedClient is a worker or an operator on a stage.
type stagedClient struct {
	*control.Client
	process *world.Process
}

func (stagedClient) Close() error { return nil }

func (s *stage) startClient(addr loop.Addr, role auth.Role, members ...*world.Process) *stagedClient {
	var addrs []loop.Addr
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	c := new(stagedClient)
	c.process = s.w.Add(addr, role, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		c.Client = control.NewClient(env, addrs)
		return c, nil
	})
	c.process.Start()
	return c
}

func outcomeOf[T any](s *stage, call func(done func(T, error))) (result T, err error) {
	s.Helper()
	ended := false
	call(func(r T, e error) { result, err, ended = r, e, true })
	s.within(10*time.Second, "the call has ended", func() bool { return ended })
	return result, err
}

func (s *stage) backUp(c *stagedClient) ([]byte, error) {
	var file bytes.Buffer
	pages := c.Pages()
	err := raftlog.WriteBackup(&file, func(first []byte) (pairs, next []byte, err error) {
		page, err := outcomeOf(s, func(done func(control.Page, error)) { pages.Read(first, done) })
		return page.Pairs, page.Next, err
	})
	return file.Bytes(), err
}

func (s *stage) mustBackUp(c *stagedClient) []byte {
	s.Helper()
	backup, err := s.backUp(c)
	if err != nil {
		s.Fatal(err)
	}
	return backup
}

func (s *stage) rowsOf(backup []byte) table.Rows {
	s.Helper()
	rows, err := raftlog.ReadExcerpt(bytes.NewReader(backup), [][]byte{{table.CatalogSpace}})
	if err != nil {
		s.Fatal(err)
	}
	return rows
}

func (s *stage) headOf(backup []byte) index.Position {
	s.Helper()
	v, err := lineage.Read(s.rowsOf(backup))
	if err != nil {
		s.Fatal(err)
	}
	return v.Head
}

// restore empties the members' disks, and starts them with a backup on the first.
func (s *stage) restore(backup []byte, edit func(table.Writer) error) error {
	var err error
	restorer := s.w.Add(loop.Addr("restorer at "+s.w.Now().String()), auth.Admin, func(_ loop.Env, fs vfs.FS, _ *slog.Logger) (world.Program, error) {
		err = raftlog.Restore(fs, "catalog", bytes.NewReader(backup), edit)
		return nil, context.Canceled
	})
	restorer.Start()
	for i, m := range s.members {
		m.Crash(true)
		m.Disk.Restore(world.Image{})
		if i == 0 {
			m.Disk.Restore(restorer.Disk.Image())
		}
		m.Start()
	}
	return err
}

func (s *stage) reindex(backup []byte, keep table.Reader) {
	s.Helper()
	if err := s.restore(backup, func(t table.Writer) error { return errors.Join(Refound(t, keep), ledger.ForgetIngested(t)) }); err != nil {
		s.Fatal(err)
	}
	s.emptyNodes()
}

func (s *stage) emptyNodes() {
	for _, n := range s.nodes {
		n.Crash(true)
	}
	for _, name := range []string{"a", "b", "c"} {
		s.startNode(name)
	}
	s.w.Run(4 * time.Second)
}

func (s *stage) order(c *stagedClient, order operator.Command) error {
	s.Helper()
	if _, err := outcomeOf(s, c.Status); err != nil { // A command is not sent again, so this finds the leader.
		return err
	}
	_, err := outcomeOf(s, func(done func(string, error)) { c.Administer(order, done) })
	return err
}

func TestBackupAfterARestartHasAllThatWasCommitted(t *testing.T) {
	s := newStage(t)
	admin := s.startClient("operator", auth.Admin, s.members...)
	s.commit()
	s.w.Run(soon)
	_, l := s.leader()
	head := l.state.Head
	for _, m := range s.members {
		m.Crash(true)
		m.Start()
		// The log is long, so applying it again outlasts the election.
		c := m.Program().(*Catalog)
		for range 6 * time.Second / m.Healthy {
			c.env.Work("consensus-apply", func() {}, nil)
		}
	}
	if got := s.headOf(s.mustBackUp(admin)); got < head {
		t.Fatalf("the backup ends at %d, before %d", got, head)
	}
}

func TestDeposedLeaderGivesNoBackup(t *testing.T) {
	s := newStage(t)
	old, _ := s.leader()
	admin := s.startClient("operator", auth.Admin, old)
	s.mustBackUp(admin)
	others := slices.DeleteFunc(slices.Clone(s.members), func(p *world.Process) bool { return p == old })
	s.w.Split([]*world.Process{old, admin.process}, others)
	if _, err := s.backUp(admin); err == nil {
		t.Fatal("a leader that no majority confirms gave a backup")
	}
}

// A generousLedger accepts the runs of every step, and always has upkeep to do if chores is set.
type generousLedger struct {
	control.Ledger
	chores bool
}

func (generousLedger) Apply(_ table.Writer, _ control.Sealing, _ index.Position, _ auth.Role, step control.Step) control.Outcome {
	return control.Outcome{Generations: slices.Repeat([]index.Generation{7}, len(step.Runs))}
}

func (g generousLedger) Upkeep(table.Reader, index.Position, bool) ([]byte, bool) {
	if g.chores {
		return []byte("sweep"), false
	}
	return nil, false
}

func (s *stage) useLedger(g generousLedger) {
	for _, m := range s.members {
		c := m.Program().(*Catalog)
		g.Ledger = c.cfg.Ledger
		c.cfg.Ledger = g
	}
}

func (s *stage) commitEntries(data string) index.Position {
	_, l := s.leader()
	at, _ := l.propose(logstate.EncodeStep(l.log.Epoch, auth.Ingest, control.Step{Runs: []index.Run{entriesOf(data)}}.Append(nil)))
	s.w.Run(2 * soon)
	return at
}

func entriesOf(data string) index.Run {
	const width = 64
	return index.Run{ValueSize: width - index.KeySize, Data: []byte(data + strings.Repeat(".", width-len(data)))}
}

func TestRestoredCatalogFeedsWhatTheNodesLack(t *testing.T) {
	s := newStage(t)
	s.useLedger(generousLedger{})
	published := s.commitEntries("published")
	for _, n := range s.nodes {
		n.stuck = true
	}
	pending := s.commitEntries("pending")
	if err := s.restore(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)), Resume); err != nil {
		t.Fatal(err)
	}
	_, l := s.leader()
	s.w.Run(soon)
	fetch := func(after index.Position) replication.Message {
		n := s.nodes[0]
		n.env.Send(l.cfg.Self, loop.Control, replication.Encode(replication.Fetch{After: l.state.Mark(after), Until: pending, Slots: index.Spans{index.Everything}}))
		s.w.Run(soon)
		return n.fed
	}
	fed, _ := fetch(published).(replication.Feed)
	if changes := fed.Changes; len(changes) != 1 || len(changes[0].Runs) != 1 || changes[0].Runs[0].Generation != 7 || !bytes.Equal(changes[0].Runs[0].Data, entriesOf("pending").Data) {
		t.Errorf("a node that has all that was published gets %+v", changes)
	}
	// The start of the log would only lead it to entries that are gone, again and again.
	if _, trimmed := fetch(0).(replication.Trimmed); !trimmed || l.state.Oldest != published {
		t.Errorf("an empty node gets %+v, and the log is said to start at %d", s.nodes[0].fed, l.state.Oldest)
	}
}

func TestEarlierBackupWithoutItsPendingEntriesTakesAReindex(t *testing.T) {
	s := newStage(t)
	err := s.restore(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)), func(t table.Writer) error {
		state, err := logstate.Read(t)
		state.Head++
		t.Set(logstate.StateKey, state.Encode())
		t.Set(logstate.OutcomeKey(state.Head), logstate.Outcome{Generations: []index.Generation{7}}.Encode())
		return errors.Join(err, Resume(t))
	})
	if err == nil || !strings.Contains(err.Error(), "takes --reindex") {
		t.Fatal(err)
	}
}

func (s *stage) join(worker *stagedClient, memo control.Memo) control.Memo {
	s.Helper()
	roster, err := outcomeOf(s, func(done func(control.Roster, error)) {
		worker.Join(control.Joining{Worker: control.Worker{Name: "worker"}, Memo: memo}, done)
	})
	if err != nil {
		s.Fatal(err)
	}
	return roster.Memo
}

func TestNothingMovesPastABackupUntilAWorkerRuns(t *testing.T) {
	s := newStage(t)
	s.useLedger(generousLedger{chores: true})
	worker := s.startClient("worker", auth.Ingest, s.members...)
	s.join(worker, control.Memo{})
	head := s.headOf(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)))
	_, l := s.leader()
	moved := func() bool { return l.state.Head > head }
	s.notWithin(3*upkeep.Gap, "the log has moved past the backup", moved)
	s.join(worker, control.Memo{})
	s.within(upkeep.Gap, "upkeep goes on", moved)
}

func TestReindexKeepsTheFormat(t *testing.T) {
	s := newStage(t)
	err := s.restore(s.mustBackUp(s.startClient("operator", auth.Admin, s.members...)), func(t table.Writer) error {
		state, err := logstate.Read(t)
		state.Sealing.Format = index.IPNI // The members' flags say compact.
		t.Set(logstate.StateKey, state.Encode())
		return errors.Join(err, Refound(t, nil))
	})
	if _, l := s.leader(); err != nil || l.state.Sealing.Format != index.IPNI {
		t.Fatal(l.state.Sealing.Format, err)
	}
}

func TestIndexThatWasNeverRestoredCannotBeOpened(t *testing.T) {
	s := newStage(t)
	if err := s.order(s.startClient("operator", auth.Admin, s.members...), operator.Command{Verb: operator.OpenIndex}); !errors.Is(err, control.ErrRefused) {
		t.Fatal(err)
	}
}

func TestRestoreThatUndoesAnOrderStaysClosed(t *testing.T) {
	s := newStage(t)
	admin, worker := s.startClient("operator", auth.Admin, s.members...), s.startClient("worker", auth.Ingest, s.members...)
	give := func(machine string) (saved []byte) {
		s.commit()
		s.w.Run(soon)
		if err := s.order(admin, operator.Command{Verb: operator.NoteChange, Note: machine}); err != nil {
			t.Fatal(err)
		}
		return s.mustBackUp(admin)
	}
	first, second := give("on the first machine"), give("on the second machine")
	memo := s.join(worker, control.Memo{})

	// The worker first meets an index that members with empty disks have founded by mistake.
	_ = s.restore(nil, nil) // It fails, and leaves the disks empty.
	s.emptyNodes()
	give("to the empty index")
	memo = s.join(worker, memo)

	for _, c := range []struct {
		name          string
		keep          table.Reader
		accept, opens bool
	}{
		{name: "the older orders", keep: s.rowsOf(first)},
		{name: "the older orders and the operator's word", keep: s.rowsOf(first), accept: true, opens: true},
		{name: "the newest orders", keep: s.rowsOf(second), opens: true},
		{name: "no orders, by the operator's word", opens: true},
	} {
		s.reindex(first, c.keep)
		held := s.join(worker, memo)
		give("while closed") // which must not hide the one that was undone
		s.join(worker, held)
		err := s.order(admin, operator.Command{Verb: operator.OpenIndex, Accept: c.accept})
		if c.opens != (err == nil) || err != nil && !strings.Contains(err.Error(), "second machine") {
			t.Errorf("with %s, opening gave %v", c.name, err)
		}
	}
}

func TestRestoreSucceedsOnlyWhatItKept(t *testing.T) {
	s := newStage(t)
	admin := s.startClient("operator", auth.Admin, s.members...)
	save := func() (table.Rows, []byte, lineage.Lineage) {
		s.commit()
		s.w.Run(soon)
		backup := s.mustBackUp(admin)
		rows := s.rowsOf(backup)
		err := lineage.DropSecret(rows)
		v, readErr := lineage.Read(rows)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		return rows, backup, v
	}
	keep, backup, night := save()
	_, _, production := save()
	for drill := range 2 {
		s.reindex(backup, keep)
		var restored lineage.Lineage
		keep, _, restored = save()
		if restored.Succeeds(night) != nil || restored.Succeeds(production) == nil {
			t.Errorf("restore %d against what it kept: %v; against a later state: %v", drill+1, restored.Succeeds(night), restored.Succeeds(production))
		}
	}
}
