package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

const (
	pollInterval     = 100 * time.Millisecond
	announceInterval = 5 * time.Second
	requestTimeout   = 10 * time.Second
	// checksAtOnce is how many earlier advertisements are asked after at the same time.
	checksAtOnce = 32
)

// A Status is what an index says about an advertisement.
type Status struct {
	Indexed bool
	// Provider is set once the index has committed all of it.
	Provider string `json:",omitempty"`
	// Publisher is set once an announce or a chain has named it.
	Publisher string `json:",omitempty"`
	// State and Reason are text from the index. Other indexers send IPNI's states or none, and a reason only as SkipReason.
	State, Reason string
	SkipReason    string `json:",omitempty"`
	// Owed means that the index still asks for entries of its context, so one that is skipped or superseded may yet be acknowledged.
	Owed bool `json:",omitempty"`
	// Checking is set by Settle itself, when it has found many earlier advertisements acknowledged, and has more to ask after.
	Checking bool `json:"-"`
}

// listed reports an acknowledgement by an index that can also list contexts. Others answer that request in many ways.
func (s Status) listed() bool { return s.Indexed && s.State == "acknowledged" }

// heldBack reports that the index has committed the advertisement, and waits for something earlier before lookups show it.
func (s Status) heldBack() bool { return s.State == "waiting" && s.Provider != "" }

// passedOver reports that the index has gone on without the advertisement.
func (s Status) passedOver() bool {
	return s.State == "rejected" || s.State == "skipped" || s.State == "superseded"
}

// spent reports that it has done so for good.
func (s Status) spent() bool { return s.passedOver() && !s.Owed }

// verdict reports that the index has finished with the advertisement.
func (s Status) verdict() bool { return s.Indexed || s.passedOver() }

// underWay reports that the index is getting to the advertisement, and needs no further announce.
func (s Status) underWay() bool { return s.State == "queued" || s.State == "in-progress" }

const notTakenUp = "it was announced, and the index has yet to take that up"

// whileAnnounced returns what to show for an advertisement that has been announced, or is under one that has. The
// index learns of an earlier one only as it reads the chain, and its advice on a CID that nobody has named does not apply.
func (s Status) whileAnnounced(ofLater Status) Status {
	if s.State == "unknown" && !ofLater.verdict() {
		s = ofLater
	}
	if s.State == "unknown" && s.Publisher == "" {
		s.Reason = notTakenUp
	}
	return s
}

var gonePast = Status{State: "skipped", Reason: "the index has gone past it, and does not know it"}

// statusBefore returns the status of ad and, if that is unknown, of a later advertisement. The skip of a missing advertisement loses
// the unread ones before it, which stay unknown. So one that is unknown after the index has finished with the later counts as skipped.
func (x Index) statusBefore(ctx context.Context, ad, later cid.Cid) (status, ofLater Status, err error) {
	if status, err = x.status(ctx, ad); err != nil || status.State != "unknown" || ad == later {
		return status, status, err
	}
	if ofLater, err = x.status(ctx, later); err != nil || !ofLater.verdict() {
		return status, ofLater, err
	}
	if status, err = x.status(ctx, ad); err == nil && status.State == "unknown" {
		status = gonePast
	}
	return status, ofLater, err
}

// pastIndexed leaves out the first of ads for as long as the index says that they are acknowledged, but not the last.
func (x Index) pastIndexed(ctx context.Context, ads []cid.Cid, report func(Status)) []cid.Cid {
	for {
		indexed := make([]bool, min(len(ads)-1, checksAtOnce)+1)
		var asking sync.WaitGroup
		for i := range len(indexed) - 1 {
			asking.Go(func() {
				status, _ := x.status(ctx, ads[i]) // the caller asks again
				indexed[i] = status.Indexed
			})
		}
		asking.Wait()
		passed := slices.Index(indexed, false)
		if ads = ads[passed:]; passed < checksAtOnce {
			return ads
		}
		report(Status{State: "checking earlier advertisements", Checking: true})
	}
}

// Await announces that the chain is served at addr, and returns once the index
// has acknowledged each of ads, which end in the head. If the first announce is accepted, it rides
// out errors until ctx ends. It reports each status that it sees.
func (c *chain) Await(ctx context.Context, index Index, addr multiaddr.Multiaddr, ads []cid.Cid, report func(Status)) error {
	later := ads[len(ads)-1]
	newest := func() cid.Cid {
		head, _ := c.Head() // the server reports a failure
		return cmp.Or(head, later)
	}
	send := func() error {
		if _, err := c.recognise(ctx, index); err != nil {
			return err
		}
		return index.announce(ctx, c.ID, newest(), addr)
	}
	if err := send(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	announced := time.Now()
	for {
		status, ofLater, err := index.statusBefore(ctx, ads[0], later)
		if ofLater.State == "unknown" { // it may be forgotten too
			later = newest()
		}
		if err != nil {
			status = Status{State: "no status", Reason: err.Error()}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if status.Indexed && len(ads) > 1 {
			ads = index.pastIndexed(ctx, ads[1:], report)
			continue
		}
		report(status.whileAnnounced(ofLater))
		if status.passedOver() {
			return &NotAppliedError{status, ads[0]}
		}
		if status.Indexed {
			return nil
		}
		if !status.underWay() && time.Since(announced) >= announceInterval { // the announce may have been lost, or the index may be waiting to retry
			if err := c.checkFollowed(ctx, index, newest()); err != nil {
				return err
			}
			_ = send() // the status shows whether the index has heard
			announced = time.Now()
		}
		time.Sleep(pollInterval)
	}
}

// ErrOlderCopy reports a folder whose head the index has left behind, and will not acknowledge again.
var ErrOlderCopy = errors.New("the folder is an older copy")

// checkFollowed fails if the index has applied head, and has since undone or forgotten it, after advertisements that the folder lacks. No wait ends that.
func (c *chain) checkFollowed(ctx context.Context, index Index, head cid.Cid) error {
	seen, _ := index.reading(ctx, c.ID) // the caller asks again
	if !seen.Head.Defined() || c.Has(seen.Head) {
		return nil
	}
	if status, _ := index.status(ctx, seen.Head); !status.verdict() {
		return nil
	}
	known, _ := c.readAudience() // an announce reports a failure
	if status, _ := index.status(ctx, head); !status.heldBack() && (status.State != "unknown" || known[index.name()].Settled != head) {
		return nil
	}
	return fmt.Errorf("%w: it lacks advertisement %s, and the index has undone or forgotten its last change. Restore a newer copy, or publish a change to go on from this one", ErrOlderCopy, seen.Head)
}

// A NotAppliedError reports an advertisement that the index has passed over. That is final unless Owed is set.
type NotAppliedError struct {
	Status
	Ad cid.Cid
}

func (e *NotAppliedError) Error() string {
	return fmt.Sprintf("the advertisement was %s: %q", e.State, e.Reason)
}
