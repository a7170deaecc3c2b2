package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	// Entries are fetched ahead of their use: at most this many pieces, and about this many bytes.
	fetchesAhead = 16
	bytesAhead   = 2 << 20
	// refusalPatience is how long a publisher must keep refusing entries before they count as withdrawn.
	refusalPatience = 2 * time.Second
)

// ingest adds all of one advertisement to steps.
func (a *applier) ingest(j *job) error {
	if !j.fetches() {
		return a.add(j, nil, nil)
	}
	for {
		piece, err := a.await(j)
		if err := cmp.Or(err, a.ctx.Err()); err != nil {
			return err
		}
		if j.err != nil {
			return a.failed(j, j.err)
		}
		at, used := j.cursor, min(j.used, len(piece.Hashes))
		var resume []byte
		if len(piece.Next) > 0 {
			j.cursor, j.used, resume = piece.Next, 0, resumeAt(piece.Next, 0)
			a.fetch(j)
		}
		for hashes := piece.Hashes[used:]; ; {
			n, err := a.room(j, hashes)
			if err != nil {
				return hitchAt(j.op.Ad.CID, "sealing advertisement %s: %w", j.op.Ad.CID, err)
			}
			if n == len(hashes) {
				if err := a.add(j, hashes, resume); err != nil || resume == nil {
					return err
				}
				break
			}
			used += n
			if err := a.add(j, hashes[:n], resumeAt(at, used)); err != nil {
				return err
			}
			hashes = hashes[n:]
		}
	}
}

// await returns j's next piece, or leaves the reason in j.err. It keeps the fetches for the jobs after j going.
func (a *applier) await(j *job) (fetch.Piece, error) {
	if err := a.turn.prepare(a.ctx); err != nil {
		return fetch.Piece{}, err
	}
	if j.fetched == nil {
		a.fetch(j)
	}
	for _, next := range a.jobs[1:min(len(a.jobs), 4*a.window)] {
		if len(a.fetches) < a.window && next.fetched == nil && next.fetches() {
			a.fetch(next)
		}
	}
	if !a.turn.soon(j.fetched) {
		// Neither other chains nor this one's earlier advertisements should wait for it.
		a.turn.give()
		if len(a.draft.Ops) > 0 {
			if err := a.flush(); err != nil {
				return fetch.Piece{}, err
			}
		}
	}
	j.fetched()
	a.fetches = slices.DeleteFunc(a.fetches, func(other *job) bool { return other == j })
	piece, size := j.piece, 1
	j.piece = fetch.Piece{}
	for _, h := range piece.Hashes {
		size += 2 * len(h) // it took about as much again to fetch
	}
	a.window = max(min(2*a.window, fetchesAhead, bytesAhead/size), 2)
	return piece, a.turn.take(a.ctx)
}

func (a *applier) fetch(j *job) {
	if j.read == nil {
		j.read = a.Source.Entries(j.op.Ad.Entries)
	}
	ad := j.op.Ad.CID
	confirm := a.withdrawing || ad == a.refused && a.Runtime.Now().Sub(a.refusedSince) >= refusalPatience
	a.fetches = append(a.fetches, j)
	j.fetched = a.Runtime.Start(func() {
		j.piece, j.err = j.read(a.ctx, j.cursor)
		if confirm && errors.Is(j.err, fetch.ErrRefused) {
			if _, err := a.Source.Advertisement(a.ctx, ad); err == nil {
				j.piece, j.err = j.read(a.ctx, j.cursor)
				j.confirmed = errors.Is(j.err, fetch.ErrRefused)
			}
		}
	})
}

// failed decides what becomes of an advertisement whose next piece could not be read.
func (a *applier) failed(j *job, err error) error {
	ad := j.op.Ad.CID
	hopeless := errors.Is(err, fetch.ErrMalformed) || errors.Is(err, fetch.ErrLimit)
	refused := errors.Is(err, fetch.ErrRefused)
	switch {
	case hopeless && !j.op.Continues:
		a.unplan(j)
		j.op = ledger.Op{Action: ledger.Reject, Ad: ledger.Ad{CID: ad, Invalid: reason(fmt.Errorf("entries: %w", err))}}
		return a.add(j, nil, nil)
	case refused && j.confirmed:
		if removed, err := a.removedLater(j); err != nil {
			return a.spoilt(err)
		} else if removed {
			a.unplan(j)
			a.withdrawing = true
			j.op = ledger.Op{Action: ledger.Supersede, Ad: j.op.Ad, Reason: "its entries are refused, and a later advertisement removes its context"}
			return a.add(j, nil, nil)
		}
	case refused && a.withdrawing && !j.retried:
		j.fetched, j.retried = nil, true // it was fetched ahead, without being confirmed
		return a.ingest(j)
	}
	if !refused {
		a.refused = cid.Undef
	} else if a.refused != ad {
		a.refused, a.refusedSince = ad, a.Runtime.Now()
	}
	return hitchAt(ad, "fetching the entries of advertisement %s: %w", ad, err)
}

// unplan withdraws the guess that j's entries will be there for later jobs to reuse.
func (a *applier) unplan(j *job) {
	a.planned[0][j.context] = outlook{removed: true}
	for _, next := range a.jobs[1:] {
		if next.context == j.context && next.op.Action == ledger.Reuse {
			next.op.Action = ledger.Apply
		}
	}
}

// removedLater reports whether a sound advertisement after j removes its context.
func (a *applier) removedLater(j *job) (bool, error) {
	for _, next := range a.jobs[1:] {
		if next.context == j.context && next.op.Action == ledger.Apply && next.op.Ad.Remove {
			return true, nil
		}
	}
	if a.kept == nil {
		a.kept = map[contextKey]bool{}
		for _, next := range a.jobs {
			a.kept[next.context] = true
		}
		if err := a.backlog.findRemovals(a.later, a.kept); err != nil {
			return false, err
		}
	}
	return !a.kept[j.context], nil
}
