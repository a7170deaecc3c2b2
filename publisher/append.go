package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// maxChanges bounds those of one call, and about how many share one write.
const maxChanges = 10_000

// A request is one call of Append, once its hashes have been read.
type request struct {
	to       *recipient
	changes  []Change
	receipts []Receipt
	// chunks are still to be saved.
	chunks []block
	// temporaries are those that the index listed before a removal.
	temporaries []Context
}

// Append adds the advertisements of at least one change, for a recipient, which may be nil.
// If it fails, the chain is as it was, unless the error is an *UnknownOutcomeError.
func (c *chain) Append(ctx context.Context, to *recipient, changes ...Change) ([]Receipt, error) {
	if len(changes) > maxChanges {
		return nil, fmt.Errorf("one call may publish %d changes, and this one has %d", maxChanges, len(changes))
	}
	r := &request{to: to, changes: changes, receipts: make([]Receipt, len(changes))}
	for i, change := range changes {
		if err := change.check(); err != nil {
			return nil, err
		} else if change.readsChain() && len(changes) > 1 {
			return nil, errors.New("a change with Replace, Prepare or Decide must be published by itself")
		}
		if change.Hashes != nil {
			unsaved, err := c.putEntries(ctx, change.Hashes, &r.receipts[i])
			if err != nil {
				return nil, err
			}
			r.chunks = append(r.chunks, unsaved...)
		}
	}
	first := changes[0]
	// Changes that share a write do not wait for the index.
	if to != nil && first.readsChain() && first.Remove {
		r.temporaries = c.survey(ctx, to.index)
	}
	for {
		switch err := c.tryAppend(ctx, r); {
		case errors.Is(err, errUnlisted):
			if err := c.Address(ctx, to); err != nil {
				return nil, err
			}
		case errors.Is(err, errOvertaken):
		case err != nil:
			return nil, err
		default:
			return r.receipts, nil
		}
	}
}

func (c *chain) tryAppend(ctx context.Context, r *request) (err error) {
	changes := slices.Clone(r.changes)
	w := &write{chunks: r.chunks, sign: func(e *extension) error { return c.signChanges(ctx, e, r, changes) }}
	change := &changes[0]
	if !change.readsChain() {
		return c.submit(ctx, w)
	}
	if w.basis, err = c.Head(); err == nil && change.Prepare != nil {
		err = change.Prepare(change)
	}
	if err != nil {
		return err
	}
	w.see = func(ad *fetch.Advertisement) error {
		if change.Prepare != nil && familyOf(ad.ContextID) == familyOf(change.ContextID) && (ad.Remove || !bytes.Equal(ad.Metadata, change.Metadata)) {
			return errOvertaken
		}
		return nil
	}
	return c.submit(ctx, w)
}

// signChanges drafts each change from the chain as those before it leave it, and lists its advertisements in its receipt.
func (c *chain) signChanges(ctx context.Context, e *extension, r *request, changes []Change) (err error) {
	var index string
	if r.to != nil {
		index = r.to.index.name()
		if err := c.enrol(r.to, e.head); err != nil {
			return err
		}
	}
	for i, change := range changes {
		if err := cmp.Or(decide(&change), context.Cause(ctx)); err != nil {
			return err
		}
		if change.Replace && len(e.replacing(change.ContextID)) >= maxUnfinished {
			return ErrTooManyReplacements
		}
		receipt, entries := &r.receipts[i], cid.Undef
		if len(receipt.Chunks) > 0 {
			entries = receipt.Chunks[len(receipt.Chunks)-1]
		}
		drafts := e.drafts(change, entries, index, r.temporaries)
		if receipt.Ads, err = c.extend(e, drafts, change.Addrs); err != nil {
			return err
		}
		if change.Replace {
			receipt.notices = len(drafts) - 1
		}
	}
	return nil
}

// decide completes a change.
func decide(change *Change) (err error) {
	if change.Decide != nil {
		err = change.Decide(change)
	}
	if err == nil && len(change.ContextID) > 0 && !change.Remove && len(change.Metadata) == 0 {
		err = errors.New("a context needs metadata, which tells readers how to get its content")
	}
	return err
}
