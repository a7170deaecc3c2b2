package publisher

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
)

// Run announces each new head, asks after the advertisements that Wait is called for, and finishes the replacements that any
// process has begun for its index, until ctx ends. It announces again if the index has not heard, or has deleted the provider.
// It rides out failures, and logs them. Calls of it must not overlap.
func (p *Publisher) Run(ctx context.Context) {
	p.chain.packs.Upgrade() // this is the folder's service, so none of an earlier release needs to read it
	a, f := announcer{Publisher: p}, finisher{Publisher: p}
	var finishing sync.WaitGroup
	defer finishing.Wait()
	finishing.Go(func() { p.repeat(ctx, f.finish) })
	finishing.Go(func() { p.repeat(ctx, p.newSweeper().step) })
	p.repeat(ctx, func(ctx context.Context) error {
		err := errors.Join(a.announce(ctx), p.waiters.poll(ctx, p.index, p.Head))
		p.waiters.noteTrouble(err)
		return err
	})
}

// repeat calls step until ctx ends, and logs each new failure.
func (p *Publisher) repeat(ctx context.Context, step func(context.Context) error) {
	for logged := ""; ctx.Err() == nil; {
		err, pause := step(ctx), pollInterval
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
	announced cid.Cid
	checkedAt time.Time
}

func (a *announcer) announce(ctx context.Context) error {
	head, err := a.Head()
	if err != nil || !head.Defined() || head == a.announced && time.Since(a.checkedAt) < announceInterval {
		return err
	}
	s, err := a.newSettling(ctx, nil) // whatever answers at the URL may be another index than last time
	if err != nil {
		return err
	}
	if !a.announced.Defined() {
		if err := s.beforeFirstAnnounce(ctx); err != nil {
			return err
		}
	}
	if head != a.announced || a.needsRepeat(ctx) {
		if err := a.index.announce(ctx, a.ID(), head, s.addr); err != nil {
			return err
		}
	}
	a.announced, a.checkedAt = head, time.Now()
	return nil
}

// needsRepeat reports whether the last announce may have been lost, or the index may be waiting to retry.
func (a *announcer) needsRepeat(ctx context.Context) bool {
	status, _ := a.index.status(ctx, a.announced) // a failure calls for a repeat too
	return !status.verdict() && !status.underWay() || a.Deleted(ctx)
}
