// Package chain ingests one publisher's chain: it walks back from the signed
// head to what is already applied, cuts what it found into steps, and commits them.
//
// A Follower is plain blocking code on one goroutine. All that it knows of the
// network, the disk, time and other goroutines comes through its Config, so a
// simulation can run it unchanged. It keeps nothing that the ledger and the
// publisher cannot give again.
package chain

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/seal"
)

// A Source is one publisher. Its errors wrap those of package fetch.
// Tasks call it at the same time.
type Source interface {
	// Addrs returns the addresses in use, and others that have served the head. Offer takes those back from the record, and adds announced ones to try.
	Addrs() (inUse, copies []string)
	Offer(recorded *wire.Progress, announced []string)
	// Walk and Follow name the head that the next blocks are under. Follow's has been accepted, in this round if isNew.
	Walk(head cid.Cid)
	Follow(head cid.Cid, isNew bool)
	// MayFork reports whether a head comes from an address that may replace the chain.
	// announced is whether it is the head last announced, or adds to that.
	MayFork(ctx context.Context, head cid.Cid, announced bool) bool
	// ManyAddrs reports whether more than one address has ever served a head.
	ManyAddrs() bool
	// FromStranger reports whether a head is served only at addresses that anyone could have set up.
	FromStranger(head cid.Cid) bool
	// AllHeard reports whether no address that has served the chain has only just stopped answering.
	AllHeard() bool
	// Head returns the head that the publisher signed, or cid.Undef if its chain is empty.
	// Any answer but the expected head, which may be undefined, is asked for again past caches.
	Head(ctx context.Context, expected cid.Cid) (cid.Cid, error)
	// Uncached returns why a head that was served may have come from a cache, or nil.
	Uncached(head cid.Cid) error
	// OtherHeads returns the signed heads at the addresses that are not in use.
	OtherHeads(ctx context.Context, expected cid.Cid) []cid.Cid
	Advertisement(ctx context.Context, id cid.Cid) (Link, error)
	Entries(root cid.Cid, effort fetch.Effort) ReadEntries
}

// Shortcuts are quicker ways to a Source's blocks. No decision rests on them: what they do not give is asked of the Source.
type Shortcuts interface {
	ahead.Publisher
	SendsEntryBatches() bool
	// PeekEntries returns the first piece under some of roots.
	PeekEntries(ctx context.Context, roots []cid.Cid) map[cid.Cid]fetch.Piece
}

// A Link is an advertisement that has been fetched but not yet verified.
type Link = ahead.Link

// ReadEntries returns the piece at a cursor, and the same one every time. Calls do not overlap.
type ReadEntries func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error)

// A Runtime is a follower's clock and its only way to do two things at once.
type Runtime interface {
	Now() time.Time
	// Start runs a task, which may block. It may do so before it returns.
	// Wait may be called any number of times, also by other tasks.
	Start(task func()) (wait func())
}

// Timing says how often publishers are asked for their head, and what their silence costs.
type Timing struct {
	Poll time.Duration
	// Hide and Delete are the silence after which a publisher's providers leave answers, and storage. 0 means never.
	Hide, Delete time.Duration
}

// DefaultTiming polls 420 publishers 7 times a second in all, and expires none.
var DefaultTiming = Timing{Poll: time.Minute}

// A Config is a follower's world.
type Config struct {
	Publisher peer.ID
	// Session must be random, not 0, and new for each Follower.
	Session uint64
	// Open admits providers that are not on the allow list.
	Open    bool
	Timing  Timing
	Sealer  seal.Sealer
	Ledger  wire.Client
	Source  Source
	Runtime Runtime
	// Shortcuts, if set, are used in goroutines and on the real clock. They need AheadMemory, which all followers of a process share.
	Shortcuts   Shortcuts
	AheadMemory *ahead.Memory
	// Without Workers, no silence is counted.
	Workers Workers
	// Positions returns those two as they were at any one time.
	Positions func() (published, acknowledged index.Position)
	// Dir is a folder on FS for spools. Leftovers holds those of a process that crashed, and is only read.
	FS             vfs.FS
	Dir, Leftovers string
	// Turns, Throttle and Keys, if set, are shared by all followers of a process.
	Turns    *Turns
	Throttle *Throttle
	Keys     *KeyFiles
	// Committed, if set, hears of each step that the ledger has taken.
	Committed func(*wire.Advance)
	// Notes may be nil.
	Notes Notes
}

// Notes keep what a restored catalog must learn of a chain: where it was served, and how far it was followed.
type Notes interface {
	// Require comes before a step that applies advertisements. It returns nil once their addresses are noted durably and,
	// if it removes content, the last of them too.
	Require(p wire.Progress, removes bool) error
	// Note follows a step that has applied some, or has reached the head, at a position.
	Note(wire.Progress, index.Position)
}

// ErrForgotten means that the ledger no longer lists the publisher, so following it is over.
var ErrForgotten = errors.New("the publisher is forgotten")

// A Follower follows one chain. Two that follow the same chain slow each other, and do no harm.
type Follower struct {
	Config
	turn turn
	// early fetches advertisements before a walk needs them. It may be nil.
	early *ahead.Reader
	// steps and spools count those made, to name the next.
	steps, spools uint64
	// firstStretch is how many advertisements a walk reads before it first asks the ledger, if that is over one.
	firstStretch int
	// widestWindow bounds how many advertisements are downloaded at once, unless it is 0.
	widestWindow int
	// mostAds is the chain's quota, as of the last round.
	mostAds uint64
	// The backlog goes on from where the chain was at token basis, and from
	// there only steps numbered after basisSteps can have moved it.
	basis      wire.Token
	basisSteps uint64

	// backlog is what walks have found and steps have not yet committed.
	backlog backlog
	// unfinished is a walk that is under way, or that a failed fetch has interrupted.
	unfinished *walk
	// aside is an interrupted walk from another address's head, which must not hold up the address in use.
	aside *walk
	// declined holds heads that other addresses served, and that added nothing. unvouched holds those that would have replaced the chain.
	declined, unvouched []cid.Cid
	// unvouchedBy was the head last announced when those were judged.
	unvouchedBy cid.Cid
	// judgedBeside is the head of a backlog that one of those would have replaced. doubtedHead is the last that was walked again for a doubt.
	judgedBeside, doubtedHead cid.Cid
	// overAnnounced is the last head whose walk passed an announced one, and that one.
	overAnnounced [2]cid.Cid
	// oldHead is the last head that was given up with errOldHead.
	oldHead cid.Cid
	// rebuildTo is such a head that a rebuild must read to, although it may lead through the cursor.
	rebuildTo cid.Cid
	// repeatedHead is the last expected head that turned out to be an old one.
	repeatedHead cid.Cid
	refilling    refilling
	postponed    map[peer.ID]*postponedPasses
	// postponedRest is until when those rest, however busy the chain is.
	postponedRest time.Time
	// sides are the followers of the publisher's open lists and rebuilds. The fields after sidesMade belong to such a one.
	sides     map[wire.Scope]*Follower
	sidesMade uint64
	list      listReader
	// nearGoal is set once a rebuild has applied all that one walk has found.
	nearGoal bool
	// caughtUpAt is when a rebuild last came to a goal that the live chain had moved on.
	caughtUpAt time.Time
	probes     map[probe]cid.Cid
	// barrier is an advertisement that must start a step, because the catalog refused it in the middle of one.
	barrier cid.Cid
	// overLimit holds the last advertisements that the ledger refused for passing a limit.
	overLimit []cid.Cid
	// unfit is the last span of the backlog that cannot be one step.
	unfit *span
	// sharedGap is the last chain that was seen to be in the same gap as this one.
	sharedGap theirGap
	// failedEntries is where the backlog last failed.
	failedEntries failure

	// retryingSince is when rounds last got anywhere, if they have fallen short since.
	retryingSince time.Time
	// announces is the Contact.Position that the last round saw.
	announces index.Position
	silence   silence
	// reach is as last reported. failingSince is when fetches began to fail, with no progress since.
	reach        Reach
	failingSince time.Time
	// reported is the chain's progress as last committed or found.
	reported wire.Progress
	// diskFailed is whether the last round could not use its spool.
	diskFailed bool
	// probed is whether any probe has come to a result.
	probed bool
}

// New returns a Follower, which must be closed.
func New(cfg Config) *Follower {
	f := &Follower{Config: cfg, turn: turn{turns: cfg.Turns}, sides: map[wire.Scope]*Follower{}, postponed: map[peer.ID]*postponedPasses{}}
	switch {
	case cfg.Shortcuts == nil:
	case cfg.Ledger.Scope != wire.Scope{}:
		f.early = ahead.New(cfg.Shortcuts, nil, cfg.AheadMemory)
	default:
		f.early = ahead.New(cfg.Shortcuts, func(ctx context.Context, bookmark string, sampled []cid.Cid) ([]cid.Cid, string, error) {
			if len(sampled) > 0 { // Nothing waits for these, or misses them if they are lost.
				cfg.Ledger.Send(cfg.Runtime.Now(), &wire.Sampled{Publisher: cfg.Publisher, Heads: sampled})
			}
			return cfg.Ledger.Announces(ctx, cfg.Publisher, bookmark)
		}, cfg.AheadMemory)
	}
	return f
}

// Close ends the follower's fetches, and deletes its spools.
func (f *Follower) Close() {
	f.closeSides(nil)
	f.startOver()
}

// startOver drops what the follower has found of its own reading.
func (f *Follower) startOver() {
	f.early.Stop()
	f.backlog.clear()
	f.dropWalk()
	f.dropAside()
	f.refilling, f.list, f.firstStretch = refilling{}, listReader{}, 0
	clear(f.postponed)
}

// firstRetry is the least wait after a failure. Later ones are a quarter of the time since the chain last advanced.
const firstRetry = 200 * time.Millisecond

// Round brings the chain up to its present head, or as far as it can go. It
// returns when to call it again if nothing is announced first, and why it fell short.
// No task is left running, but advertisements may go on being fetched for the next round.
func (f *Follower) Round(ctx context.Context) (again time.Duration, err error) {
	r := f.newRound(ctx)
	err = r.run(r.followChain)
	caughtUp := err == nil && r.heldUntil.IsZero()
	if ctx.Err() == nil && (err == nil || isBlocking(err)) {
		r.noteReach(err)
		f.reported = r.progress
		err = r.readOnTheSide(r.refill(err))
	}
	r.end()
	newer := f.early.End(caughtUp)
	now := f.Runtime.Now()
	complete := err == nil && !r.awaitsAnnounced
	// A walk is lost if another worker moves the chain meanwhile. Two that did not back off could outdate each other for ever.
	refusal, refused := errors.AsType[*wire.Refusal](err)
	outdated := refused && refusal.Cause == wire.Outdated
	if r.applied || r.advanced && !outdated || f.retryingSince.IsZero() {
		f.retryingSince = now
	}
	switch {
	case err == nil && !r.heldUntil.IsZero():
		return max(r.heldUntil.Sub(now), 0), nil
	case err == nil && newer:
		f.retryingSince = time.Time{}
		return 0, nil
	case complete:
		f.retryingSince = time.Time{}
		// Sessions are random, which keeps publishers from being polled all at once.
		return min(f.Timing.Poll-f.Timing.Poll/1024*time.Duration(f.Session%256), r.nextAsk), nil
	case errors.Is(err, errReplan), errors.Is(err, errPaused):
		return 0, err
	}
	return min(f.retryAfter(now), r.nextAsk), err
}

func (f *Follower) retryAfter(now time.Time) time.Duration {
	if f.retryingSince.IsZero() {
		f.retryingSince = now
	}
	return min(max(now.Sub(f.retryingSince)/4, firstRetry), f.Timing.Poll)
}

// Progress returns the chain's, as last committed or found.
func (f *Follower) Progress() wire.Progress { return f.reported }

// Hurry makes the next retries as quick as the first.
func (f *Follower) Hurry() { f.retryingSince = time.Time{} }
