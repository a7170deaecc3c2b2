package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// Wait returns nil once an advertisement is acknowledged: the index holds it durably, and every lookup shows it. It returns
// a *NotAppliedError if the index has gone past it. For a replacement, it waits for every stage, so the old content
// is then gone too. Run must be going meanwhile. The advertisement may be an earlier process's, but Hushdex forgets
// a removal, and what it removed, some time after 10,000 more have followed. Wait then reports it as skipped.
func (p *Publisher) Wait(ctx context.Context, ad cid.Cid) error {
	if !ad.Defined() || ad.Type() != cid.DagJSON || !p.Has(ad) {
		return fmt.Errorf("%s is no advertisement of this chain", ad)
	}
	first, err := p.chain.advertisement(ad)
	if err != nil {
		return err
	} else if target := targetOf(first); target != nil {
		return p.waitForReplacement(ctx, first, target)
	}
	status, err := p.waitFor(ctx, ad)
	if err != nil || !first.Remove {
		return err
	}
	return p.waitForStrays(ctx, ad, status, first.ContextID)
}

func (p *Publisher) waitFor(ctx context.Context, ad cid.Cid) (Status, error) {
	head, err := p.Head()
	if err != nil {
		return Status{}, err
	}
	return p.waiters.wait(ctx, ad, head)
}

// waitForStrays takes the advertisement that began the withdrawal of a context, and the status that ended it.
func (p *Publisher) waitForStrays(ctx context.Context, began cid.Cid, status Status, target []byte) error {
	if !status.listed() {
		return nil
	}
	ad, err := p.withdrawals.await(ctx, target)
	if errors.Is(err, errStrayStays) { // The withdrawal is an earlier process's.
		if newer, unknown := p.followsLostBranches(ctx, began); !newer {
			return errors.Join(err, unknown)
		}
		p.withdrawals.note([]Change{{ContextID: target, Replace: true}})
		ad, err = p.withdrawals.await(ctx, target)
	}
	if ad.Defined() {
		if _, err = p.waitFor(ctx, ad); p.chain.isForgotten(err) {
			return nil
		}
	}
	return err
}

// waitForReplacement follows the entries of a first stage into the target, until their temporary context is removed.
func (p *Publisher) waitForReplacement(ctx context.Context, first *fetch.Advertisement, target []byte) (err error) {
	var stages []*fetch.Advertisement
	var successor cid.Cid
	for read, emptied, moved := first.Previous, false, false; ; {
		if stages, read, err = p.chain.stagesAfter(ctx, read, first, target); err != nil {
			return err
		}
		for i, ad := range stages {
			moves := func(later *fetch.Advertisement) bool { return !later.Remove && bytes.Equal(later.ContextID, target) }
			if targetOf(ad) != nil && !bytes.Equal(ad.ContextID, first.ContextID) {
				successor = ad.CID
			}
			// A second stage proves that the index took the first, which it may have forgotten since.
			if targetOf(ad) != nil && (ad.CID != first.CID || slices.ContainsFunc(stages, moves)) {
				continue
			}
			status, err := p.waitFor(ctx, ad.CID)
			if _, passed := errors.AsType[*NotAppliedError](err); passed && ad.CID == first.CID {
				return p.waitForRepeat(ctx, first, target, err)
			} else if err != nil && (!ad.Remove || !p.chain.isForgotten(err)) {
				return err
			}
			switch {
			case !ad.Remove:
				moved = emptied
			case bytes.Equal(ad.ContextID, target):
				emptied = true
			case moved:
				return p.waitForStrays(ctx, first.CID, status, target)
			case successor.Defined(): // which withdraws the old content in this one's place
				return p.Wait(ctx, successor)
			case i+1 == len(stages):
				return &NotAppliedError{Status{State: "superseded", Reason: "advertisements that the folder lacks have ended the replacement"}, first.CID}
			default: // so does a removal of the target
				return p.Wait(ctx, stages[i+1].CID)
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: the replacement's next stage is not yet published", context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
}

// waitForRepeat goes on with a first stage that was passed over and sent again. If it was not, it returns passed.
func (p *Publisher) waitForRepeat(ctx context.Context, first *fetch.Advertisement, target []byte, passed error) error {
	repeats, err := p.chain.after(ctx, first.CID, func(ad *fetch.Advertisement) bool {
		return bytes.Equal(ad.ContextID, first.ContextID) && !ad.Remove && ad.Entries == first.Entries
	})
	if err != nil || len(repeats) == 0 {
		return cmp.Or(err, passed)
	}
	return p.waitForReplacement(ctx, repeats[0], target)
}

// stagesAfter returns the head and, of the advertisements after mark, a replacement's own, and those that may override it.
func (c *chain) stagesAfter(ctx context.Context, mark cid.Cid, first *fetch.Advertisement, target []byte) (stages []*fetch.Advertisement, head cid.Cid, err error) {
	stages, err = c.after(ctx, mark, func(ad *fetch.Advertisement) bool {
		switch head = cmp.Or(head, ad.CID); {
		case bytes.Equal(ad.ContextID, first.ContextID):
			return ad.Remove || ad.CID == first.CID
		case bytes.Equal(ad.ContextID, target):
			return ad.Remove || ad.Entries == first.Entries
		}
		return bytes.Equal(targetOf(ad), target)
	})
	return stages, cmp.Or(head, mark), err
}
