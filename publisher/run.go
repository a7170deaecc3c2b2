package publisher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

// Run announces each new head, and asks after the advertisements that Wait is called for, until ctx ends. It announces again
// if the index has not heard, or has deleted the provider. It rides out failures, and logs them. Calls of it must not overlap.
func (p *Publisher) Run(ctx context.Context) {
	a := announcer{Publisher: p}
	for logged := ""; ctx.Err() == nil; {
		err := errors.Join(a.announce(ctx), p.waiters.poll(ctx, p.index, p.Head))
		p.waiters.noteTrouble(err)
		pause := pollInterval
		if err == nil {
			logged = ""
		} else if pause = time.Second; err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			p.cfg.Log.Warn("publishing to the index failed, and is tried again", "provider", p.ID(), "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// An announcer keeps the index told of the head.
type announcer struct {
	*Publisher
	// addr is nil until the index has shown that the chain is for it.
	addr      multiaddr.Multiaddr
	announced cid.Cid
	checkedAt time.Time
}

func (a *announcer) announce(ctx context.Context) (err error) {
	head, err := a.Head()
	if err != nil || !head.Defined() {
		return err
	}
	defer func() {
		if err != nil { // whatever answers next at the URL may be another index
			a.addr = nil
		}
	}()
	due := head != a.announced
	if a.addr == nil || time.Since(a.checkedAt) >= announceInterval {
		if err := a.checkIndex(ctx); err != nil {
			return err
		}
		due = due || a.needsRepeat(ctx)
	}
	if due {
		if err = a.index.announce(ctx, a.ID(), head, a.addr); err == nil {
			a.announced = head
		}
	}
	return err
}

// checkIndex fails unless the index at the URL is one that the chain is for, and notes that it has the chain once it does.
func (a *announcer) checkIndex(ctx context.Context) (err error) {
	if a.addr, err = a.address(ctx); err != nil {
		return err
	}
	known, err := a.chain.admit(ctx, a.index)
	if a.checkedAt = time.Now(); err == nil && !known.Confirmed {
		a.chain.confirm(ctx, a.index)
	}
	return err
}

// needsRepeat reports whether the last announce may have been lost, or the index may be waiting to retry.
func (a *announcer) needsRepeat(ctx context.Context) bool {
	status, _ := a.index.status(ctx, a.announced) // a failure calls for a repeat too
	return !status.verdict() && !status.underWay() || a.Deleted(ctx)
}

// Wait returns nil once an advertisement is acknowledged: the index holds it durably, and every lookup shows it. It returns
// a *NotAppliedError if the index has gone past it for good. Run must be going meanwhile. The advertisement may be an earlier
// process's, but Hushdex forgets a removal, and what it removed, some time after 10,000 more have followed. Wait then reports it as skipped.
func (p *Publisher) Wait(ctx context.Context, ad cid.Cid) error {
	if !ad.Defined() || ad.Type() != cid.DagJSON || !p.Has(ad) {
		return fmt.Errorf("%s is no advertisement of this chain", ad)
	}
	head, err := p.Head()
	if err != nil {
		return err
	}
	return p.waiters.wait(ctx, ad, head)
}
