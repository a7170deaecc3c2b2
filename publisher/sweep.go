package publisher

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
)

// A sweep removes the temporary contexts that release 949f21bb has refilled, for Run. They would outlive their targets.
type sweep struct {
	// over is set once it has looked at an index that had finished with the chain as it was opened.
	over     bool
	lookedAt time.Time
	// read has the results of familyOf for which the whole chain has been read.
	read map[string]bool
}

func (s *sweep) step(ctx context.Context, p *Publisher) error {
	if s.over || !p.opened.Defined() || time.Since(s.lookedAt) < announceInterval {
		return nil
	}
	s.lookedAt = time.Now()
	status, _ := p.index.status(ctx, p.opened) // without a verdict, it looks again
	temporaries, unlisted := p.index.temporaries(ctx, p.ID())
	err := s.remove(ctx, p.chain, temporaries)
	s.over = err == nil && status.verdict() && (unlisted == nil || !status.listed())
	return err
}

func (s *sweep) remove(ctx context.Context, c *chain, temporaries []Context) error {
	open, err := c.unfinished(ctx)
	families := map[string]bool{}
	for _, held := range temporaries {
		isOpen := func(r replacement) bool { return bytes.Equal(r.Temporary, held.ContextID) }
		if family := familyOf(held.ContextID); !s.read[family] && !slices.ContainsFunc(open, isOpen) {
			families[family] = true
		}
	}
	if err != nil || len(families) == 0 {
		return err
	}
	t, err := c.partOfTail(ctx, cid.Undef, families)
	if err != nil {
		return err
	}
	var ads []draft
	for id, live := range t.live {
		if temporaryID.MatchString(id) && refilled(live) {
			ads = append(ads, removal([]byte(id)))
		}
	}
	if len(ads) > 0 { // nothing adds to those contexts any more, so nothing can overtake this
		err = c.submit(ctx, &write{sign: func(e *extension) error {
			_, err := c.extend(e, ads, nil)
			return err
		}})
	}
	if err == nil {
		maps.Copy(families, s.read)
		s.read = families
	}
	return err
}
