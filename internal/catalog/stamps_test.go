package catalog

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A delayingEnv holds up each request that carries a command.
type delayingEnv struct {
	loop.Env
	hold func(send func())
}

func (e delayingEnv) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	send := func() { e.Env.Send(to, lane, payload) }
	if f, _ := control.ParseFrame(payload); e.hold != nil && (f.Kind == control.Commit || f.Kind == control.Administer) {
		e.hold(send)
	} else {
		send()
	}
}

// startCommand starts a client as an operator's command does. Its commands are noted under its name.
func (s *stage) startCommand(name string, hold func(send func())) *stagedClient {
	c := new(stagedClient)
	c.process = s.w.Add(loop.Addr(name), auth.Admin, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		c.Client = control.NewClient(delayingEnv{env, hold}, []loop.Addr{"m1", "m2", "m3"})
		c.StampCommands(name)
		return c, nil
	})
	c.process.Start()
	return c
}

func noteOf(text string) []byte {
	return wire.EncodeLogged(wire.Logged{Command: &wire.Note{Text: text}})
}

// commandKinds has one command for each way into the log. The history lists it by its name.
var commandKinds = map[string]func(c *stagedClient, name string, done func(error)){
	"step": func(c *stagedClient, name string, done func(error)) {
		c.Commit(control.Step{Source: "operator", Command: noteOf(name)}, func(_ control.Receipt, err error) { done(err) })
	},
	"map":       administering(operator.Command{Verb: operator.SizePin}),
	"row":       administering(operator.Command{Verb: operator.ResumeIngestion}),
	"no record": administering(operator.Command{Verb: operator.Trust}),
}

func administering(order operator.Command) func(*stagedClient, string, func(error)) {
	return func(c *stagedClient, name string, done func(error)) {
		order := order
		order.History = noteOf(name)
		c.Administer(order, func(_ string, err error) { done(err) })
	}
}

type stagedQueries struct {
	wire.Catalog
	s *stage
	c *stagedClient
}

func (q stagedQueries) Query(_ context.Context, query []byte) (control.Answer, error) {
	return outcomeOf(q.s, func(done func(control.Answer, error)) { q.c.Query(query, done) })
}

func (s *stage) timesListed(c *stagedClient, name string) (n int) {
	orders, err := wire.Client{Catalog: stagedQueries{s: s, c: c}}.PastCommands(s.Context())
	if err != nil {
		s.Fatal(err)
	}
	for _, order := range orders {
		if order.Text == name {
			n++
		}
	}
	return n
}

func (s *stage) mustGive(c *stagedClient, kind, name string) {
	s.Helper()
	if _, err := outcomeOf(s, func(done func(bool, error)) { commandKinds[kind](c, name, func(err error) { done(true, err) }) }); err != nil {
		s.Fatal(err)
	}
}

func TestALateOrderNeverOvertakesALaterOne(t *testing.T) {
	s := newStage(t)
	live := s.startCommand("live", nil)
	for _, kind := range slices.Sorted(maps.Keys(commandKinds)) {
		for i, meanwhile := range []func(){func() { s.mustGive(live, "step", "later") }, func() { s.w.Run(control.CallTimeout) }} {
			var held []func()
			name := fmt.Sprint(kind, i)
			commandKinds[kind](s.startCommand(name, func(send func()) { held = append(held, send) }), name, func(error) {})
			s.within(time.Second, "the order is sent", func() bool { return len(held) > 0 })
			meanwhile()
			held[0]()
			if s.w.Run(time.Second); s.timesListed(live, name) != 0 {
				t.Errorf("the late order %q is carried out", name)
			}
		}
	}
}

func TestAnOrderIsCarriedOutOnceWhereverItsLeaderOrCommandDies(t *testing.T) {
	for kind, give := range commandKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			observer := s.startCommand("observer", nil)
			for i := range 8 {
				var outcome *error
				name, commandDies, entries := fmt.Sprint("command ", i), i%2 == 1, index.Position(i/2)
				s.w.Run(5 * time.Second)
				process, before := s.leader()
				start, version, c := before.state.Committed, before.state.MapVersion, s.startCommand(name, nil)
				give(c, name, func(err error) { outcome = &err })
				s.within(5*time.Second, "the moment has come", func() bool {
					return outcome != nil || len(before.stamps.open) > 0 && before.state.Committed >= start+entries
				})
				if process.Crash(true); commandDies {
					c.process.Crash(true)
				}
				process.Start()
				s.w.Run(10 * time.Second)
				_, l := s.leader()
				listed, noted := s.timesListed(observer, name), bytes.Contains(l.commands.ReviewMemo(control.Memo{}, l.answering).Commands, []byte(name))
				if listed > 1 || noted != (listed == 1) || kind == "map" && l.state.MapVersion != version+uint64(listed) {
					t.Fatalf("%s is listed %d times, has made %d maps, and is noted: %v", name, listed, l.state.MapVersion-version, noted)
				}
				if !commandDies && (outcome == nil || *outcome != nil || listed != 1) {
					t.Fatalf("%s is listed %d times, and has not succeeded", name, listed)
				}
			}
		})
	}
}

func TestADistantCommandGetsPastABusyOne(t *testing.T) {
	s := newStage(t)
	busy := s.startCommand("busy", nil)
	var again func(error)
	again = func(err error) {
		if err != nil {
			t.Error(err)
		}
		commandKinds["step"](busy, "busy", again)
	}
	again(nil)
	s.mustGive(s.startCommand("distant", func(send func()) { s.w.After(200*time.Millisecond, send) }), "step", "distant")
}
