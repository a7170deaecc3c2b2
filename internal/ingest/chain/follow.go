// Package chain ingests one publisher's chain: it walks back from the signed
// head to what is already applied, cuts what it found into steps, and commits them.
//
// A Follower is plain blocking code on one goroutine. All that it knows of the
// network, the disk, time and other goroutines comes through its Config, so a
// simulation can run it unchanged. It keeps nothing that the ledger and the
// publisher cannot give again.
//
// This package only decides whose turn it is. The packages below it do the work, and internal/README.md has a map of them.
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
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/heads"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/refetch"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/seal"
)

// Timing says how often publishers are asked for their head, and what their silence costs.
type Timing struct {
	Poll time.Duration
	// Hide and Delete are the silence after which a publisher's providers leave answers, and storage. 0 means never.
	Hide, Delete time.Duration
}

// DefaultTiming polls 420 publishers 7 times a second in all, and expires none.
var DefaultTiming = Timing{Poll: time.Minute}

func (t Timing) limits() silence.Limits {
	return silence.Limits{Hide: t.Hide, Delete: t.Delete, LongestGap: 2 * t.Poll}
}

// Workers are a follower's own worker and the others, which may reach what it cannot.
type Workers interface {
	// Report tells the others of a change in the follower's reach.
	Report(reach.Reach)
	// Heard notes that the publisher has just served a head.
	Heard()
	// Blame says whose fault it would be if the publisher served no head now, given that it has served none since then.
	Blame(since time.Time) silence.Blame
}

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
	Source  round.Source
	Runtime round.Runtime
	// Shortcuts, if set, are used in goroutines and on the real clock. They need AheadMemory, which all followers of a process share.
	Shortcuts   round.Shortcuts
	AheadMemory *ahead.Memory
	// Without Workers, no silence is counted.
	Workers Workers
	// Positions returns those two as they were at any one time.
	Positions func() (visible, acknowledged index.Position)
	// Dir is a folder on FS for spools. Leftovers holds those of a process that crashed, and is only read.
	FS             vfs.FS
	Dir, Leftovers string
	// Turns, Throttle and Keys, if set, are shared by all followers of a process.
	Turns    *limits.Turns
	Throttle *limits.Throttle
	Keys     *repeats.KeyFiles
	// Committed, if set, hears of each step that the ledger has taken.
	Committed func(*wire.Advance)
	// Notes may be nil.
	Notes steps.Notes
}

// forReading returns what a reading is given.
func (c *Config) forReading() reading.Config {
	return reading.Config{
		World: round.World{
			Publisher: c.Publisher, Session: c.Session, Open: c.Open, Sealer: c.Sealer, Ledger: c.Ledger,
			Source: c.Source, Runtime: c.Runtime, Shortcuts: c.Shortcuts, Turns: c.Turns, Throttle: c.Throttle,
		},
		Hooks:  steps.Hooks{Positions: c.Positions, Keys: c.Keys, Notes: c.Notes, Committed: c.Committed},
		Folder: backlog.Folder{FS: c.FS, Dir: c.Dir, Leftovers: c.Leftovers},
		Limits: c.Timing.limits(),
	}
}

// A Follower follows one chain. Two that follow the same chain slow each other, and do no harm.
type Follower struct {
	Config
	live    *reading.Reading
	heads   heads.State
	refetch refetch.State
	silence silence.Count
	reach   *reach.Tracker
	sides   sides
	// retryingSince is when rounds last got anywhere, if they have fallen short since.
	retryingSince time.Time
	// announces is the Contact.Position that the last round saw.
	announces index.Position
	// probed is whether any probe has come to a result.
	probed bool
}

// New returns a Follower, which must be closed.
func New(cfg Config) *Follower {
	var prefetcher *ahead.Reader
	if cfg.Shortcuts != nil {
		prefetcher = ahead.New(cfg.Shortcuts, cfg.announced, cfg.AheadMemory)
	}
	f := &Follower{Config: cfg, live: reading.New(prefetcher)}
	f.reach = reach.NewTracker(func(now reach.Reach) {
		if f.Workers != nil {
			f.Workers.Report(now)
		}
	})
	return f
}

// announced is the prefetcher's ahead.Announces.
func (c *Config) announced(ctx context.Context, bookmark string, sampled []cid.Cid) ([]cid.Cid, string, error) {
	if len(sampled) > 0 { // Nothing waits for these, or misses them if they are lost.
		c.Ledger.Send(c.Runtime.Now(), &wire.Sampled{Publisher: c.Publisher, Heads: sampled})
	}
	return c.Ledger.Announces(ctx, c.Publisher, bookmark)
}

// Close ends the follower's fetches, and deletes its spools.
func (f *Follower) Close() {
	f.sides.keepOnly(nil)
	f.live.Close()
	f.refetch.StartOver()
}

// firstRetry is the least wait after a failure. Later ones are a quarter of the time since the chain last advanced.
const firstRetry = 200 * time.Millisecond

// Round brings the chain up to its present head, or as far as it can go. It
// returns when to call it again if nothing is announced first, and why it fell short.
// No task is left running, but advertisements may go on being fetched for the next round.
func (f *Follower) Round(ctx context.Context) (again time.Duration, err error) {
	r, err := f.readLive(ctx)
	caughtUp := err == nil && r.heldUntil.IsZero()
	if ctx.Err() == nil && !round.Failed(err) {
		r.judgeReach(err)
		r.own.Steps.KeepProgress()
		err = r.readSides(r.refetch(err))
	}
	newer := r.own.End(caughtUp)
	return f.nextRound(r, err, newer), err
}

// nextRound returns when to begin the round after r, which has ended with err. newer is whether a newer head has been seen.
func (f *Follower) nextRound(r *liveRound, err error, newer bool) time.Duration {
	now := f.Runtime.Now()
	// A walk is lost if another worker moves the chain meanwhile. Two that did not back off could outdate each other for ever.
	refusal, refused := errors.AsType[*wire.Refusal](err)
	outdated := refused && refusal.Cause == wire.Outdated
	advanced := r.announced || r.own.Walks.FoundAny()
	if r.own.Steps.Tally().Applied || r.sidesApplied || advanced && !outdated || f.retryingSince.IsZero() {
		f.retryingSince = now
	}
	switch {
	case err == nil && !r.heldUntil.IsZero():
		return max(r.heldUntil.Sub(now), 0)
	case err == nil && newer:
		f.Hurry()
		return 0
	case err == nil && !r.heads.AwaitsAnnounced():
		f.Hurry()
		// Sessions are random, which keeps publishers from being polled all at once.
		return min(f.Timing.Poll-f.Timing.Poll/1024*time.Duration(f.Session%256), r.refetcher.Again())
	case errors.Is(err, round.ErrReplan), errors.Is(err, round.ErrPaused):
		return 0
	}
	return min(f.retryAfter(now), r.refetcher.Again())
}

func (f *Follower) retryAfter(now time.Time) time.Duration {
	if f.retryingSince.IsZero() {
		f.retryingSince = now
	}
	return min(max(now.Sub(f.retryingSince)/4, firstRetry), f.Timing.Poll)
}

// Progress returns the chain's, as last committed or found.
func (f *Follower) Progress() wire.Progress { return f.live.Progress() }

// Hurry makes the next retries as quick as the first.
func (f *Follower) Hurry() { f.retryingSince = time.Time{} }

// askHead returns the head that the publisher signed, or cid.Undef.
func (f *Follower) askHead(ctx context.Context, chain *wire.Publisher) (cid.Cid, error) {
	f.Source.Offer(&chain.Progress, chain.Contact.Candidates)
	head, err := f.Source.Head(ctx, f.heads.Expected(chain))
	if !head.Defined() {
		f.live.PublisherIsDown()
	} else if f.Workers != nil {
		f.Workers.Heard()
	}
	return head, err
}
