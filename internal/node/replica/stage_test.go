package replica

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A stage is one real replica, named a, on a simulated clock. The test speaks for the leader and for the peers b and c.
type stage struct {
	*testing.T
	w            *world.World
	node         *world.Process
	leader, b, c *speaker
	// log holds the change at each position, from 1. The leader feeds it to whoever asks.
	log []index.Change
	// store is the one that the node has opened last.
	store *hookedStore
}

// A hookedStore is a real one, which counts some calls and fails on demand.
type hookedStore struct {
	store.Store
	// While hung is set, a read is under way. While refusing is, nothing can be dropped or flushed.
	hung, refusing  bool
	merges, flushes int
	// While reclaiming is set, a merge that would free room fails for lack of it.
	reclaiming bool
}

func (s *hookedStore) Activity() store.Activity {
	if s.hung {
		return store.Activity{Waiting: 1}
	}
	return s.Store.Activity()
}

func (s *hookedStore) Maintain(idle bool) (bool, error) {
	s.merges++
	return s.Store.Maintain(idle)
}

func (s *hookedStore) Reclaim() (bool, error) {
	if s.reclaiming {
		return true, syscall.ENOSPC
	}
	return s.Store.Reclaim()
}

func (s *hookedStore) Apply(u store.Update) error {
	if s.refusing && len(u.Drop) > 0 {
		return syscall.ENOSPC
	}
	return s.Store.Apply(u)
}

func (s *hookedStore) Flush() error {
	if s.flushes++; s.refusing {
		return syscall.ENOSPC
	}
	return s.Store.Flush()
}

func (s *stage) openStore(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
	opened, err := filestore.Open(fs, dir, log)
	s.store = &hookedStore{Store: opened}
	return s.store, err
}

// A speaker sends what it is told to, and keeps what it is sent.
type speaker struct {
	s     *stage
	env   loop.Env
	heard []replication.Message
	// answered counts those of them that runAnswering has seen.
	answered int
}

const (
	cluster replication.ClusterID = 7
	// moment is long enough for a few messages and writes.
	moment = 30 * time.Millisecond
)

var (
	// stableKey is added at position 2, and changingKey at 3.
	stableKey, changingKey = index.Key{1}, index.Key{2}
	errWaiting             = errors.New("the lookup is still waiting")
)

func mapOf(version uint64, names ...string) *index.Map {
	m := &index.Map{Version: version, Format: index.Compact, Groups: []index.Group{{ID: 1}}, Shards: []index.Shard{{Span: index.Everything, Owner: 1}}}
	for _, name := range names {
		m.Groups[0].Nodes = append(m.Groups[0].Nodes, index.Node{Name: name, Mesh: name})
	}
	return m
}

// newStage returns once the node has a lease, position 2 in its store and position 3 in its write-ahead log.
func newStage(t *testing.T) *stage {
	s := &stage{T: t, w: world.New(1), log: []index.Change{
		{Position: 1, Map: mapOf(1, "a", "b", "c")},
		{
			Position: 2, Providers: []index.Provider{{Number: 1, Sealed: []byte("p")}},
			Contexts: []index.Context{{Generation: 1, Provider: 1, Sealed: []byte("c")}},
			Runs:     []index.Run{storetest.MakeRun(1, 16, []index.Key{stableKey})},
		},
		{Position: 3, Runs: []index.Run{storetest.MakeRun(1, 16, []index.Key{changingKey})}},
	}}
	t.Cleanup(s.w.Close)
	s.leader, s.b, s.c = s.addSpeaker("leader", auth.Catalog), s.addSpeaker("b", auth.Node), s.addSpeaker("c", auth.Node)
	s.node = s.w.Add("a", auth.Node, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		return Open(env, Config{Node: index.Node{Name: "a", Mesh: "a"}, Catalog: []loop.Addr{"leader"}, FS: fs, Dir: "node", OpenStore: s.openStore, Log: log})
	})
	s.node.Start()
	s.w.Run(moment)
	s.reply(s.report(), replication.Notice{Published: 2, Prepared: 2, Target: 3})
	s.w.Run(moment)
	s.grant(s.report(), 2)
	return s
}

func (s *stage) addSpeaker(addr loop.Addr, role auth.Role) *speaker {
	sp := &speaker{s: s}
	s.w.Add(addr, role, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		sp.env = env
		return sp, nil
	}).Start()
	return sp
}

func (sp *speaker) Receive(m loop.Message) {
	decoded, err := replication.Decode(m.Payload)
	if err != nil {
		sp.s.Fatal(err)
	}
	sp.heard = append(sp.heard, decoded)
	if fetch, isFetch := decoded.(replication.Fetch); isFetch && !fetch.Survey && int(fetch.After.Position) < len(sp.s.log) {
		next := sp.s.log[fetch.After.Position]
		sp.send(replication.Feed{Cluster: cluster, After: fetch.After.Position, Through: replication.Mark{Position: next.Position}, Changes: []index.Change{next}})
	}
}

func (sp *speaker) Close() error { return nil }

func (sp *speaker) send(m replication.Message) { sp.env.Send("a", loop.Control, replication.Encode(m)) }

// say sends m, and lets it take effect.
func (sp *speaker) say(m replication.Message) {
	sp.send(m)
	sp.s.w.Run(moment)
}

// last returns the newest message of a kind that sp has heard.
func last[M replication.Message](sp *speaker) (newest M, found bool) {
	for _, heard := range sp.heard {
		if m, ok := heard.(M); ok {
			newest, found = m, true
		}
	}
	return newest, found
}

func (s *stage) replica() *Replica { return s.node.Program().(*Replica) }

func (s *stage) report() replication.Report {
	report, _ := last[replication.Report](s.leader)
	return report
}

// broadcast sends a notice that answers no report.
func (s *stage) broadcast(n replication.Notice) {
	n.Cluster, n.Incarnation = cluster, s.report().Incarnation
	s.leader.say(n)
}

func (s *stage) reply(to replication.Report, n replication.Notice) {
	n.Cluster, n.Incarnation, n.Serial, n.Sent = cluster, to.Incarnation, to.Serial, to.Sent
	n.Members, n.Authoritative = []loop.Addr{"leader"}, n.LeaseDecision != replication.Contradicted
	s.leader.say(n)
}

func (s *stage) grant(to replication.Report, prepared index.Position) {
	s.reply(to, replication.Notice{LeaseDecision: replication.Granted, Published: 2, Prepared: prepared})
}

// An outcome is how a lookup has ended so far.
type outcome struct {
	found bool
	err   error
}

var (
	found, absent = outcome{found: true}, outcome{}
	inDoubt       = outcome{err: ErrInDoubt}
	refused       = outcome{err: ErrUnavailable}
	waiting       = outcome{err: errWaiting}
)

func read(reading *Reading, err error, key index.Key) outcome {
	if err != nil {
		return outcome{err: err}
	}
	defer reading.Release()
	var buf store.Buffer
	_, err = reading.Scan(index.Exact(key), store.Limit{Matches: 10, Skipped: 10}, &buf)
	return outcome{err == nil && len(buf.Matches) > 0, err}
}

// atOnce looks a key up without asking anybody.
func (s *stage) atOnce(key index.Key) *outcome {
	reading, err := s.replica().Begin()
	o := read(reading, err, key)
	return &o
}

// asking looks a key up through ReadIndex. The outcome changes when the lookup ends.
func (s *stage) asking(key index.Key) *outcome {
	o := waiting
	s.replica().ReadIndex(func(reading *Reading, err error) { o = read(reading, err, key) })
	s.w.Run(5 * time.Millisecond)
	return &o
}

func (s *stage) expect(got *outcome, want outcome) {
	s.Helper()
	if got.found != want.found || !errors.Is(got.err, want.err) {
		s.Fatalf("at %v a lookup has found %v with error %v, want %v with %v", s.w.Now(), got.found, got.err, want.found, want.err)
	}
}

func (s *stage) expectReady(want bool) {
	s.Helper()
	if err := s.replica().Ready(); (err == nil) != want {
		s.Fatalf("at %v the node's readiness is %v", s.w.Now(), err)
	}
}
