package publish

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

const (
	pollInterval     = 100 * time.Millisecond
	announceInterval = 5 * time.Second
	requestTimeout   = 10 * time.Second
)

// A Status is what an index says about an advertisement.
type Status struct {
	Indexed bool
	// State and Reason are text from the index. Other indexers send neither.
	State, Reason string
}

// listed reports an acknowledgement by an index that can also list contexts. Others answer that request in many ways.
func (s Status) listed() bool { return s.Indexed && s.State != "" }

// passedOver reports that the index has gone on without the advertisement, for good.
func (s Status) passedOver() bool {
	return s.State == "rejected" || s.State == "skipped" || s.State == "superseded"
}

// firstStatus returns the status of ads[0]. The skip of a missing advertisement loses the unread ones before
// it, which stay unknown. So one that is unknown after the index has finished with the last counts as skipped.
func (x Index) firstStatus(ctx context.Context, ads []cid.Cid) (Status, error) {
	status, err := x.status(ctx, ads[0])
	if err != nil || status.State != "unknown" || len(ads) == 1 {
		return status, err
	}
	if last, err := x.status(ctx, ads[len(ads)-1]); err != nil || !last.Indexed && !last.passedOver() {
		return status, err
	}
	if status, err = x.status(ctx, ads[0]); err == nil && status.State == "unknown" {
		status = Status{State: "skipped", Reason: "the index has gone past it, and does not know it"}
	}
	return status, err
}

// Await announces that the chain is served at addr, and returns once the index
// has acknowledged each of ads, which end in the head. If the first announce is accepted, it rides
// out errors until ctx ends. It reports each status that it sees.
func (c *Chain) Await(ctx context.Context, index Index, addr multiaddr.Multiaddr, ads []cid.Cid, report func(Status)) error {
	send := func() error { return index.announce(ctx, c.ID, ads[len(ads)-1], addr) }
	if err := send(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	announced := time.Now()
	for {
		status, err := index.firstStatus(ctx, ads)
		if err != nil {
			status = Status{State: "no status", Reason: err.Error()}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if status.Indexed && len(ads) > 1 {
			ads = ads[1:]
			continue
		}
		report(status)
		if status.passedOver() {
			return &NotAppliedError{status, ads[0]}
		}
		switch status.State {
		case "queued", "in-progress":
		default: // the announce may have been lost, or the index may be waiting to retry
			if !status.Indexed && time.Since(announced) >= announceInterval {
				_ = send() // the status shows whether the index has heard
				announced = time.Now()
			}
		}
		if status.Indexed {
			return nil
		}
		time.Sleep(pollInterval)
	}
}

// A NotAppliedError reports an advertisement that the index has passed over for good.
type NotAppliedError struct {
	Status
	Ad cid.Cid
}

func (e *NotAppliedError) Error() string {
	return fmt.Sprintf("the advertisement was %s: %q", e.State, e.Reason)
}
