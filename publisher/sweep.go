package publisher

import (
	"bytes"
	"cmp"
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
	strays   []Context
	refilled [][]byte
	// followed is the advertisement up to which the strays have their targets' metadata.
	followed cid.Cid
}

func (p *Publisher) newSweep() sweep {
	return sweep{chain: p.chain, withdrawals: p.withdrawals, followed: p.opened}
}

// isStray takes what the chain says of a temporary context. It gives a stray nothing but metadata.
func isStray(live []*fetch.Advertisement) bool {
	return !slices.ContainsFunc(live, func(ad *fetch.Advertisement) bool { return ad.Remove || ad.Entries.Defined() || targetOf(ad) != nil })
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
		if live := t.live[string(held.ContextID)]; isStray(live) {
			s.strays = append(s.strays, held)
		} else if isRefilled(live) {
			s.refilled = append(s.refilled, held.ContextID)
		}
	}
	maps.Copy(families, s.read)
	s.read = families
	return nil
}

// step appends what is due, and reports whether there was any.
func (s *sweep) step(ctx context.Context) (bool, error) {
	if moved, err := s.remove(ctx); moved || err != nil || len(s.strays) == 0 {
		return moved, err
	}
	return s.follow(ctx)
}

// follow passes new metadata on to the strays, since it holds for all of a context's content.
func (s *sweep) follow(ctx context.Context) (bool, error) {
	head, newest := cid.Undef, map[string][]byte{}
	_, err := s.chain.after(ctx, s.followed, func(ad *fetch.Advertisement) bool {
		if family := tag(ad.ContextID); newest[family] == nil && !ad.Remove {
			newest[family] = ad.Metadata
		}
		head = cmp.Or(head, ad.CID)
		return false
	})
	var ads []draft
	strays := slices.Clone(s.strays)
	for i, stray := range strays {
		if metadata := newest[familyOf(stray.ContextID)]; len(metadata) > 0 && !bytes.Equal(metadata, stray.Metadata) {
			ads, strays[i].Metadata = append(ads, addition(stray.ContextID, cid.Undef, metadata, nil)), metadata
		}
	}
	if err == nil && len(ads) > 0 {
		_, err = s.append(ctx, ads)
	}
	if err == nil {
		s.strays, s.followed = strays, cmp.Or(head, s.followed)
	}
	return len(ads) > 0, err
}

// append needs no basis, since nothing else adds to those contexts.
func (s *sweep) append(ctx context.Context, ads []draft) (ids []cid.Cid, err error) {
	err = s.chain.submit(ctx, &write{sign: func(e *extension) (err error) {
		ids, err = s.chain.extend(e, ads, nil)
		return err
	}})
	return ids, err
}

func (s *sweep) remove(ctx context.Context) (bool, error) {
	done, gone := s.withdrawals.pending(), slices.Clone(s.refilled)
	var kept []Context
	for _, stray := range s.strays {
		family := familyOf(stray.ContextID)
		removed, due := done[family]
		if due && !removed {
			open, err := s.chain.unfinished(ctx)
			if err != nil {
				return false, err
			}
			due = !slices.ContainsFunc(open, func(r replacement) bool { return familyOf(r.Temporary) == family })
		}
		if due {
			gone = append(gone, stray.ContextID)
		} else {
			kept = append(kept, stray)
			delete(done, family)
		}
	}
	cleared := map[string]cid.Cid{}
	for _, id := range gone {
		ids, err := s.append(ctx, []draft{removal(id)})
		if err != nil {
			return false, err
		}
		cleared[familyOf(id)] = ids[0]
	}
	s.strays, s.refilled = kept, nil
	s.withdrawals.finish(done, cleared, kept)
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
	return &sweeper{Publisher: p, sweep: p.newSweep()}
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
	_, err := s.sweep.step(ctx)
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
		s.cfg.Log.Warn("the index holds a context from a replacement that the folder lacks; it stays until its target is replaced or removed", "context", stray.ContextID)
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
	err = s.sweep.find(ctx, slices.DeleteFunc(slices.Clone(temporaries), func(held Context) bool {
		live := t.live[string(held.ContextID)]
		return !isStray(live) && !isRefilled(live)
	}))
	if err == nil {
		moved, err = s.sweep.step(ctx)
	}
	for _, stray := range s.sweep.strays {
		strays = append(strays, stray.ContextID)
	}
	return strays, moved, err
}
