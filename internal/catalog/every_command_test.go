package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A tabledCommand is an operator.Command of the leader's or a wire.Command, and the commands that it needs first.
type tabledCommand struct {
	order  any
	first  []any
	spares bool
	// subject gives the stage what the command is about, such as a chain or an archive. Without that, it must be refused.
	subject func(*stage)
	// leaves is a part of describeEffects that only the command makes true.
	leaves string
}

const somePeer, otherPeer = "\x00\x01p", "\x00\x01q"

var (
	allowPeer    = &operator.Command{Verb: operator.SetStanding, Peer: somePeer, Standing: operator.Allowed}
	allowOther   = &operator.Command{Verb: operator.AllowPublisher, Peer: somePeer, Publisher: otherPeer}
	addGroup     = operator.Command{Verb: operator.AddGroups, Count: 1}
	addReader    = operator.Command{Verb: operator.AddReader, Name: "r", TokenHash: [32]byte{1}, Floor: new(uint32(5))}
	beginImport  = operator.Command{Verb: operator.NoteImport, Import: operator.Import{Source: "other"}}
	someTakedown = &wire.Takedown{Deny: true, Content: []wire.Content{{Name: "content"}}}
)

var everyCommand = map[string]tabledCommand{
	"content deny":              {order: someTakedown},
	"content allow":             {order: &wire.Takedown{Content: someTakedown.Content}, first: []any{someTakedown}},
	"provider allow":            {order: allowPeer},
	"provider deny":             {order: &operator.Command{Verb: operator.SetStanding, Peer: somePeer, Standing: operator.Denied}},
	"provider unlist":           {order: &operator.Command{Verb: operator.SetStanding, Peer: somePeer}, first: []any{allowPeer}},
	"provider allow-publisher":  {order: allowOther},
	"provider revoke-publisher": {order: &operator.Command{Verb: operator.RevokePublisher, Peer: somePeer, Publisher: otherPeer}, first: []any{allowOther}},
	"provider quota":            {order: &operator.Command{Verb: operator.AmendQuota, Quota: operator.Quota{Hashes: 5}}},
	"provider quota --reset":    {order: &operator.Command{Verb: operator.SetQuota}},
	"provider skip-missing":     {order: &operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped}},
	"provider skip":             {order: &operator.Command{Verb: operator.Skip, Peer: somePeer, Ad: secondAd}, subject: (*stage).blockChain, leaves: "cursor " + secondAd.String()},
	"provider accept":           {order: &operator.Command{Verb: operator.Accept, Peer: somePeer, Ad: secondAd}, subject: (*stage).blockChain, leaves: "accepted " + secondAd.String()},
	"provider accept-rollback":  {order: &operator.Command{Verb: operator.AcceptRollback, Peer: somePeer}, subject: (*stage).holdProvider, leaves: "held false"},
	"provider reset":            {order: &operator.Command{Verb: operator.Reset, Peer: somePeer}, subject: (*stage).storeProvider, leaves: "1 resends"},
	"provider import":           {order: beginImport},
	"catalog small-contexts":    {order: &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: 4}}},
	"settings set":              {order: &operator.Command{Verb: operator.Configure, Name: "open", Value: "true"}},
	"catalog open":              {order: operator.Command{Verb: operator.OpenIndex, Accept: true}, first: []any{beginImport}},
	"catalog remove":            {order: operator.Command{Verb: operator.RemoveMember, Old: "m4"}, first: []any{operator.Command{Verb: operator.AddMember, New: "m4"}}},
	"catalog add":               {order: operator.Command{Verb: operator.AddMember, New: "m4"}},
	"catalog ended":             {order: operator.Command{Verb: operator.Ended, Names: []string{"a"}}},
	"catalog ended --all":       {order: operator.Command{Verb: operator.AllEnded}},
	"catalog replace":           {order: operator.Command{Verb: operator.ReplaceMember, Old: "gone", New: "m4"}},
	"catalog trust":             {order: operator.Command{Verb: operator.Trust}},
	"catalog raise-version":     {order: operator.Command{Verb: operator.RaiseVersion}},
	"group add":                 {order: operator.Command{Verb: operator.AddGroups, Count: 1, ShareZones: true}, spares: true},
	"group replace":             {order: operator.Command{Verb: operator.ReplaceNode, Name: "a"}, spares: true},
	"group drain":               {order: operator.Command{Verb: operator.DrainGroup, Group: 1}},
	"group drain of several":    {order: operator.Command{Verb: operator.DrainGroups, Groups: []index.GroupID{1, 2}}},
	"group cancel":              {order: operator.Command{Verb: operator.CancelMoves}, first: []any{addGroup}, spares: true},
	"group balance":             {order: operator.Command{Verb: operator.Balance}},
	"group mend":                {order: operator.Command{Verb: operator.MendZones}},
	"key rotate":                {order: operator.Command{Verb: operator.RotateKey}},
	"key retire":                {order: operator.Command{Verb: operator.RetireKeys}, first: []any{operator.Command{Verb: operator.RotateKey}}},
	"key size":                  {order: operator.Command{Verb: operator.SizePin, PinBits: 9}},
	"reader add":                {order: addReader, leaves: "floor 5"},
	"reader set":                {order: operator.Command{Verb: operator.SetReader, Name: "r", Floor: new(uint32(7))}, first: []any{addReader}, leaves: "floor 7"},
	"reader revoke":             {order: operator.Command{Verb: operator.RevokeReader, Name: "r"}, first: []any{addReader}, leaves: "floor 0"},
	"reader keyless allow":      {order: operator.Command{Verb: operator.AllowKeyless, Cap: new(uint32(9))}, leaves: "keyless cap 9"},
	"reader keyless refuse":     {order: operator.Command{Verb: operator.RefuseKeyless}, leaves: "keys only true"},
	"ingest resume":             {order: operator.Command{Verb: operator.ResumeIngestion}},
	"ingest forget":             {order: operator.Command{Verb: operator.ForgetWorker, Name: "w"}, subject: (*stage).loseWorker, leaves: "0 workers down"},
	"front forget":              {order: operator.Command{Verb: operator.ForgetFront, Name: "f"}, subject: (*stage).loseFront, leaves: "0 fronts down"},
	"export forget":             {order: operator.Command{Verb: operator.ForgetExporter, Name: "x"}, subject: (*stage).loseExporter, leaves: "0 others down"},
	"node forget":               {order: operator.Command{Verb: operator.ForgetSpare, Name: "s"}, subject: (*stage).loseSpare, leaves: "0 others down"},
	"archive attach":            {order: operator.Command{Verb: operator.AttachArchive}, subject: (*stage).detachArchive, leaves: "archived true"},
	"archive detach":            {order: operator.Command{Verb: operator.DetachArchive}, subject: (*stage).attachArchive, leaves: "archived false"},
}

func TestTheTableHasEveryOrderOfTheCatalog(t *testing.T) {
	covered := []operator.Verb{operator.NoteChange, operator.VerifyArchive, operator.SnapshotArchive, operator.Preview} // which the history does not list
	for _, row := range everyCommand {
		if order, is := row.order.(operator.Command); is {
			covered = append(covered, order.Verb)
		}
	}
	for _, verb := range operator.Verbs() {
		if verb.IsLeaders() && !slices.Contains(covered, verb) {
			t.Errorf("everyOrder lacks verb %d (%s)", verb, verb.Words())
		}
	}
}

// A command stands for the operator's program. It hears nothing while it is deaf.
type command struct {
	stagedClient
	deaf    bool
	outcome *error
}

func (c *command) Receive(m loop.Message) {
	if !c.deaf {
		c.Client.Receive(m)
	}
}

func (s *stage) runCommand(name string, order any, hold func(c *command, send func())) *command {
	c := new(command)
	c.process = s.w.Add(loop.Addr(name), auth.Admin, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		c.Client = control.NewClient(delayingEnv{env, func(send func()) { hold(c, send) }}, []loop.Addr{"m1", "m2", "m3"})
		c.StampCommands(name)
		return c, nil
	})
	c.process.Start()
	switch order := order.(type) {
	case operator.Command:
		order.History = noteOf(name)
		c.Administer(order, func(_ string, err error) { c.outcome = &err })
	case wire.Command:
		c.Commit(control.Step{Source: "operator", Command: wire.EncodeLogged(wire.Logged{Command: order})}, func(r control.Receipt, err error) {
			if len(r.Reply) > 0 {
				err = control.ErrRefused
			}
			c.outcome = &err
		})
	}
	return c
}

func atOnce(_ *command, send func()) { send() }

func (s *stage) loseFirstReply() func(*command, func()) {
	sent := 0
	return func(c *command, send func()) {
		if sent++; sent == 1 {
			c.deaf = true
			s.w.After(control.CallTimeout+soon, func() { c.deaf = false })
		}
		send()
	}
}

func (s *stage) finish(c *command, refused bool) {
	s.Helper()
	if s.within(30*time.Second, "the command has ended", func() bool { return c.outcome != nil }); (*c.outcome != nil) != refused {
		s.Fatalf("the command ends with %v", *c.outcome)
	}
}

func (row tabledCommand) stage(t *testing.T) *stage {
	order, _ := row.order.(operator.Command)
	nodes := []string{"a", "b", "c"}
	switch order.Verb {
	case operator.DrainGroup:
		nodes = append(nodes, "d", "e", "f")
	case operator.DrainGroups:
		nodes = append(nodes, "d", "e", "f", "g", "h", "i")
	}
	s := newStageOf(t, nodes...)
	if row.spares {
		for _, name := range []string{"d", "e", "f", "g", "h", "i"} { // enough to carry a command out twice
			s.startNode(name)
		}
	}
	if order.Old+order.New != "" {
		s.members = append(s.members, s.w.Add("m4", auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
			return Open(env, Config{Self: "m4", Members: []loop.Addr{"m1", "m2", "m3", "m4"}, FS: fs, Dir: "catalog", Ledger: ledger.New(), Format: index.Compact, Nodes: 3, Log: log})
		}))
		s.members[3].Start()
		for _, n := range s.nodes {
			n.members = append(n.members, "m4")
		}
	}
	s.w.Run(soon)
	if row.subject != nil {
		row.subject(s)
	}
	for i, order := range row.first {
		s.finish(s.runCommand(fmt.Sprint("first", i), order, atOnce), false)
		s.w.Run(4 * time.Second)
	}
	return s
}

// describeEffects returns all that the command named "tested" may have left.
func (s *stage) describeEffects() string {
	s.w.Run(4 * time.Second)
	observer := wire.Client{Catalog: stagedQueries{s: s, c: s.startCommand("observer", nil)}}
	orders, err := observer.PastCommands(s.Context())
	chain, chainErr := observer.Publisher(s.Context(), somePeer, true)
	provider, providerErr := observer.Provider(s.Context(), somePeer)
	if err := errors.Join(err, chainErr, providerErr); err != nil {
		s.Fatal(err)
	}
	var history []string
	for _, o := range orders {
		if o.Text != "later" {
			history = append(history, o.Text)
		}
	}
	_, l := s.leader()
	m := l.state.Shards
	return fmt.Sprintf("history %q, %d groups, moving %v, node a in group %d, %d keys for %d bits, %d members, imports %q",
		history, len(m.Groups), l.status().Moving, m.GroupOf("a"), len(m.OHTTP.Accepted()), m.OHTTP.PlannedBits, len(l.members()), l.state.Imports) +
		fmt.Sprintf(", cursor %s, accepted %s, held %v, %d resends, %d workers down, %d fronts down, archived %v",
			chain.Cursor, chain.Accepted.Ad, provider.Held, provider.Resends, len(l.status().WorkersDown), len(l.status().FrontsDown), l.archiveState.Attached()) +
		fmt.Sprintf(", %d others down", len(l.status().ExportersDown)+len(l.status().SparesDown)) +
		fmt.Sprintf(", floor %d, keyless cap %d, keys only %v", l.status().Readers.Floors(), m.Readers.KeylessCap, m.Readers.KeysOnly)
}

func (s *stage) noted() bool {
	_, l := s.leader()
	return bytes.Contains(l.commands.ReviewMemo(control.Memo{}, l.answering).Commands, []byte("tested"))
}

// After any fault, the cluster is as if the command had gone through, with its history and its note, or else as if it had never been given.
func TestEveryOrderIsCarriedOutWholeAndOnceOrNotAtAll(t *testing.T) {
	for name, row := range everyCommand {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var nothing, whole string
			try := func(fault string, run func(*stage), want ...string) (got string) {
				t.Run(fault, func(t *testing.T) {
					s := row.stage(t)
					run(s)
					if got = s.describeEffects(); len(want) > 0 && (!slices.Contains(want, got) || got != nothing && !s.noted()) {
						t.Errorf("it leaves %s, and is noted: %v; want one of %q", got, s.noted(), want)
					}
				})
				return got
			}
			nothing = try("no order", func(*stage) {})
			whole = try("no fault", func(s *stage) { s.finish(s.runCommand("tested", row.order, atOnce), false) })
			if whole == nothing || row.leaves != "" && (strings.Contains(nothing, row.leaves) || !strings.Contains(whole, row.leaves)) {
				t.Fatalf("it makes %s of %s", whole, nothing)
			}
			try("lost reply", func(s *stage) { s.finish(s.runCommand("tested", row.order, s.loseFirstReply()), false) }, whole)
			try("late request", func(s *stage) {
				var late func()
				c := s.runCommand("tested", row.order, func(_ *command, send func()) { late = send })
				s.within(time.Second, "the order is sent", func() bool { return late != nil })
				c.deaf = true
				s.finish(s.runCommand("later", &wire.Note{Text: "later"}, atOnce), false)
				late()
			}, nothing)
			for entries := range index.Position(3) {
				try(fmt.Sprint("killed with its leader after entries: ", entries), func(s *stage) {
					process, l := s.leader()
					start, c := l.state.Committed, s.runCommand("tested", row.order, atOnce)
					s.within(30*time.Second, "the moment has come", func() bool { return c.outcome != nil || len(l.stamps.open) > 0 && l.state.Committed >= start+entries })
					c.process.Crash(true)
					process.Crash(true)
					process.Start()
					s.leader()
				}, nothing, whole)
			}
		})
	}
}

func TestAnOrderWithoutItsSubjectIsRefusedAndLeavesNothing(t *testing.T) {
	nothing := tabledCommand{}.stage(t).describeEffects()
	for name, row := range everyCommand {
		if row.subject == nil {
			continue
		}
		t.Run(name, func(t *testing.T) {
			s := tabledCommand{}.stage(t)
			s.finish(s.runCommand("tested", row.order, atOnce), true)
			s.finish(s.runCommand("tested again", row.order, s.loseFirstReply()), true)
			if got := s.describeEffects(); got != nothing {
				t.Errorf("it makes %s of %s", got, nothing)
			}
		})
	}
}
