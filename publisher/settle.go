package publisher

import (
	"context"
	"errors"
	"fmt"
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

// A settling is one call of Settle.
type settling struct {
	*chain
	index  Index
	addr   multiaddr.Multiaddr
	report func(Status)
	// mark is where the check starts.
	mark cid.Cid
	// obsolete is that of the Publisher.
	obsolete []Context
	// verdicts has nil for an advertisement that is in force, and the error of one that was passed over.
	verdicts map[cid.Cid]error
	// resent has the temporary contexts whose targets were filled again, and withdrawn those that a lost branch has removed.
	resent, withdrawn map[string]bool
	// outrun has those that chain.outrun returned.
	outrun map[string]bool
	lapsed [][]byte
	// lists is whether the index lists contexts.
	lists, confirmed bool
}

// Settle is Publisher.Settle, for a chain that is served at addr.
func (c *chain) Settle(ctx context.Context, index Index, addr multiaddr.Multiaddr, obsolete []Context, whole bool, report func(Status)) (Settled, error) {
	entry, err := c.admit(ctx, index)
	if err != nil {
		return Settled{}, err
	}
	s := &settling{
		chain: c, index: index, addr: addr, report: report, obsolete: obsolete, confirmed: entry.Confirmed,
		verdicts: map[cid.Cid]error{}, resent: map[string]bool{}, withdrawn: map[string]bool{},
	}
	if !whole {
		s.mark = entry.Settled
	}
	t, err := c.tailAfter(s.mark)
	if err != nil {
		return Settled{}, err
	}
	if s.outrun, err = c.outrun(ctx, index, t); err != nil {
		return Settled{}, err
	}
	// Replacements that other runs start later are theirs to wait for.
	mine := slices.Clone(t.replacements)
	for {
		head, err := s.await(ctx, t)
		if errors.Is(err, errUnblocked) {
			if t, err = c.tailAfter(s.mark); err == nil {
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
			temporaries, err = index.temporaries(ctx, c.ID)
		}
		if ctx.Err() != nil {
			return Settled{}, context.Cause(ctx)
		} else if err != nil && !errors.Is(err, ErrNotSupported) {
			report(Status{State: "no status", Reason: err.Error()})
			time.Sleep(pollInterval)
			continue
		}
		next, strays, appended, err := s.appendStages(ctx, temporaries, err == nil)
		if err != nil {
			return Settled{}, err
		}
		failure, overtaken := s.failure(t, next)
		switch {
		case appended || overtaken:
		case failure != nil:
			return Settled{}, failure
		case slices.ContainsFunc(mine, func(r *replacement) bool { return len(t.replacing(r.target)) > 0 }):
		default:
			if len(t.replacements) == 0 {
				_ = c.note(index, func(m *member) { m.Settled = head }) // without it the next run checks more
			}
			return Settled{head, strays, s.lapsed}, nil
		}
		if t, err = c.tailAfter(s.mark); err != nil {
			return Settled{}, err
		}
	}
}

// await gets a verdict on each advertisement of t that still matters, and returns t's head.
func (s *settling) await(ctx context.Context, t *tail) (head cid.Cid, err error) {
	head = s.mark
	var ads []cid.Cid
	live := map[cid.Cid]bool{}
	for _, list := range t.live {
		for _, ad := range list {
			live[ad.CID] = true
		}
	}
	for i, ad := range t.ads {
		head = ad.CID
		if _, judged := s.verdicts[head]; judged || !live[head] {
			continue
		}
		if !ad.Entries.Defined() && len(t.ads)-i > remembered {
			s.verdicts[head] = nil
		} else {
			ads = append(ads, head)
		}
	}
	if len(t.ads) == 0 || len(ads) > 0 && !live[head] { // which is a notice, and is what must be announced
		ads = append(ads, head)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	looked := time.Now()
	for len(ads) > 0 {
		err := s.Await(ctx, s.index, s.addr, ads, func(status Status) {
			s.observe(ctx, status)
			if len(t.replacements) > 0 && status.heldBack() && time.Since(looked) >= blockInterval {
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
		} else if err != nil {
			return head, err
		}
		for _, ad := range ads[:done] {
			s.verdicts[ad] = nil
		}
		s.verdicts[ads[done-1]], ads = err, ads[done:]
	}
	return head, nil
}

// observe notes that the index has the chain as soon as it shows that, since the run may not get to its end.
func (s *settling) observe(ctx context.Context, status Status) {
	s.report(status)
	s.lists = s.lists || status.listed()
	if !s.confirmed && (status.Indexed || !slices.Contains([]string{"", "unknown", "no status"}, status.State)) {
		s.confirmed = s.confirm(ctx, s.index)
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
		if !slices.ContainsFunc(next.live[string(id)], same) {
			overtaken = true
			continue
		}
		if target := targetOf(ad); target != nil {
			id = target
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

// appendStages appends each stage that is due. Temporaries were listed after the verdicts came, if the index lists any.
// It returns the chain as it found it.
func (s *settling) appendStages(ctx context.Context, temporaries []Context, listed bool) (t *tail, strays [][]byte, appended bool, err error) {
	lock, err := s.lock()
	if err != nil {
		return nil, nil, false, err
	}
	defer lock.Close()
	if t, err = s.tailAfter(s.mark); err != nil {
		return nil, nil, false, err
	}
	var ads []draft
	for _, r := range t.replacements {
		if !t.isNewest(r) {
			continue
		}
		sent := t.live[string(r.temporary)]
		switch {
		case s.withdrawn[string(r.temporary)], s.outrun[string(r.temporary)], listed && s.inForce(sent) && !lists(temporaries, r.temporary):
			// A lost branch has ended the replacement, and may have changed the target since.
			ads, s.lapsed = append(ads, removal(r.temporary)), append(s.lapsed, r.target)
		case s.inForce(sent) && (!r.emptied || s.inForce(t.live[string(r.target)])):
			ads = append(ads, t.nextStage(r)...)
		}
	}
	for _, stray := range temporaries {
		if len(t.live[string(stray.ContextID)]) > 0 {
			continue
		}
		more, err := s.clear(ctx, t, stray)
		if err != nil {
			return nil, nil, false, err
		}
		if ads = append(ads, more...); len(more) == 0 {
			strays = append(strays, stray.ContextID)
		}
	}
	if len(ads) > 0 {
		err = s.commit(ads, s.missedAddrs(ctx, t))
	}
	return t, strays, len(ads) > 0, err
}

// recheck asks again after the first stages of t. A lost branch may have removed a temporary context that an addition on this
// branch has brought back. The index tells that only once it has seen the fork, which may be after its first verdict.
func (s *settling) recheck(ctx context.Context, t *tail) error {
	for _, r := range t.replacements {
		first := t.live[string(r.temporary)][0].CID
		status, err := s.index.status(ctx, first)
		if err != nil {
			return err
		}
		s.withdrawn[string(r.temporary)] = status.State == "superseded"
	}
	return nil
}

// missedAddrs returns t's last addresses if the index has passed over them, and has seen no other branch, which may have given newer ones.
func (s *settling) missedAddrs(ctx context.Context, t *tail) (addrs []string) {
	if t.addressed == nil {
		return nil
	}
	if status, _ := s.index.firstStatus(ctx, []cid.Cid{t.addressed.CID, t.ads[len(t.ads)-1].CID}); !status.passedOver() {
		return nil
	}
	if chain, err := s.index.reading(ctx, s.ID); err != nil || !chain.known || !chain.Forked.IsZero() || !s.Has(chain.Head) {
		return nil
	}
	for _, addr := range t.addressed.Addrs {
		addrs = append(addrs, addr.String())
	}
	return addrs
}

// clear returns the next step in removing a temporary context that a lost branch has left. That branch may have emptied
// the target. So it goes only once this run has removed or replaced the target, or given it again all that it held before.
// No other removal in the chain counts, since it may be older than the lost branch.
func (s *settling) clear(ctx context.Context, t *tail, stray Context) (ads []draft, err error) {
	tags := temporaryID.FindStringSubmatch(string(stray.ContextID))
	if tags == nil {
		return nil, nil
	}
	whole, err := s.tailAfter(cid.Undef)
	if err != nil {
		return nil, err
	}
	for id, live := range whole.live {
		if tag([]byte(id)) != tags[1] || len(t.replacing([]byte(id))) > 0 || !s.inForce(t.live[id]) {
			continue
		}
		knowsOld := false
		for _, ad := range whole.ads {
			if string(ad.ContextID) == id {
				knowsOld = knowsOld && !ad.Remove || tag(ad.CID.Bytes()) == tags[2]
			}
		}
		if knowsOld && !s.resent[string(stray.ContextID)] {
			// The stray's metadata counts only while the index holds none for the target.
			metadata, err := s.index.Metadata(ctx, s.ID, []byte(id))
			if err != nil {
				return nil, err
			} else if len(metadata) == 0 {
				metadata = stray.Metadata
			}
			s.resent[string(stray.ContextID)] = true
			for _, ad := range live {
				if ad.Entries.Defined() {
					ads = append(ads, addition(ad.ContextID, ad.Entries, metadata, nil))
				}
			}
		}
		if len(ads) == 0 && (knowsOld || live[0].Remove && lists(s.obsolete, stray.ContextID)) {
			ads = []draft{removal(stray.ContextID)}
		}
	}
	return ads, nil
}
