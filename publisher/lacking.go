package publisher

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// errLacksAdditions is the verdict on a replacement that the folder cannot finish without dropping content.
var errLacksAdditions = fmt.Errorf("%w: it lacks content that was added during a replacement", ErrOlderCopy)

// safeStage returns a replacement's next stage, once the last is in force. After a lost branch, only the index knows what
// the two contexts hold. That branch may have added to both, or emptied the target once more, and the stage must not remove such content.
func (s *settling) safeStage(ctx context.Context, t *tail, r replacement, temporaries []Context) (ads []draft, _ error) {
	i := slices.IndexFunc(temporaries, func(c Context) bool { return bytes.Equal(c.ContextID, r.Temporary) })
	if i < 0 {
		return t.nextStage(r), nil
	}
	held, sent := temporaries[i], t.live[string(r.Temporary)]
	awaitAgain := func() {
		delete(s.verdicts, sent[0].CID)
		time.Sleep(pollInterval)
	}
	if r.Emptied {
		if target, err := s.index.context(ctx, s.ID, r.Target); err != nil {
			s.report(Status{State: "no status", Reason: err.Error()})
			awaitAgain()
			return nil, nil
		} else if target.Hashes >= held.Hashes && !held.Recounting {
			return t.nextStage(r), nil
		}
	} else if seen, err := s.index.reading(ctx, s.ID); err == nil && s.isOnlyBranch(seen) {
		return t.nextStage(r), nil
	}
	switch given, err := s.countGiven(ctx, r); {
	case err != nil:
		return nil, err
	case held.Hashes > given, held.Hashes == given && held.Recounting:
		s.verdicts[sent[0].CID] = errLacksAdditions
	case held.Recounting: // the count says nothing yet
		awaitAgain()
	case r.Emptied && !s.filled[string(r.Target)]:
		for _, ad := range sent {
			ads = append(ads, addition(r.Target, ad.Entries, held.Metadata, nil))
		}
	default:
		ads = t.nextStage(r)
	}
	return ads, nil
}

// countGiven counts the hashes that the folder has given a temporary context by now. Like the index, it counts the same entries once.
func (s *settling) countGiven(ctx context.Context, r replacement) (given uint64, _ error) {
	counted := map[cid.Cid]bool{}
	ads, err := s.after(ctx, s.mark, func(ad *fetch.Advertisement) bool { return bytes.Equal(ad.ContextID, r.Temporary) })
	for _, ad := range ads {
		if counted[ad.Entries] {
			continue
		}
		count, err := s.countHashes(ad.Entries)
		if err != nil {
			return 0, err
		}
		given, counted[ad.Entries] = given+count, true
	}
	return given, err
}

func (c *chain) countHashes(entries cid.Cid) (count uint64, _ error) {
	for entries.Defined() {
		data, err := c.get(entries)
		if err != nil {
			return 0, err
		}
		chunk, err := schema.BytesToEntryChunk(entries, data)
		if err != nil {
			return 0, err
		}
		next, _ := chunk.Next.(cidlink.Link)
		count, entries = count+uint64(len(chunk.Entries)), next.Cid
	}
	return count, nil
}
