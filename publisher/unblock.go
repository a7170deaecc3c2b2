package publisher

import (
	"context"
	"errors"
	"time"
)

// blockInterval is how often a replacement that waits asks whether its first stage is committed.
const blockInterval = time.Second

var errUnblocked = errors.New("the chain has a new head")

// unblock appends what frees an index that waits during a replacement, and then returns errUnblocked.
//
// It may have committed a first stage, and show nothing of the provider until it has fetched earlier entries again. If the
// folder has lost those of the target, only their removal ends that. The first stage can no longer be passed over, so the second
// is appended. Or it may be short of room for the first stage.
func (s *settling) unblock(ctx context.Context) error {
	t, err := s.readTail(ctx)
	if err != nil {
		return err
	}
	var ads []draft
	for _, r := range t.replacements {
		switch {
		case !t.isNewest(r):
		case !r.Emptied && s.committed(ctx, t, r):
			ads = append(ads, t.nextStage(r)...)
		default:
			ads = append(ads, s.makeRoom(ctx, t, r)...)
		}
	}
	if len(ads) == 0 {
		return nil
	}
	if _, err := s.commit(ctx, t.head, ads, nil); err != nil && !errors.Is(err, errOvertaken) {
		return err
	}
	return errUnblocked
}

// committed reports whether the index says that it holds all of a first stage. After a failure it is asked again.
func (s *settling) committed(ctx context.Context, t *tail, r replacement) bool {
	for _, ad := range t.live[string(r.Temporary)] {
		if status, _ := s.index.status(ctx, ad.CID); !status.heldBack() {
			return false
		}
	}
	temporaries, _ := s.index.temporaries(ctx, s.ID)
	return lists(temporaries, r.Temporary)
}
