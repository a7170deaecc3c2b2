package chain

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// The ledger lists the advertisements that a chain has rejected for want of a right. Once that is given, they
// are fetched by name into a backlog, and applied like any other. So the chain is not walked again.

// fetchesAtOnce is how many listed advertisements are asked for at the same time, unless the publisher's pace allows more.
const fetchesAtOnce = 16

// A listReader is how far a follower has taken its list into its backlog.
type listReader struct {
	// through is the Sequence up to which the ledger has named advertisements, and unfetched are the last of those.
	through   uint64
	unfetched []cid.Cid
	// unnamed counts those that follow, up to Sequence counted.
	unnamed, counted uint64
	// searched is set once the search for an earlier release's rejections is over.
	searched bool
}

// readList applies the list that the follower's scope names.
func (r *round) readList() error {
	if r.chain.Barred != "" {
		return blockedAt(cid.Undef, "%s", r.chain.Barred)
	}
	if !r.progress.Blocked.Defined() {
		r.resume()
	}
	r.list.through = max(r.list.through, r.chain.Lists[0].Through)
	if err := r.search(); err != nil {
		return err
	}
	stuck := r.fetchListed()
	cutShort := errors.Is(stuck, errPaused)
	if stuck != nil && !isBlocking(stuck) && !cutShort {
		return stuck
	}
	if stuck != nil {
		if err := r.countListed(); err != nil {
			return err
		}
	}
	r.progress.Lag = r.backlog.ads + r.list.left()
	if cutShort {
		return r.applyPartOfList()
	}
	if err := cmp.Or(r.applyBacklog(false), stuck); err != nil {
		return err
	}
	r.reachHead()
	r.settled = true
	return r.commit(&step{Advance: wire.Advance{AtHead: true, Through: r.list.through}})
}

// applyPartOfList goes as far as it can without the rest of the list, which may have the removal that ends a wait or a gap.
func (r *round) applyPartOfList() error {
	if r.progress.Gap.End == 0 {
		if err := r.drain(r.applyBacklog(false)); err != nil && !isBlocking(err) {
			return err
		}
	}
	return cmp.Or(r.report(false), errPaused)
}

// left counts the listed advertisements that are not in the backlog.
func (l *listReader) left() uint64 { return uint64(len(l.unfetched)) + l.unnamed }

// countListed counts up to the list's end.
func (r *round) countListed() error {
	for l, more := &r.list, true; more; {
		page, err := r.Ledger.Listed(r.ctx, r.Publisher, r.Open, max(l.counted, l.through))
		if err != nil {
			return err
		}
		l.counted, l.unnamed, more = page.Through, l.unnamed+uint64(len(page.Ads)), page.More && !r.timeIsUp()
	}
	return nil
}

// fetchListed adds the rest of the list to the backlog, up to an advertisement that cannot be fetched. It leaves half of the round's time for applying them.
func (r *round) fetchListed() error {
	atOnce, until := fetchesAtOnce, r.began.Add(r.until.Sub(r.began)/2)
	if r.Shortcuts != nil {
		atOnce = max(atOnce, r.Shortcuts.Pace().Most)
	}
	for l, more := &r.list, true; more || len(l.unfetched) > 0; {
		if len(l.unfetched) == 0 {
			page, err := r.Ledger.Listed(r.ctx, r.Publisher, r.Open, l.through)
			if err != nil {
				return err
			}
			l.through, l.unfetched, more = page.Through, page.Ads, page.More
			if l.unnamed -= min(l.unnamed, uint64(len(page.Ads))); l.through >= l.counted || !more {
				l.unnamed = 0
			}
			continue
		}
		ads, stuck := r.fetchAll(l.unfetched[:min(len(l.unfetched), atOnce)])
		if err := r.addListed(ads); err != nil {
			return err
		}
		if l.unfetched = l.unfetched[len(ads):]; stuck != nil {
			if err := r.unlistOrWait(l.unfetched[0], stuck); err != nil {
				return err
			}
			l.unfetched = l.unfetched[1:]
		}
		if r.Runtime.Now().After(until) && (more || len(l.unfetched) > 0) {
			return errPaused
		}
	}
	return nil
}

// fetchAll returns advertisements in order, up to the first that fails.
func (r *round) fetchAll(ids []cid.Cid) (wire.Ads, error) {
	ads, failures, tasks := make(wire.Ads, len(ids)), make([]error, len(ids)), []func(){}
	for i, id := range ids {
		tasks = append(tasks, r.Runtime.Start(func() { ads[i], failures[i] = r.fetchAd(id) }))
	}
	for _, wait := range tasks {
		wait()
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return ads[:i], failures[i]
	}
	return ads, nil
}

func (r *round) fetchAd(id cid.Cid) (wire.Ad, error) {
	link, err := r.Source.Advertisement(r.ctx, id)
	if err != nil {
		return wire.Ad{}, err
	}
	return link.Ad(), nil
}

// addListed adds advertisements to the backlog. One that another chain has applied has overtaken all before it.
func (r *round) addListed(ads wire.Ads) error {
	if len(ads) == 0 {
		return nil
	}
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ads)
	if err != nil {
		return err
	}
	var kept wire.Ads
	var removals []contextKey
	for i, v := range verdicts {
		if v.By != "" {
			r.backlog.clear()
			kept, removals = nil, nil
		}
		if kept = append(kept, ads[i]); ads[i].Remove && !v.Done && v.Action == wire.Apply {
			removals = append(removals, keyOf(&ads[i]))
		}
	}
	if r.backlog.spool == nil {
		r.backlog.spool = r.newSpool()
	}
	if err := r.backlog.add(kept, removals); err != nil {
		return blockedAt(cid.Undef, "%w", err)
	}
	r.advanced = true
	return nil
}

// unlistOrWait is for a listed advertisement that cannot be fetched. The list goes on only if it need not be.
func (r *round) unlistOrWait(id cid.Cid, cause error) error {
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: id}})
	if err != nil || verdicts[0].Done {
		return err
	}
	if verdicts[0].By != "" {
		return r.addListed(wire.Ads{{CID: id}})
	}
	return blockedAt(id, "fetching advertisement %s, which was rejected before: %w; if it is gone for good, `hushdex provider skip %s` leaves it out", id, cause, r.Publisher)
}

// search finds the start of a list that an earlier release began, which left only a mark on each advertisement.
// It follows the chain back from the live cursor, to the provider's last applied advertisement or to one that was skipped unread.
func (r *round) search() error {
	if !r.chain.Lists[0].Search || r.list.searched {
		return nil
	}
	if r.unfinished == nil {
		r.unfinished, r.list.through = r.newWalk(r.chain.Goal.Cursor), r.chain.Sequence
	}
	w := r.unfinished
	for w.next.Defined() {
		if err := r.searchStretch(w); err != nil {
			return err
		} else if r.timeIsUp() {
			return errPaused
		}
	}
	slices.Reverse(w.found.segments)
	r.backlog, w.found, r.list.searched = w.found, r.backlog, true
	r.dropWalk()
	return nil
}

func (r *round) searchStretch(w *walk) error {
	var ads wire.Ads
	var stuck error
	next := w.next
	for next.Defined() && len(ads) < fetchesAtOnce && stuck == nil {
		var ad wire.Ad
		if ad, stuck = r.fetchAd(next); stuck == nil {
			ads, next = append(ads, ad), ad.Previous
		} else if next == r.chain.Cursor || next == r.chain.Missed {
			next, stuck = cid.Undef, nil
		}
	}
	ads = slices.DeleteFunc(ads, func(ad wire.Ad) bool { return ad.Provider != r.Ledger.Scope.List })
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ads)
	if err != nil {
		return err
	}
	var listed wire.Ads
	var removals []contextKey
	for i, v := range verdicts {
		if v.By != "" {
			next, stuck = cid.Undef, nil
			break
		}
		if !v.Done && v.Action != wire.Reject {
			if listed = append(listed, ads[i]); ads[i].Remove {
				removals = append(removals, keyOf(&ads[i]))
			}
		}
	}
	if slices.Reverse(listed); len(listed) > 0 {
		if err := w.found.add(listed, removals); err != nil {
			return blockedAt(cid.Undef, "%w", err)
		}
	}
	if w.next = next; stuck != nil {
		return blockedAt(next, "fetching advertisement %s, in search of those that were rejected before: %w; `hushdex provider skip %s` ends the search there", next, stuck, r.Publisher)
	}
	return nil
}
