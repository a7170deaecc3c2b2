package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A replacement is one whose temporary context the chain has not removed.
type replacement struct {
	Temporary, Target []byte
	// Emptied is set once the target has been removed, as the second stage does.
	Emptied bool
	// After is the head at which it began.
	After cid.Cid `json:",omitzero"`
}

func (r replacement) is(other replacement) bool { return bytes.Equal(r.Temporary, other.Temporary) }

// underWay follows the replacements through a chain. Every change depends on them.
type underWay struct {
	replacements []replacement // oldest first
	// ended has the temporary contexts whose removal it has seen. Release 949f21bb could add to one again, which starts nothing.
	ended map[string]bool
}

func newUnderWay() underWay {
	return underWay{nil, map[string]bool{}}
}

func (u *underWay) clone() underWay {
	return underWay{slices.Clone(u.replacements), maps.Clone(u.ended)}
}

// follow takes the next advertisement. Target is set if that adds to a temporary context.
func (u *underWay) follow(previous cid.Cid, contextID, target []byte, remove bool) {
	i := slices.IndexFunc(u.replacements, func(r replacement) bool { return bytes.Equal(r.Temporary, contextID) })
	switch {
	case remove && i >= 0:
		u.replacements, u.ended[string(contextID)] = slices.Delete(u.replacements, i, i+1), true
	case remove:
		for i, r := range u.replacements {
			u.replacements[i].Emptied = r.Emptied || bytes.Equal(r.Target, contextID)
		}
	case target != nil && i < 0 && !u.ended[string(contextID)]:
		u.replacements = append(u.replacements, replacement{Temporary: contextID, Target: target, After: previous})
	}
}

// replacing returns the replacements of a context that are under way, oldest first.
func (u *underWay) replacing(target []byte) []replacement {
	return slices.DeleteFunc(slices.Clone(u.replacements), func(r replacement) bool { return !bytes.Equal(r.Target, target) })
}

// newest returns the last of those, which overrides the others.
func (u *underWay) newest(target []byte) (_ replacement, found bool) {
	for _, r := range slices.Backward(u.replacements) {
		if bytes.Equal(r.Target, target) {
			return r, true
		}
	}
	return replacement{}, false
}

func (u *underWay) isNewest(r replacement) bool {
	newest, _ := u.newest(r.Target)
	return r.is(newest)
}

// overriddenBy returns those that came before r, or none if that has ended.
func (u *underWay) overriddenBy(r replacement) []replacement {
	all := u.replacing(r.Target)
	return all[:max(0, slices.IndexFunc(all, r.is))]
}

// checkpointFile holds a checkpoint's CRC-32, and then its JSON. It only saves reading the chain, so it is not synced.
const checkpointFile = "replacements"

// A checkpoint has the replacements that were under way at an advertisement.
type checkpoint struct {
	At           cid.Cid
	Replacements []replacement
}

func (c *chain) saveCheckpoint(point checkpoint) {
	if data, err := json.Marshal(point); err == nil {
		_ = os.WriteFile(filepath.Join(c.dir, checkpointFile), codec.WithChecksum(data), 0o600)
	}
}

func (c *chain) readCheckpoint() (point checkpoint) {
	stored, err := os.ReadFile(filepath.Join(c.dir, checkpointFile))
	if data, sound := codec.CutChecksum(stored); err != nil || !sound || json.Unmarshal(data, &point) != nil {
		return checkpoint{}
	}
	return point
}

// underWayAt reads no advertisement, unless a crash or an earlier release has left the checkpoint behind. The caller holds the lock.
func (c *chain) underWayAt(now tip) (underWay, error) {
	if now.head == now.quiet {
		return newUnderWay(), nil
	}
	point, id := c.readCheckpoint(), now.head
	var ads []*fetch.Advertisement
	for known := []cid.Cid{cid.Undef, point.At, now.quiet, c.anySettled()}; !slices.Contains(known, id); {
		ad, err := c.advertisement(id)
		if err != nil {
			return underWay{}, err
		}
		ads, id = append(ads, ad), ad.Previous
	}
	u := newUnderWay()
	if id == point.At {
		u.replacements = point.Replacements
	}
	for _, ad := range slices.Backward(ads) {
		u.follow(ad.Previous, ad.ContextID, targetOf(ad), ad.Remove)
	}
	if len(ads) > 0 {
		c.saveCheckpoint(checkpoint{now.head, u.replacements})
	}
	return u, nil
}

// unfinished returns the replacements that are under way now.
func (c *chain) unfinished(ctx context.Context) ([]replacement, error) {
	lock, err := c.lock(ctx)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	e, err := c.end()
	return e.replacements, err
}
