package follow

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/ledger"
)

const (
	// A segment ends at either bound. It is the unit of verifying, spooling and asking the ledger.
	segmentAds   = 256
	segmentBytes = 256 << 10
	// checksInFlight is how many full segments may be verified while the walk goes on.
	checksInFlight = 3
	// maxDeclined bounds Follower.declined, at twice the addresses that could serve such heads.
	maxDeclined = 4 * ledger.MaxCandidates
)

// A walk goes back from a head, until it meets something known or the start of the chain.
type walk struct {
	// found lists its segments newest first, until the walk is over.
	found backlog
	// next is the advertisement to fetch or, once over, the one that ended the walk.
	next cid.Cid
	over bool
	// forks is whether it has ended on this same chain, and not where the chain had got to.
	forks bool
	// overtaken holds the providers of which it has passed an applied advertisement.
	overtaken map[peer.ID]bool
}

func (f *Follower) dropStuck() {
	if f.stuck != nil {
		f.stuck.found.clear()
		f.stuck = nil
	}
}

// discover adds to the backlog what head leads to.
func (r *round) discover(head cid.Cid) error {
	if w := r.stuck; w != nil {
		// A long walk is not thrown away just because the chain has grown.
		same := w.found.head == head
		if _, err := r.finish(w, true); same || err != nil && !isHitch(err) {
			return err
		}
		r.dropStuck()
	}
	if news, err := r.explore(head, true); news || err != nil {
		return err
	}
	// Anyone can announce an address and replay a signed head there. So while the
	// address in use answers, another can only add to its chain, never replace it.
	for _, other := range r.Source.OtherHeads(r.ctx) {
		if slices.Contains(r.declined, other) {
			continue
		}
		news, err := r.explore(other, false)
		if news || err != nil && !isHitch(err) {
			return err
		}
		r.dropStuck()
		if err == nil {
			r.declined = append(r.declined[max(len(r.declined)-maxDeclined, 0):], other)
		}
	}
	return nil
}

// known reports whether a walk can end at id without asking the ledger.
func (r *round) known(id cid.Cid) bool {
	return !id.Defined() || id == r.chain.Cursor || id == r.backlog.head
}

func (r *round) explore(head cid.Cid, mayFork bool) (news bool, err error) {
	if r.known(head) {
		return false, nil
	}
	r.stuck = &walk{found: backlog{head: head, spool: r.newSpool()}, next: head, overtaken: map[peer.ID]bool{}}
	return r.finish(r.stuck, mayFork)
}

// finish takes the stuck walk to its end, and makes the backlog lead to its head.
func (r *round) finish(w *walk, mayFork bool) (news bool, err error) {
	if err := r.walk(w); err != nil {
		return false, err
	}
	defer r.dropStuck()
	extends := w.next.Defined() && w.next == r.backlog.head
	forks := w.forks && !extends && r.chain.Cursor.Defined() && w.next != r.chain.Cursor
	if w.found.ads == 0 || !mayFork && (forks || !extends && r.backlog.ads > 0) {
		return false, nil
	}
	slices.Reverse(w.found.segments)
	r.progress.Head = w.found.head
	if forks {
		r.progress.Forked = r.Runtime.Now()
	}
	if !extends {
		r.backlog, w.found = w.found, r.backlog
	} else if err := r.backlog.extend(&w.found); err != nil {
		r.backlog.clear()
		return false, hitchAt(cid.Undef, "%w", err)
	}
	return true, nil
}

// A check is a stretch of a walk, being verified and put to the ledger.
type check struct {
	ads      ledger.Ads // newest first
	previous cid.Cid    // of the oldest
	verdicts []ledger.Verdict
	err      error
	wait     func()
}

// walk fetches until w is over. Each fetch needs the one before, so all other work is kept off its path.
func (r *round) walk(w *walk) error {
	var checks []*check
	defer func() {
		for _, c := range checks {
			c.wait()
		}
	}()
	next := w.next
	for size := 1; ; size = min(4*size, segmentAds) {
		c, fetchErr := r.fetchLinks(next, size)
		next, checks = c.previous, append(checks, c)
		// Short stretches are settled at once: a walk that ends soon should not run past its end.
		ahead := checksInFlight
		if size < segmentAds || fetchErr != nil || r.known(next) {
			ahead = 0
		}
		for len(checks) > ahead && !w.over {
			c, checks = checks[0], checks[1:]
			if err := r.settle(w, c); err != nil {
				return err
			}
		}
		if w.over {
			return nil
		}
		if fetchErr != nil {
			verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ledger.Ads{{CID: next}})
			if err != nil {
				return err
			}
			if w.over, w.forks = verdicts[0].Done, verdicts[0].Own; w.over {
				return nil
			}
			return hitchAt(next, "fetching advertisement %s: %w", next, fetchErr)
		}
	}
}

// fetchLinks fetches up to n advertisements, and starts a check of those that it got.
func (r *round) fetchLinks(from cid.Cid, n int) (c *check, err error) {
	c = &check{previous: from, wait: func() {}}
	var links []Link
	for size := 0; len(links) < n && size < segmentBytes && !r.known(c.previous); {
		var link Link
		if link, err = r.Source.Advertisement(r.ctx, c.previous); err != nil {
			break
		}
		links, c.previous, size = append(links, link), link.Previous, size+link.Size
	}
	if len(links) > 0 {
		c.wait = r.Runtime.Start(func() {
			for _, link := range links {
				c.ads = append(c.ads, link.Verify())
			}
			c.verdicts, c.err = r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, c.ads)
		})
	}
	return c, err
}

// settle spools what a check found to be new, and marks it as queued.
func (r *round) settle(w *walk, c *check) error {
	if c.wait(); c.err != nil {
		return c.err
	}
	ads, next, over, forks := c.ads, c.previous, r.known(c.previous), true
	if i := slices.IndexFunc(c.verdicts, func(v ledger.Verdict) bool { return v.Done }); i >= 0 {
		ads, next, over, forks = ads[:i], ads[i].CID, true, c.verdicts[i].Own
	}
	queue := &step{Advance: ledger.Advance{Distance: w.found.ads}}
	var removals []contextKey
	for i := range ads {
		switch ad, action := &ads[i], c.verdicts[i].Action; {
		case action == ledger.Pass:
			w.overtaken[ad.Provider] = true
		case action != ledger.Reject && w.overtaken[ad.Provider]:
			*ad = ledger.Ad{CID: ad.CID, Invalid: "a later advertisement of its provider was applied first"}
		case action != ledger.Reject && ad.Remove:
			removals = append(removals, keyOf(ad))
		}
		queue.Queued = append(queue.Queued, ads[i].CID)
	}
	if len(ads) > 0 {
		slices.Reverse(ads)
		if err := w.found.add(ads, removals); err != nil {
			return hitchAt(w.next, "%w", err)
		}
	}
	w.next, w.over, w.forks = next, over, forks
	if slices.Contains(queue.Queued, r.progress.Blocked) {
		r.resume()
	}
	r.progress.Lag = r.backlog.ads + w.found.ads
	if len(ads) == 0 || len(ads) == 1 && slices.Contains(r.chain.Contact.Announced, ads[0].CID) {
		return nil // an announce has marked it already
	}
	return r.launch(queue)
}
