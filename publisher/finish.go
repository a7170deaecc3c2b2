package publisher

import (
	"bytes"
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
	err := f.chain.commit(ctx, f.opened, []draft{addressesOnly()}, f.cfg.Addrs)
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

func (f *finisher) finishReplacements(ctx context.Context) error {
	open, err := f.chain.unfinished(ctx)
	unchanged := slices.EqualFunc(open, f.stuck, func(a, b replacement) bool { return bytes.Equal(a.Temporary, b.Temporary) })
	if err != nil || len(open) == 0 || unchanged && time.Since(f.stuckAt) < stuckInterval {
		return err
	}
	s, err := f.newSettling(ctx, nil)
	if err != nil {
		return err
	}
	s.confineTo(open)
	_, err = s.run(ctx)
	for _, target := range s.lapsed {
		f.cfg.Log.Warn("the folder is an older copy, from during a replacement that has since ended; the context stays as the index has it", "context", target)
	}
	if _, passed := errors.AsType[*NotAppliedError](err); passed {
		f.stuck, f.stuckAt = open, time.Now()
	}
	return err
}

// confineTo leaves out all that has no part in some replacements, which are oldest first.
func (s *settling) confineTo(open []replacement) {
	s.mark, s.families = open[0].After, map[string]bool{}
	for _, r := range open {
		s.families[familyOf(r.Temporary)], s.families[familyOf(r.Target)] = true, true
	}
}
