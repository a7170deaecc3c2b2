package publisher

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"
)

// stuckInterval is how long Run leaves replacements alone that the index has passed over. Only another change can mend those.
const stuckInterval = time.Minute

// A finisher adds what the chain is owed, for Run: the configured addresses, and the later stages of replacements.
type finisher struct {
	*Publisher
	addressed bool
	// stuck were under way when the index was last found to have passed over one, at stuckAt.
	stuck   []replacement
	stuckAt time.Time
	// left is when each replacement that Run may not finish was first seen, or zero once that has been logged.
	left map[string]time.Time
}

func (f *finisher) finish(ctx context.Context) (err error) {
	if !f.addressed {
		err = f.publishAddrs(ctx)
		f.addressed = err == nil
	}
	return errors.Join(err, f.finishReplacements(ctx))
}

// publishAddrs publishes the configured addresses, if the chain had others when it was opened, and has got none since.
func (f *finisher) publishAddrs(ctx context.Context) error {
	if len(f.cfg.Addrs) == 0 || !f.opened.Defined() {
		return nil
	}
	same := func(given multiaddr.Multiaddr, text string) bool {
		addr, err := multiaddr.NewMultiaddr(text)
		return err == nil && addr.Equal(given)
	}
	for ad, err := range f.chain.advertisements() {
		if err != nil || slices.EqualFunc(ad.Addrs, f.cfg.Addrs, same) {
			return err
		} else if len(ad.Addrs) > 0 {
			break
		}
	}
	if _, err := f.chain.admit(ctx, f.to); err != nil {
		return err
	}
	_, err := f.chain.commit(ctx, f.opened, []draft{addressesOnly()}, f.cfg.Addrs)
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

func (f *finisher) finishReplacements(ctx context.Context) error {
	open, others, err := f.chain.unfinishedFor(ctx, f.index)
	f.noteLeft(others, time.Now())
	unchanged := slices.EqualFunc(open, f.stuck, replacement.is)
	if err != nil || len(open) == 0 || unchanged && time.Since(f.stuckAt) < stuckInterval {
		return err
	}
	s, err := f.newSettling(ctx, nil)
	if err != nil {
		return err
	}
	s.confineTo(open)
	if _, err = s.run(ctx); errors.Is(err, errOvertaken) { // by a replacement for another index
		err = nil
	}
	for _, target := range s.lapsed {
		f.cfg.Log.Warn("the folder is an older copy, from during a replacement that has since ended; the context stays as the index has it", "context", target)
	}
	if _, passed := errors.AsType[*NotAppliedError](err); passed {
		f.stuck, f.stuckAt = open, time.Now()
	}
	return err
}

// noteLeft logs each of some replacements once, if their own index's service does not seem to finish them.
func (f *finisher) noteLeft(others []replacement, now time.Time) {
	left := map[string]time.Time{}
	for _, r := range others {
		since, seen := f.left[string(r.Temporary)]
		if !seen {
			since = now
		} else if !since.IsZero() && now.Sub(since) >= stuckInterval/2 {
			since = time.Time{}
			f.cfg.Log.Warn("a replacement waits for another index of the folder; if that is gone, call Settle or run `hushdex publish` to finish it", "context", r.Target)
		}
		left[string(r.Temporary)] = since
	}
	f.left = left
}

func (c *chain) unfinishedFor(ctx context.Context, index Index) (own, others []replacement, _ error) {
	open, err := c.unfinished(ctx)
	if err != nil || len(open) == 0 {
		return nil, nil, err
	}
	own, err = c.owedTo(index, open)
	owned := map[string]bool{}
	for _, r := range own {
		owned[string(r.Temporary)] = true
	}
	return own, slices.DeleteFunc(slices.Clone(open), func(r replacement) bool { return owned[string(r.Temporary)] }), err
}

// owedTo returns the replacements that Run may finish on one index's word. Another that one was begun for may yet pass over its first stage.
// A context's newest replacement decides. If that does not say which index it was begun for, it may be any.
func (c *chain) owedTo(index Index, open []replacement) ([]replacement, error) {
	known, err := c.readAudience()
	u, own := underWay{replacements: open}, known[index.name()].Name
	return slices.DeleteFunc(slices.Clone(open), func(r replacement) (others bool) {
		newest, _ := u.newest(r.Target)
		for url, m := range known {
			other := url != index.name() && !m.Unreached && (own == "" || m.Name != own)
			if newest.wasBegunFor(url) {
				return other
			}
			others = others || other
		}
		return others
	}), err
}

// confineTo leaves out all that has no part in some replacements, which are oldest first.
func (s *settling) confineTo(open []replacement) {
	s.mark, s.families = open[0].After, familiesOf(open)
}

// confineToNewest also leaves out the replacements that have ended or been overridden, and reports whether any is left.
// Their successors are for Run's next try, or a context that is replaced all the time would keep it from all others.
func (s *settling) confineToNewest(t *tail, mine []replacement) bool {
	left := slices.DeleteFunc(slices.Clone(mine), func(r replacement) bool { return !t.isNewest(r) })
	s.families = familiesOf(left)
	return len(left) > 0
}

func familiesOf(open []replacement) map[string]bool {
	families := map[string]bool{}
	for _, r := range open {
		families[familyOf(r.Temporary)], families[familyOf(r.Target)] = true, true
	}
	return families
}
