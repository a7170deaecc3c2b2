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
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// remembered is how many advertisements back an index is taken to know of a removal.
const remembered = 1000

// Settled says that all of a chain is in force.
type Settled struct {
	Head cid.Cid
	// Strays are temporary contexts from a lost branch that may be all that holds some content, and so were left.
	Strays [][]byte
	// Lapsed are the contexts whose replacements a lost branch has ended, and that were left as the index has them.
	Lapsed [][]byte
}

// A settling is one call of Settle, or one try by Run to finish some replacements.
type settling struct {
	*chain
	to     *recipient
	index  Index
	addr   multiaddr.Multiaddr
	report func(Status)
	// mark is where the check starts.
	mark cid.Cid
	// families, unless nil, are the results of familyOf to which the work is confined.
	families map[string]bool
	sweep    sweep
	// verdicts has nil for an advertisement that is in force, and the error of one that was passed over.
	verdicts map[cid.Cid]error
	// filled has the targets that it has given their new content, and withdrawn the temporary contexts that a lost branch has removed.
	filled, withdrawn map[string]bool
	// outrun has those that chain.outrun returned.
	outrun map[string]bool
	lapsed [][]byte
	// lists is whether the index lists contexts.
	lists, confirmed bool
}

// newSettling fails unless the chain, which must not be empty, may go to the index.
func (p *Publisher) newSettling(ctx context.Context, report func(Status)) (*settling, error) {
	entry, err := p.chain.admit(ctx, p.to)
	if err != nil {
		return nil, err
	}
	if report == nil {
		report = func(Status) {}
	}
	addr, err := p.Addr()
	return &settling{
		chain: p.chain, to: p.to, index: p.index, addr: addr, report: report, sweep: p.newSweep(), mark: entry.Settled, confirmed: entry.Confirmed,
		verdicts: map[cid.Cid]error{}, filled: map[string]bool{}, withdrawn: map[string]bool{},
	}, err
}

func (s *settling) readTail(ctx context.Context) (*tail, error) {
	t, err := s.partOfTail(ctx, s.mark, s.families)
	if err != nil || s.families == nil {
		return t, err
	}
	if own, err := s.owedTo(s.index, t.replacements); err != nil || len(own) < len(t.replacements) {
		return nil, cmp.Or(err, errOvertaken)
	}
	return t, nil
}

func (s *settling) run(ctx context.Context) (Settled, error) {
	t, err := s.readTail(ctx)
	if err != nil {
		return Settled{}, err
	}
	if err := s.noteOutrun(ctx, t); err != nil {
		return Settled{}, err
	}
	// Replacements that other runs start later are theirs to wait for.
	mine := slices.Clone(t.replacements)
	for {
		err := s.await(ctx, t)
		if errors.Is(err, errUnblocked) {
			if t, err = s.readTail(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			return Settled{}, err
		}
		temporaries, err := []Context(nil), ErrNotSupported
		if failed := s.recheck(ctx, t); failed != nil {
			err = fmt.Errorf("asking after a replacement: %s", failed.Error())
		} else if s.lists {
			temporaries, err = s.index.temporaries(ctx, s.ID)
		}
		if ctx.Err() != nil {
			return Settled{}, context.Cause(ctx)
		} else if err != nil && !errors.Is(err, ErrNotSupported) {
			s.report(Status{State: "no status", Reason: err.Error()})
			time.Sleep(pollInterval)
			continue
		}
		appended, err := s.appendStages(ctx, t, familiesOf(mine), temporaries, err == nil)
		if err != nil {
			return Settled{}, err
		}
		next, err := s.readTail(ctx)
		if err == nil && s.families != nil && !s.confineToNewest(next, mine) {
			return Settled{}, nil
		}
		var strays [][]byte
		if err == nil && !appended && s.families == nil {
			if strays, appended, err = s.clearStrays(ctx, next, temporaries); err == nil && !appended {
				appended, err = s.repeatAddrs(ctx, t)
			}
		}
		if err != nil {
			return Settled{}, err
		}
		failure, overtaken := s.failure(t, next)
		switch {
		case appended || overtaken:
		case failure != nil:
			return Settled{}, failure
		case slices.ContainsFunc(mine, func(r replacement) bool { return len(t.replacing(r.Target)) > 0 }):
		default:
			if len(t.replacements) == 0 && s.families == nil {
				_ = s.note(s.index, func(m *member) { m.Settled = t.head }) // without it the next run checks more
			}
			return Settled{t.head, strays, s.lapsed}, nil
		}
		if t, err = s.readTail(ctx); err != nil {
			return Settled{}, err
		}
	}
}

// await gets a verdict on each advertisement of t that still matters.
func (s *settling) await(ctx context.Context, t *tail) error {
	var ads []cid.Cid
	live, forgettable := map[cid.Cid]bool{}, map[cid.Cid]bool{}
	for _, list := range t.live {
		for _, ad := range list {
			live[ad.CID] = true
		}
	}
	for i, ad := range t.ads {
		if _, judged := s.verdicts[ad.CID]; judged || !live[ad.CID] {
			continue
		}
		if forgettable[ad.CID] = !ad.Entries.Defined(); forgettable[ad.CID] && len(t.ads)-i > remembered {
			s.verdicts[ad.CID] = nil
		} else {
			ads = append(ads, ad.CID)
		}
	}
	if len(t.ads) == 0 || len(ads) > 0 && !live[t.head] { // which is what must be announced
		ads, forgettable[t.head] = append(ads, t.head), true
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	looked := time.Now()
	for len(ads) > 0 {
		err := s.Await(ctx, s.index, s.addr, ads, func(status Status) {
			s.observe(ctx, status)
			if len(t.replacements) > 0 && status.State == "waiting" && time.Since(looked) >= blockInterval {
				if err := s.unblock(ctx); err != nil {
					stop(err)
				}
				looked = time.Now()
			}
		})
		done := len(ads)
		passed, final := errors.AsType[*NotAppliedError](err)
		if final {
			done = slices.Index(ads, passed.Ad) + 1
			if forgettable[passed.Ad] && s.isForgotten(err) { // others have gone on publishing
				err = nil
			}
		} else if err != nil {
			return err
		}
		for _, ad := range ads[:done] {
			s.verdicts[ad] = nil
		}
		s.verdicts[ads[done-1]], ads = err, ads[done:]
	}
	return nil
}

// isForgotten reports whether err is for an advertisement that the index does not know, and that is by now too far back to be remembered.
func (c *chain) isForgotten(err error) bool {
	passed, final := errors.AsType[*NotAppliedError](err)
	if !final || passed.Status != gonePast {
		return false
	}
	depth := 0
	for ad, err := range c.advertisements() {
		if depth++; err != nil || ad.CID == passed.Ad || depth > remembered {
			break
		}
	}
	return depth > remembered
}

// observe notes that the index has the chain as soon as it shows that, since the run may not get to its end.
func (s *settling) observe(ctx context.Context, status Status) {
	s.report(status)
	s.lists = s.lists || status.listed()
	if !s.confirmed && (status.Indexed || !slices.Contains([]string{"", "unknown", "no status"}, status.State)) {
		m, _ := s.recognise(ctx, s.index) // the next status tries again
		s.confirmed = m.Confirmed
	}
}

func (s *settling) inForce(ads []*fetch.Advertisement) bool {
	return !slices.ContainsFunc(ads, func(ad *fetch.Advertisement) bool {
		err, judged := s.verdicts[ad.CID]
		return !judged || err != nil
	})
}

// failure returns the errors of what was passed over in t and still matters in next, and whether any other was passed over.
func (s *settling) failure(t, next *tail) (failure error, overtaken bool) {
	if len(t.ads) == 0 {
		return s.verdicts[s.mark], false
	}
	for _, ad := range t.ads {
		same := func(other *fetch.Advertisement) bool { return other.CID == ad.CID }
		err, id := s.verdicts[ad.CID], ad.ContextID
		if err == nil || !slices.ContainsFunc(t.live[string(id)], same) {
			continue
		}
		target := targetOf(ad)
		if target != nil {
			id = target
		}
		was, _ := t.newest(id)
		if now, replacing := next.newest(id); replacing && !now.is(was) || !slices.ContainsFunc(next.live[string(ad.ContextID)], same) {
			overtaken = true
			continue
		} else if target != nil && !bytes.Equal(ad.ContextID, was.Temporary) && replacing {
			continue // it is overridden, and its successor's outcome counts
		}
		if len(id) == 0 {
			err = fmt.Errorf("%w. Give --addr again", err)
		} else {
			err = fmt.Errorf("%w. Context %q is not as published until you --replace or --remove it", err, id)
		}
		failure = errors.Join(failure, err)
	}
	return failure, overtaken
}

// appendStages appends each stage that is due in some families, by the verdicts on t. Temporaries were listed after those came, if the index lists any.
// It reports whether the chain has moved on, by that or by a change that came first.
func (s *settling) appendStages(ctx context.Context, t *tail, families map[string]bool, temporaries []Context, listed bool) (moved bool, err error) {
	var ads []draft
	var staged, lapsed, inForce []replacement
	owed := s.sweep.withdrawals.pending()
	for _, r := range t.replacements {
		if !t.isNewest(r) || !families[familyOf(r.Temporary)] {
			continue
		}
		sent := t.live[string(r.Temporary)]
		staged = append(staged, r)
		switch {
		case s.withdrawn[string(r.Temporary)], s.outrun[string(r.Temporary)], listed && s.inForce(sent) && !lists(temporaries, r.Temporary):
			// A lost branch has ended the replacement, and may have changed the target since.
			if needed, err := s.mayBeNeeded(ctx, t, r, temporaries); err != nil {
				return false, err
			} else if needed {
				s.verdicts[sent[0].CID] = errLacksAdditions
			} else {
				ads, lapsed = append(ads, removeTemporaries(t.replacing(r.Target))...), append(lapsed, r)
			}
		case s.inForce(sent) && (!r.Emptied || s.inForce(t.live[string(r.Target)])):
			stage, err := s.safeStage(ctx, t, r, temporaries)
			if err != nil {
				return false, err
			}
			if _, own := owed[tag(r.Target)]; own && len(stage) > 0 { // first, or the quota would have to fit them too
				ads = append(ads, t.removeStrays(r.Target, temporaries)...)
			}
			if ads = append(ads, stage...); len(stage) > 0 && len(t.overriddenBy(r)) > 0 {
				inForce = append(inForce, r)
			}
		}
	}
	if len(ads) == 0 {
		return false, nil
	}
	if ads, err = s.commit(ctx, t.head, ads, s.missedAddrs(ctx, t), staged...); errors.Is(err, errOvertaken) {
		err = nil
	}
	if err == nil && len(inForce) > 0 { // a newer replacement may have kept the stage out
		err = s.dropOverridden(ctx, inForce)
	}
	for _, r := range lapsed {
		if slices.ContainsFunc(ads, func(d draft) bool { return bytes.Equal(d.ContextID, r.Temporary) }) {
			s.lapsed = append(s.lapsed, r.Target)
		}
	}
	for _, d := range ads {
		s.filled[string(d.ContextID)] = !d.IsRm
	}
	return true, err
}

// recheck asks again after the first stages of t. A lost branch may have removed a temporary context that an addition on this
// branch has brought back. The index tells that only once it has seen the fork, which may be after its first verdict.
// And an index that has been restored since that verdict may have yet to read the stage again.
func (s *settling) recheck(ctx context.Context, t *tail) error {
	for _, r := range t.replacements {
		first := t.live[string(r.Temporary)][0]
		status, err := s.index.status(ctx, first.CID)
		if err != nil {
			return err
		}
		s.withdrawn[string(r.Temporary)] = status.State == "superseded" && !status.Owed
		if !status.verdict() && first.Entries.Defined() && s.verdicts[first.CID] == nil {
			maps.DeleteFunc(s.verdicts, func(_ cid.Cid, verdict error) bool { return verdict == nil })
		}
	}
	return nil
}

// repeatAddrs publishes the missed addresses of an advertisement that has since been withdrawn. Moved is as in appendStages.
func (s *settling) repeatAddrs(ctx context.Context, t *tail) (moved bool, err error) {
	if t.addressed == nil || slices.Contains(t.live[string(t.addressed.ContextID)], t.addressed) {
		return false, nil
	}
	addrs := s.missedAddrs(ctx, t)
	if len(addrs) == 0 {
		return false, nil
	}
	if _, err = s.commit(ctx, t.head, []draft{addressesOnly()}, addrs); errors.Is(err, errOvertaken) {
		err = nil
	}
	return true, err
}

// missedAddrs returns t's last addresses if the index has passed over them, and has seen no other branch, which may have given newer ones.
func (s *settling) missedAddrs(ctx context.Context, t *tail) (addrs []string) {
	if t.addressed == nil {
		return nil
	}
	if status, _, _ := s.index.statusBefore(ctx, t.addressed.CID, t.head); !status.passedOver() {
		return nil
	}
	if chain, err := s.index.reading(ctx, s.ID); err != nil || !chain.Head.Defined() || !s.isOnlyBranch(chain) {
		return nil
	}
	return addrsOf(t.addressed)
}

func addrsOf(ad *fetch.Advertisement) (addrs []string) {
	for _, addr := range ad.Addrs {
		addrs = append(addrs, addr.String())
	}
	return addrs
}
