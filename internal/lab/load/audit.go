package load

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/synth"
)

// auditors is how many lookups an audit keeps in flight.
const auditors = 32

// A Find is a Lookup of a given hash. It may be called from any goroutine.
type Find func(h synth.Hash, done func(error))

// Finder returns a Find that asks r and checks the answer.
func Finder(r Reader, c *check.Checker, w *synth.World) Find {
	return func(h synth.Hash, done func(error)) {
		began := c.Begin()
		r.Find(w.Multihash(h), func(answer check.Answer, err error) {
			if err == nil {
				err = Judge(c, began, h, answer)
			}
			done(err)
		})
	}
}

// Wait makes one lookup and returns its error.
func (f Find) Wait(h synth.Hash) error {
	done := make(chan error, 1)
	f(h, func(err error) { done <- err })
	return <-done
}

// Audit looks up hashes until one is not answered rightly, and returns how many were.
func Audit(ctx context.Context, hashes []synth.Hash, find Find) (int64, error) {
	var right atomic.Int64
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(auditors)
	for _, h := range hashes {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			err := find.Wait(h)
			if err == nil {
				right.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return right.Load(), err
	}
	return right.Load(), context.Cause(ctx)
}
