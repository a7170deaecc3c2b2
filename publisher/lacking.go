package publisher

import (
	"bytes"
	"cmp"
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
var errLacksAdditions = fmt.Errorf("%w: it lacks changes that were made during a replacement", ErrOlderCopy)

// safeStage returns a replacement's next stage, once the last is in force. After a lost branch, only the index knows what
// the two contexts hold. That branch may have added to both, or emptied the target once more, and the stage must not remove such content.
func (s *settling) safeStage(ctx context.Context, t *tail, r replacement, temporaries []Context) (ads []draft, _ error) {
	if !lists(temporaries, r.Temporary) {
		return t.nextStage(r), nil
	}
	// Additions may go on, so the temporary context is asked after last.
	seen, unread := s.index.reading(ctx, s.ID)
	target, unlisted := s.index.context(ctx, s.ID, r.Target)
	if unread == nil && s.isOnlyBranch(seen) && (!r.Emptied || target.ContextID != nil) {
		return t.nextStage(r), nil
	}
	held, err := s.index.context(ctx, s.ID, r.Temporary)
	sent, gained := t.live[string(r.Temporary)], false
	if err = cmp.Or(unread, unlisted, err); err == nil && !r.Emptied {
		gained, err = s.targetMayHaveGained(ctx, sent[0].CID, seen, target, held)
	}
	if err != nil {
		s.report(Status{State: "no status", Reason: err.Error()})
	} else if r.Emptied && target.Hashes >= held.Hashes && !held.Recounting {
		return t.nextStage(r), nil
	}
	known := err == nil && held.ContextID != nil
	switch read, given, err := s.countGiven(ctx, r, t.head, seen.Committed); {
	case err != nil:
		return nil, err
	case gained, held.Hashes > given, held.Hashes == given && held.Recounting:
		s.verdicts[sent[0].CID] = errLacksAdditions
	case !known, held.Recounting, held.Hashes > read: // The count says nothing yet, so the stage is awaited again.
		delete(s.verdicts, sent[0].CID)
		time.Sleep(pollInterval)
	case r.Emptied && !s.filled[string(r.Target)]:
		for _, ad := range sent {
			ads = append(ads, addition(r.Target, ad.Entries, held.Metadata, nil))
		}
	default:
		ads = t.nextStage(r)
	}
	return ads, nil
}

// targetMayHaveGained reports whether the index has been on another branch since a replacement's first stage, and may have more in the
// target than the folder can account for. A branch that left before that stage knows nothing of the temporary context.
func (s *settling) targetMayHaveGained(ctx context.Context, firstStage cid.Cid, seen reading, target, temporary Context) (bool, error) {
	if seen.Forked.IsZero() || target.ContextID == nil {
		return false, nil
	}
	if first, err := s.index.application(ctx, firstStage); err != nil || !first.Since.Before(seen.Forked) {
		return false, err
	}
	last, given, err := s.countInContext(ctx, target.ContextID)
	if err == nil && last.Defined() {
		var own application
		if own, err = s.index.application(ctx, last); !own.Indexed { // That branch has emptied it, as a second stage does.
			given = temporary.Hashes
		}
	}
	return err == nil && (target.Hashes > given || target.Recounting), err
}

// countInContext counts the hashes that the chain has given a context since its last removal, and returns the last advertisement that gave any.
func (c *chain) countInContext(ctx context.Context, contextID []byte) (last cid.Cid, given uint64, _ error) {
	counted := map[cid.Cid]bool{cid.Undef: true}
	for ad, err := range c.advertisements() {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return last, 0, err
		} else if !bytes.Equal(ad.ContextID, contextID) || !ad.Remove && counted[ad.Entries] {
			continue
		} else if ad.Remove {
			break
		}
		count, err := c.countHashes(ad.Entries)
		if err != nil {
			return last, 0, err
		}
		last, given, counted[ad.Entries] = cmp.Or(last, ad.CID), given+count, true
	}
	return last, given, nil
}

// mayBeNeeded reports whether a replacement that seems to have ended on a lost branch may still hold content that nothing else does.
// That branch may have kept an earlier one in its place, or have sent a superseded first stage again and then emptied the target.
func (s *settling) mayBeNeeded(ctx context.Context, t *tail, r replacement, temporaries []Context) (bool, error) {
	if slices.ContainsFunc(t.overriddenBy(r), func(old replacement) bool { return lists(temporaries, old.Temporary) }) {
		return true, nil
	}
	i := slices.IndexFunc(temporaries, func(held Context) bool { return bytes.Equal(held.ContextID, r.Temporary) })
	if i < 0 {
		return false, nil
	}
	given, _, err := s.countGiven(ctx, r, t.head)
	return temporaries[i].Hashes >= given || temporaries[i].Recounting, err
}

// countGiven counts the hashes that the folder has given a temporary context by the last of some advertisements, and by now.
// Like the index, it counts the same entries once.
func (s *settling) countGiven(ctx context.Context, r replacement, marks ...cid.Cid) (byMark, byNow uint64, _ error) {
	marked, early := false, map[cid.Cid]bool{}
	_, err := s.after(ctx, s.mark, func(ad *fetch.Advertisement) bool {
		if marked = marked || slices.Contains(marks, ad.CID); bytes.Equal(ad.ContextID, r.Temporary) {
			early[ad.Entries] = marked
		}
		return false
	})
	for entries, isEarly := range early {
		count, err := s.countHashes(entries)
		if err != nil {
			return 0, 0, err
		}
		if byNow += count; isEarly {
			byMark += count
		}
	}
	return byMark, byNow, err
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
