package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A sweep removes the temporary contexts that would outlive their targets: strays, and those that release 949f21bb has refilled.
type sweep struct {
	chain       *chain
	withdrawals *withdrawals
	// read has the results of familyOf for which the whole chain has been read.
	read map[string]bool
	// strays and refilled have been found, and not yet removed.
	strays, refilled [][]byte
}

// isRefilled reports whether a temporary context was added to after its removal. Its target got the same.
func isRefilled(live []*fetch.Advertisement) bool { return len(live) > 1 && live[0].Remove }

// find takes the temporary contexts that the index holds.
func (s *sweep) find(ctx context.Context, temporaries []Context) error {
	if len(temporaries) == 0 {
		return nil
	}
	open, err := s.chain.unfinished(ctx)
	temporaries = slices.DeleteFunc(slices.Clone(temporaries), func(held Context) bool {
		return s.read[familyOf(held.ContextID)] || slices.ContainsFunc(open, func(r replacement) bool { return bytes.Equal(r.Temporary, held.ContextID) })
	})
	if err != nil || len(temporaries) == 0 {
		return err
	}
	families := map[string]bool{}
	for _, held := range temporaries {
		families[familyOf(held.ContextID)] = true
	}
	t, err := s.chain.partOfTail(ctx, cid.Undef, families)
	if err != nil {
		return err
	}
	for _, held := range temporaries {
		if live := t.live[string(held.ContextID)]; len(live) == 0 {
			s.strays = append(s.strays, held.ContextID)
		} else if isRefilled(live) {
			s.refilled = append(s.refilled, held.ContextID)
		}
	}
	maps.Copy(families, s.read)
	s.read = families
	return nil
}

// remove appends the removals that are due, and reports whether there were any.
func (s *sweep) remove(ctx context.Context) (bool, error) {
	done, gone := s.withdrawals.pending(), slices.Clone(s.refilled)
	var kept [][]byte
	for _, stray := range s.strays {
		family := familyOf(stray)
		removed, due := done[family]
		if due && !removed {
			open, err := s.chain.unfinished(ctx)
			if err != nil {
				return false, err
			}
			due = !slices.ContainsFunc(open, func(r replacement) bool { return familyOf(r.Temporary) == family })
		}
		if due {
			gone = append(gone, stray)
		} else {
			kept = append(kept, stray)
			delete(done, family)
		}
	}
	cleared := map[string]cid.Cid{}
	if len(gone) > 0 { // nothing adds to those contexts any more, so nothing can overtake this
		err := s.chain.submit(ctx, &write{sign: func(e *extension) error {
			for _, id := range gone {
				if _, err := s.chain.extend(e, []draft{removal(id)}, nil); err != nil {
					return err
				}
				cleared[familyOf(id)] = e.head
			}
			return nil
		}})
		if err != nil {
			return false, err
		}
	}
	s.strays, s.refilled = kept, nil
	s.withdrawals.finish(done, cleared)
	return len(gone) > 0, nil
}

const lookInterval = time.Second

// A sweeper keeps a sweep going for Run. It lists the temporary contexts only until the index has finished with the chain as it was opened.
type sweeper struct {
	*Publisher
	sweep    sweep
	lookedAt time.Time
	// looked is set once the index has listed them, or shown that it cannot, and over after the last look.
	looked, over bool
}

func (p *Publisher) newSweeper() *sweeper {
	return &sweeper{Publisher: p, sweep: sweep{chain: p.chain, withdrawals: p.withdrawals}}
}

func (s *sweeper) step(ctx context.Context) error {
	if !s.over && time.Since(s.lookedAt) >= lookInterval {
		if err := s.look(ctx); err != nil {
			return err
		}
	}
	if !s.looked {
		return nil
	}
	_, err := s.sweep.remove(ctx)
	return err
}

func (s *sweeper) look(ctx context.Context) error {
	head, err := s.Head()
	if err != nil || !head.Defined() {
		return err
	}
	s.lookedAt = time.Now()
	var status Status
	for _, ad := range []cid.Cid{s.opened, head} {
		if ad.Defined() && !status.verdict() {
			status, _ = s.index.status(ctx, ad) // without a verdict, it looks again
		}
	}
	temporaries, unlisted := s.index.temporaries(ctx, s.ID())
	known := len(s.sweep.strays)
	if err := s.sweep.find(ctx, temporaries); err != nil {
		return err
	}
	for _, stray := range s.sweep.strays[known:] {
		s.cfg.Log.Warn("the index holds a context from a replacement that the folder lacks; it stays until its target is replaced or removed", "context", stray)
	}
	s.over = status.verdict() && (unlisted == nil || status.Indexed && !status.listed())
	s.looked = s.looked || s.over || unlisted == nil || errors.Is(unlisted, ErrNotSupported) && status.verdict()
	if !s.looked && status.listed() {
		return fmt.Errorf("listing the temporary contexts: %w", unlisted)
	}
	return nil
}

// clearStrays sweeps for Settle, and returns the strays that must stay. Moved is as in appendStages.
func (s *settling) clearStrays(ctx context.Context, t *tail, temporaries []Context) (strays [][]byte, moved bool, err error) {
	sweep := sweep{chain: s.chain, withdrawals: s.withdrawals}
	err = sweep.find(ctx, slices.DeleteFunc(slices.Clone(temporaries), func(held Context) bool {
		live := t.live[string(held.ContextID)]
		return len(live) > 0 && !isRefilled(live)
	}))
	if err == nil {
		moved, err = sweep.remove(ctx)
	}
	return sweep.strays, moved, err
}
