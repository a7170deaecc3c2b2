package archiving

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A refusingStore fails the writes whose names start with a prefix, if one is set.
type refusingStore struct {
	objects.Store
	prefix atomic.Pointer[string]
}

func (s *refusingStore) Create(ctx context.Context, name string, data []byte) error {
	if prefix := s.prefix.Load(); prefix != nil && strings.HasPrefix(name, *prefix) {
		return errors.New("no room")
	}
	return s.Store.Create(ctx, name, data)
}

// A rig is a member whose log has empty entries, and whose table has nothing unpublished.
type rig struct {
	*testing.T
	*logtest.Log
	*Gate
	world   *world.World
	env     loop.Env
	member  *Member
	dir     string
	store   *refusingStore
	applied atomic.Uint64
	fetched index.Position
	// unshared keeps the followers from finding a new log.
	unshared bool
}

type rigLog struct{ applied *atomic.Uint64 }

func (rigLog) JoinedAt() uint64              { return 1 }
func (rigLog) First() uint64                 { return 1 }
func (rigLog) TermAt(uint64) (uint64, error) { return 0, nil }

func (rigLog) Read(first, last uint64, _ int) ([]raftlog.Entry, error) {
	return make([]raftlog.Entry, last-first+1), nil
}

func (l rigLog) View(read func(table.Reader, uint64)) error {
	read(table.Rows{}, l.applied.Load())
	return nil
}

func (l rigLog) CopyTable(begin func(table.Reader, uint64) (io.Writer, error)) error {
	_, err := begin(table.Rows{string(logstate.StateKey): new(logstate.State).Encode()}, l.applied.Load())
	return err
}

func newRig(t *testing.T, groups int) *rig {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "archive")
	store, err := objects.Open(t.Context(), "file://"+dir)
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, Log: logtest.New(groups, Readers), dir: dir, store: &refusingStore{Store: store}}
	r.world = world.New(1)
	r.env = r.world.Env("m1")
	r.member = NewMember(Location{URL: "file:///archive", Archive: archive.New(r.store), Credential: new(archive.Key), Context: t.Context()}, nil)
	r.OnCommit = func(record any) {
		r.member.Commit(record)
		r.applied.Store(uint64(r.Applied))
	}
	r.lead("m2", "m3")
	return r
}

// lead starts a new leader, which hears that some followers have an archive.
func (r *rig) lead(located ...loop.Addr) {
	if r.Gate != nil {
		r.Close()
	}
	r.Since = r.Clock
	r.Gate = NewGate(r.Leader, r.member, Config{Env: r.env, Nodes: session.NewTable(r.Leader), Self: "m1", Log: rigLog{&r.applied}, Fetched: func() index.Position { return r.fetched }, Wake: func() {}, History: func() time.Duration { return r.member.location.History }})
	for _, addr := range located {
		r.NoteMember(addr, Unproven)
	}
}

// until runs the leader until something holds. A second of its clock passes with every tick.
func (r *rig) until(what string, holds func() bool) {
	r.Helper()
	for deadline := r.world.Now() + time.Minute; ; r.world.Run(2 * time.Millisecond) {
		r.Clock += time.Second
		if !r.unshared {
			r.NoteFound("m2", r.progress().Tail.GetAttachment())
		}
		r.Tick()
		r.CommitAll()
		if r.Limit(r.Head); holds() {
			return
		} else if r.world.Now() > deadline {
			r.Fatalf("still not so: %s; %+v", what, r.Status())
		}
	}
}

func (r *rig) untilProblem(text string) {
	r.Helper()
	r.until(text, func() bool { return strings.Contains(fmt.Sprint(r.Status().Problems), text) })
}

func (r *rig) publishStep() {
	r.Helper()
	step := r.AppendStep()
	r.until("archived", func() bool { return r.member.Attached() && r.Limit(step) == step && !r.Status().TableCopied.IsZero() })
	r.Publish()
}

func (r *rig) wantLimit(want index.Position) {
	r.Helper()
	if got := max(r.Limit(r.Head), r.Published); got != want {
		r.Fatalf("a round may go to position %d, want %d", got, want)
	}
}

func TestNoTargetPassesTheArchiveUntilItIsDetached(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	r.store.prefix.Store(new(""))
	step := r.AppendStep()
	r.untilProblem("no room")
	r.wantLimit(r.Published)
	if r.DescribeStall() == "" {
		t.Error("no stall is reported")
	}
	if err := r.Detach(); err != nil {
		t.Fatal(err)
	}
	r.wantLimit(r.Published) // The command may yet be lost.
	r.CommitAll()
	r.wantLimit(step)

	r.lead("m2", "m3")
	r.until("some ticks have passed", func() bool { return r.Age() > 5*time.Second })
	if s := r.Status(); !r.member.Detached || !s.Unmarked || s.Lag != 0 || s.Problems != nil {
		t.Fatalf("the next leader has %+v", s)
	}
}

func TestTheArchiveIsAttachedOnceEveryMemberHasIt(t *testing.T) {
	r := newRig(t, 1)
	r.lead("m2")
	r.untilProblem("member m3 runs with --archive too")
	r.wantLimit(r.AppendStep())
	if r.Attach() == nil || r.member.Attached() {
		t.Fatal("it is attached")
	}
	r.NoteMember("m3", Unproven)
	r.Tick()
	r.wantLimit(r.Published) // from the proposal on
	r.publishStep()

	t.Log("the log decides from then on, not the flag")
	r.member.location = Location{}
	r.lead("m2", "m3")
	r.AppendStep()
	r.untilProblem("was started without --archive")
	r.wantLimit(r.Published)
}

func TestANewClusterPublishesNothingThatItCouldNotRestore(t *testing.T) {
	r := newRig(t, 0)
	r.store.prefix.Store(new(string(archive.TableCopy)))
	r.AppendStep()
	r.wantLimit(0)
	r.untilProblem("needs a new copy")
	r.wantLimit(0)
	r.store.prefix.Store(nil)
	r.publishStep()
}

func TestANewLeaderEndsTheLastRoundWithoutTheStore(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	target := r.AppendStep()
	r.until("archived", func() bool { return r.Limit(target) == target })
	r.store.prefix.Store(new(""))
	r.lead("m2", "m3")
	r.AppendStep()
	r.untilProblem("no room")
	r.wantLimit(r.Published)
	r.fetched = target
	r.wantLimit(target)
}

func TestANewLeaderStartsNoSecondLogInABareMountPoint(t *testing.T) {
	r := newRig(t, 1)
	r.until("the table is copied", func() bool { return !r.Status().TableCopied.IsZero() })
	r.lead("m2", "m3")
	r.check(errors.Join(os.Rename(r.dir, r.dir+"-away"), os.Mkdir(r.dir, 0o700)))
	step := r.AppendStep()
	r.until("it fails, or goes on", func() bool { return r.failing() || r.Limit(step) == step })
	r.wantLimit(r.Published)
	r.check(errors.Join(os.Remove(r.dir), os.Rename(r.dir+"-away", r.dir)))
	r.publishStep()
}

func TestALogThatOnlyItsLeaderFindsNeverCounts(t *testing.T) {
	r := newRig(t, 1)
	r.unshared = true
	r.until("the table is copied", func() bool { return !r.Status().TableCopied.IsZero() })
	step := r.AppendStep()
	r.until("it waits, or goes on", func() bool { return r.describeUnfound() != "" || r.Limit(step) == step })
	r.wantLimit(r.Published)

	t.Log("the volume is mounted")
	r.check(os.Rename(r.dir, r.dir+"-bare"))
	stray := r.member.ID
	r.until("it begins again", func() bool { return r.member.ID != stray })
	r.unshared = false
	r.publishStep()

	t.Log("a later leader has the bare mount point again")
	r.lead("m2", "m3")
	r.check(errors.Join(os.RemoveAll(r.dir), os.Rename(r.dir+"-bare", r.dir)))
	r.AppendStep()
	r.untilProblem("not mounted")
	r.wantLimit(r.Published)
}

func TestAnAttachmentThatAnEarlierReleaseNeverWroteIsStarted(t *testing.T) {
	r := newRig(t, 1)
	record, err := proto.MarshalOptions{}.MarshalAppend(logstate.Header(logstate.KindAttachment), &archivepb.Attachment{Id: 1, Writer: 1, After: uint64(r.Committed)})
	r.check(err)
	r.Propose(record)
	r.CommitAll()
	r.lead("m2", "m3")
	r.publishStep()
}

func TestATakeoverIsLogged(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	restoring := r.member.location.Archive.OfCatalog(uint64(logtest.Cluster), r.Sealing.Secret)
	r.until("taken over", func() bool {
		tail, err := restoring.Tail(t.Context())
		return err == nil && restoring.TakeOver(t.Context(), tail, 2) == nil
	})
	r.AppendStep()
	r.until("fenced", func() bool { return r.member.Fenced })
	r.wantLimit(r.Published)
}

// A tableLog has only a table.
type tableLog struct {
	rigLog
	rows table.Rows
}

func (l tableLog) CopyTable(begin func(table.Reader, uint64) (io.Writer, error)) error {
	_, err := begin(l.rows, 910)
	return err
}

func TestACopyNeedsNoLogFromTheQuietTimeBeforeAnUnpublishedStep(t *testing.T) {
	state := logstate.State{Publication: logstate.Publication{Published: 10}, Head: 905}
	rows := table.Rows{string(logstate.StateKey): state.Encode()}
	for _, at := range []index.Position{10, 900, 905} {
		rows[string(logstate.OutcomeKey(at))] = nil
	}
	err := source{tableLog{rows: rows}}.CopyTable(func(needsAfter, _ uint64) (io.Writer, error) {
		if needsAfter != 899 {
			t.Errorf("it needs the log after position %d", needsAfter)
		}
		return io.Discard, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// So it is for a branch, and after an attach.
func TestAClusterThatHasPublishedWaitsForItsFirstTableToo(t *testing.T) {
	r := newRig(t, 1)
	r.store.prefix.Store(new(string(archive.TableCopy)))
	r.untilProblem("needs a new copy")
	step := r.AppendStep()
	r.until("the log is archived", func() bool { return r.progress().Tail.Through() >= uint64(step) })
	if r.wantLimit(r.Published); !r.Awaits(step) {
		t.Fatal("the step counts as archived")
	}
	r.store.prefix.Store(nil)
	r.publishStep()
}

// opened returns the archive as the leader has it.
func (r *rig) opened() archive.Archive {
	return r.member.location.Archive.OfCatalog(uint64(logtest.Cluster), r.Sealing.Secret)
}

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// copyIndex makes a copy as nodes and a leader would, and returns the name of its last part.
func (r *rig) copyIndex() (_ archive.Copy, part string) {
	a, tail := r.opened(), r.progress().Tail
	folder := a.NewFolder(archive.IndexCopy, tail.Number)
	pieces := []*archive.Piece{{Kind: archivepb.Piece_KIND_RECORDS}, {Kind: archivepb.Piece_KIND_ENTRIES, LastSlot: uint32(index.Everything.Last)}}
	for _, p := range pieces {
		p.Parts, p.NeedsAfter = 1, tail.After
		r.check(a.WritePages(r.Context(), folder, p, 0, nil))
	}
	c, err := a.FinishIndex(r.Context(), folder, pieces, tail)
	r.check(err)
	return c, string(folder) + "slots-0000-ffff-0000000000000000/000000"
}

func TestANewLeaderNoticesACopyThatLacksAPart(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	_, part := r.copyIndex()
	r.check(r.store.Delete(t.Context(), part))
	r.lead("m2", "m3")
	r.untilProblem(part + " is missing")
	r.until("a new copy has begun", func() bool { return r.Status().Copying })
}

func TestALossOfTheLogEndsTheCopyThatIsBeingMade(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	r.until("a copy has begun", func() bool { return r.Status().Copying })
	begun := r.copier().draft
	begun.add(&archive.Piece{Kind: archivepb.Piece_KIND_RECORDS})
	r.publishStep()
	r.check(r.store.Delete(t.Context(), r.progress().Tail.Name()))
	r.until("another copy has begun", func() bool { return r.Status().Copying && r.copier().draft != begun })
}

func TestEveryLeaderKnowsOfDamagedHistoryUntilTheObjectIsBack(t *testing.T) {
	r := newRig(t, 1)
	r.member.location.History = time.Hour
	r.publishStep()
	_, part := r.copyIndex()
	r.publishStep()
	r.copyIndex()
	r.lead("m2", "m3")
	sound, err := r.store.Get(t.Context(), part)
	r.check(errors.Join(err, r.store.Delete(t.Context(), part), r.store.Create(t.Context(), part, sound[:60])))
	r.until("verified", func() bool { v, _ := r.Verify(1); return v.Done })
	r.untilProblem("every earlier time: archive object " + part)
	r.lead("m2", "m3")
	r.untilProblem("every earlier time: archive object " + part)
	r.check(errors.Join(r.store.Delete(t.Context(), part), r.store.Create(t.Context(), part, sound)))
	r.until("healthy", func() bool { return len(r.Status().Problems) == 0 })
}

// A hangingEnv ends no work once hangs is set.
type hangingEnv struct {
	loop.Env
	hangs bool
}

func (e *hangingEnv) Work(q loop.Queue, work, done func()) {
	if !e.hangs {
		e.Env.Work(q, work, done)
	}
}

func TestAStoreThatHangsIsAProblem(t *testing.T) {
	r := newRig(t, 1)
	env := &hangingEnv{Env: r.env}
	r.env = env
	r.lead("m2", "m3")
	r.publishStep()
	env.hangs = true
	r.world.Run(20 * time.Second)
	if s, err := r.Snapshot(0); err != nil || !strings.Contains(s.Obstacle, "has not answered") || len(r.Status().Problems) == 0 {
		t.Fatalf("%+v, %v", s, err)
	}
}

func TestAStoreThatCannotBeReadIsNotCalledDamaged(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	verify := func() control.Verification {
		table, err := r.opened().Verify(t.Context(), archive.TableCopy, r.progress().Tail)
		return Describe(table, archive.Verified{}, err)
	}
	r.check(r.store.Delete(t.Context(), r.progress().Tail.Name()))
	damaged := verify()
	r.check(errors.Join(os.RemoveAll(r.dir), os.WriteFile(r.dir, nil, 0o600)))
	if away := verify(); damaged.Problem == "" || damaged.Unanswered || !away.Unanswered {
		t.Fatalf("damage gives %+v, and a store that is away %+v", damaged, away)
	}
}

func TestAnUnconfirmedLogPutsNoSegmentIntoTheArchiveThatIsMountedOverIt(t *testing.T) {
	r := newRig(t, 1)
	r.publishStep()
	r.check(r.Detach())
	r.until("it is marked", func() bool { return r.progress().Tail.Detached() })
	end := r.progress().Tail.Number
	r.unshared = true
	r.check(errors.Join(os.Rename(r.dir, r.dir+"-real"), r.Attach()))
	r.until("the stray log is longer", func() bool { r.AppendStep(); return r.progress().Tail.Number > end+1 })
	r.check(errors.Join(os.RemoveAll(r.dir), os.Rename(r.dir+"-real", r.dir)))
	stray := r.member.ID
	r.until("it begins again", func() bool { r.AppendStep(); return r.member.ID != stray })
	r.unshared = false
	r.publishStep()
}

func TestASnapshotThatWaitsForTheTableSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.store.prefix.Store(new(string(archive.TableCopy)))
	r.untilProblem("no room")
	if s, err := r.Snapshot(0); err != nil || !strings.Contains(s.Obstacle, "no room") {
		t.Fatalf("it is %+v, with %v", s, err)
	}
}
