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

// stopLacking stops each replacement whose temporary context holds more than the folder gave it. A lost branch
// has added that to the target too, and the second stage would remove it.
func (s *settling) stopLacking(ctx context.Context, t *tail, temporaries []Context) error {
	for _, r := range t.replacements {
		held := slices.IndexFunc(temporaries, func(c Context) bool { return bytes.Equal(c.ContextID, r.Temporary) })
		sent, given := t.live[string(r.Temporary)], uint64(0)
		if r.Emptied || held < 0 || !t.isNewest(r) || !s.inForce(sent) || s.withdrawn[string(r.Temporary)] {
			continue
		}
		if seen, err := s.index.reading(ctx, s.ID); err == nil && s.isOnlyBranch(seen) {
			return nil
		}
		// Another process may have added some since t was read.
		ads, err := s.after(ctx, s.mark, func(ad *fetch.Advertisement) bool { return bytes.Equal(ad.ContextID, r.Temporary) })
		if err != nil {
			return err
		}
		for _, ad := range ads {
			count, err := s.countHashes(ad.Entries)
			if err != nil {
				return err
			}
			given += count
		}
		switch c := temporaries[held]; {
		case c.Hashes > given, c.Hashes == given && c.Recounting:
			s.verdicts[sent[0].CID] = errLacksAdditions
		case c.Recounting: // The count says nothing yet, so the stage is awaited again.
			delete(s.verdicts, sent[0].CID)
			time.Sleep(pollInterval)
		}
	}
	return nil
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
