package publisher

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/ipfs/go-cid"
)

// beforeFirstAnnounce asks what outrun needs to know, for the replacements that Run will finish.
func (s *settling) beforeFirstAnnounce(ctx context.Context) error {
	open, _, err := s.unfinishedFor(ctx, s.index)
	if err != nil || len(open) == 0 {
		return err
	}
	s.confineTo(open)
	t, err := s.readTail(ctx)
	if err != nil {
		return err
	}
	return s.noteOutrun(ctx, t)
}

// noteOutrun adds to what the Publisher knows from outrun.
func (s *settling) noteOutrun(ctx context.Context, t *tail) error {
	found, err := s.chain.outrun(ctx, s.index, t)
	s.to.mu.Lock()
	defer s.to.mu.Unlock()
	if len(found) > 0 {
		maps.Copy(found, s.to.outrun)
		s.to.outrun = found
	}
	s.outrun = s.to.outrun
	return err
}

// outrun returns the temporary contexts of t's replacements that a lost branch of the chain may have taken further,
// at an indexer that cannot list contexts. To repeat their later stages would undo what that branch did next.
// It must be called before an announce, which makes the folder's own head the indexer's last advertisement.
func (c *chain) outrun(ctx context.Context, index Index, t *tail) (map[string]bool, error) {
	begun := map[string]bool{}
	for _, r := range t.replacements {
		status, err := index.status(ctx, t.live[string(r.Temporary)][0].CID)
		if err != nil && !errors.Is(err, ErrNotSupported) {
			return nil, fmt.Errorf("asking after a replacement: %w", err)
		}
		if status.Indexed && !status.listed() {
			begun[string(r.Temporary)] = true
		}
	}
	if len(begun) == 0 {
		return nil, nil
	}
	var provider struct{ LastAdvertisement cid.Cid }
	if err := index.get(ctx, &provider, nil, "providers", c.ID.String()); err != nil && !errors.Is(err, ErrNotSupported) {
		return nil, fmt.Errorf("asking how far the index has read: %w", err)
	}
	if last := provider.LastAdvertisement; !last.Defined() || c.Has(last) {
		return nil, nil
	}
	return begun, nil
}
