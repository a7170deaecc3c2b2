// Package walk goes back from a head to what is already applied, and turns what it finds into a backlog.
// Whether that head is to be followed is for its callers to decide.
package walk

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
)

const (
	// checksInFlight is how many full segments may be verified while the walk goes on.
	checksInFlight = 3
	// A walk is hopeless once it has made no progress in more than mostTries
	// tries, and in timePerAd for each advertisement found: about what doing it again would take.
	mostTries = 4
	timePerAd = 5 * time.Millisecond
)

// An End says where a walk has ended.
type End uint8

const (
	// Unfinished means that it has not.
	Unfinished End = iota
	// OnThisChain is at the chain's start, at its backlog, or at something that it has gone past.
	OnThisChain
	// OnAnotherChain is at something that only another publisher's chain has applied.
	OnAnotherChain
)

// Findings are what a walk has learned so far.
type Findings struct {
	// Head is where it began, and Oldest is the last of the Ads advertisements that it has found.
	Head, Oldest cid.Cid
	Ads          uint64
	// Next is the advertisement to fetch or, at the end, the one that ended the walk.
	Next cid.Cid
	End  End
	// Verdict is that on Next, if that was fetched. AtStart is whether it is a chain's first advertisement.
	Verdict wire.Verdict
	AtStart bool
	// Unique is whether Next has a nonce. A chain that has gone back to it is then an older copy, and has not started again.
	Unique bool
	// News is whether it has found anything that is not applied.
	News bool
	// Accepted is whether it has found the head that the operator has accepted.
	Accepted bool
	// Followed is the chain's last followed head, if it has found that.
	Followed cid.Cid
	// Age is that of the first advertisement met that the ledger remembers.
	Age wire.Age
	// MustEndAt holds the Present of each advertisement found that a rebuild has left out.
	MustEndAt []cid.Cid
}

// Meet notes the age of an advertisement that the walk has come to.
func (f *Findings) Meet(age wire.Age) {
	if f.Age == wire.Unseen || age == wire.Latest {
		f.Age = age
	}
}

// EndsAt reports whether a finished walk has ended at an advertisement, which may be undefined for none.
func (f *Findings) EndsAt(ad cid.Cid) bool { return ad.Defined() && f.Next == ad }

// Forks reports whether it has ended on this same chain, but neither at its cursor nor at the head of its backlog.
func (f *Findings) Forks(cursor, backlogHead cid.Cid) bool {
	return f.End == OnThisChain && !f.EndsAt(backlogHead) && cursor.Defined() && f.Next != cursor
}

// A Walk goes back from a head, until it meets something known or the start of the chain.
type Walk struct {
	findings Findings
	// found lists its segments newest first.
	found *backlog.Backlog
	// overtaken holds the providers of which it has passed an applied advertisement, and appliers the chains that applied those.
	overtaken, appliers map[peer.ID]bool
	// tries counts those since stalledSince, when it last made progress.
	tries        int
	stalledSince time.Time
}

// Findings returns what the walk has learned so far.
func (w *Walk) Findings() Findings {
	f := w.findings
	f.Ads = w.found.Len()
	return f
}

// Retried counts one more try, before which the walk had found so many advertisements.
// It reports whether the walk is hopeless: what it needs may be gone for good.
func (w *Walk) Retried(before uint64, now time.Time) (hopeless bool) {
	if w.tries++; w.found.Len() != before || w.tries == 1 {
		w.tries, w.stalledSince = 1, now
	}
	return w.tries > mostTries && now.Sub(w.stalledSince) >= time.Duration(w.found.Len())*timePerAd
}

// Add takes the walk on to next, past advertisements that are given newest first. It reorders them.
func (w *Walk) Add(ads wire.Ads, removals []backlog.ContextKey, next cid.Cid) error {
	if slices.Reverse(ads); len(ads) > 0 {
		if err := w.found.Add(ads, removals); err != nil {
			return err
		}
	}
	w.findings.Next = next
	return nil
}

func (w *Walk) passedOneOf(publisher peer.ID) bool { return w.appliers[publisher] }

// note learns from an advertisement that the walk has found. It voids one that a later, applied one has overtaken.
// It reports whether the advertisement is a sound removal.
func (w *Walk) note(ad *wire.Ad, v *wire.Verdict) (removes bool) {
	f := &w.findings
	f.News, f.Oldest = f.News || v.Action != wire.Pass, ad.CID
	switch {
	case v.Action == wire.Pass:
		w.overtaken[ad.Provider], w.appliers[v.By] = true, true
	case v.Action == wire.Ignore || ad.Provider == "":
	case w.overtaken[ad.Provider] || slices.ContainsFunc(v.ForgottenBy, w.passedOneOf):
		*ad = wire.Ad{CID: ad.CID, Previous: ad.Previous, Invalid: wire.Overtaken}
	default:
		removes = v.Action != wire.Reject && ad.Remove
	}
	if v.LeftOut && ad.Invalid == "" && !slices.Contains(f.MustEndAt, v.Present) {
		f.MustEndAt = append(f.MustEndAt, v.Present)
	}
	return removes
}

func (w *Walk) drop() {
	if w != nil {
		w.found.Clear()
	}
}

// endAt returns where a walk ends that has come to an advertisement with a verdict.
func endAt(v *wire.Verdict) End {
	switch {
	case !v.Done:
		return Unfinished
	case v.Own:
		return OnThisChain
	}
	return OnAnotherChain
}
