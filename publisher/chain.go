package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/publisher/internal/pack"
)

// A chain is one key's advertisements, and the indexes that they are for.
type chain struct {
	folder
	ID    peer.ID
	key   crypto.PrivKey
	log   *slog.Logger
	queue writeQueue
}

// openChain returns the chain that dir keeps for key, which may be empty.
func openChain(dir string, key crypto.PrivKey, log *slog.Logger) (*chain, error) {
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, err
	}
	dir = filepath.Join(dir, "v1", id.String())
	return &chain{folder: folder{dir: dir, packs: pack.New(filepath.Join(dir, "packs"), pack.DefaultSize, log)}, ID: id, key: key, log: log}, wal.MakeDir(vfs.Default, dir)
}

// ErrUnasked reports that the index is down, so that a folder cannot tell whether it is an older copy.
var ErrUnasked = errors.New("the index cannot be asked")

// Metadata is Publisher.Metadata.
func (c *chain) Metadata(ctx context.Context, index Index, contextID []byte) (metadata []byte, known bool, err error) {
	members, _ := c.readAudience() // without it, less is known to have been read
	m := members[index.name()]
	seen, unread := index.reading(ctx, c.ID)
	// Other indexers need not know these requests.
	unasked := func(err error) error {
		if err != nil && (m.Confirmed || m.Name != "" || seen.name != "" || isOutage(err)) {
			return fmt.Errorf("%w: %w", ErrUnasked, err)
		}
		return nil
	}
	reached := seen.Head
	if c.lacks(seen) {
		reached = m.Settled
	}
	last, read, err := c.last(ctx, contextID, reached)
	if err != nil {
		return nil, true, err
	}
	if err := unasked(unread); err != nil {
		return nil, last != nil, err
	}
	if last == nil {
		if metadata, err = index.familyMetadata(ctx, c.ID, contextID); !c.isOnlyBranch(seen) && !errors.Is(err, ErrNotSupported) {
			err = cmp.Or(unasked(err), err)
		}
		return metadata, false, err
	}
	// The folder counts only until the index has finished with last.
	status, err := index.status(ctx, last.CID)
	if err := unasked(err); err != nil {
		return nil, true, err
	}
	finished := status.passedOver() || status.Provider != "" || status.State == "unknown" && read
	if !status.listed() && status.State != "superseded" && (!finished || c.isOnlyBranch(seen)) {
		return last.Metadata, true, nil
	}
	metadata, err = c.heldMetadata(ctx, index, last.ContextID, contextID)
	switch {
	case err == nil && len(metadata) == 0:
		return last.Metadata, true, nil
	case err == nil && status.State == "unknown" && !bytes.Equal(metadata, last.Metadata):
		// It has either gone far past this folder, or been restored to before it.
		return nil, true, errors.New("the folder and the index differ, and either may be the older")
	}
	return metadata, true, err
}

// heldMetadata returns that of the first context that the index holds. A temporary one must come before its target.
func (c *chain) heldMetadata(ctx context.Context, index Index, contexts ...[]byte) ([]byte, error) {
	for _, id := range slices.CompactFunc(contexts, bytes.Equal) {
		if metadata, err := index.familyMetadata(ctx, c.ID, id); len(metadata) > 0 || err != nil && !errors.Is(err, ErrNotSupported) {
			return metadata, err
		}
	}
	return nil, nil
}

// isOnlyBranch reports whether an index has read nothing but this chain. If not, it may hold what the folder knows nothing of.
func (c *chain) isOnlyBranch(seen reading) bool {
	return seen.Forked.IsZero() && !c.lacks(seen)
}

// lacks reports whether an index is on another branch. Otherwise its head says how far it has read, which a restore takes back.
func (c *chain) lacks(seen reading) bool {
	return slices.ContainsFunc([]cid.Cid{seen.Head, seen.Committed, seen.Blocked}, func(ad cid.Cid) bool { return ad.Defined() && !c.Has(ad) })
}

// last returns the newest advertisement of a context, or of a replacement of it that is under way. It may be nil.
// Marked is whether it is mark, or comes before that.
func (c *chain) last(ctx context.Context, contextID []byte, mark cid.Cid) (_ *fetch.Advertisement, marked bool, _ error) {
	removed, prefix := map[string]bool{}, fetch.Replacement(contextID)
	for ad, err := range c.advertisements() {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, false, err
		}
		marked = marked || ad.CID == mark
		if bytes.Equal(ad.ContextID, contextID) {
			return ad, marked, nil
		}
		if bytes.HasPrefix(ad.ContextID, prefix) {
			if ad.Remove {
				removed[string(ad.ContextID)] = true
			} else if !removed[string(ad.ContextID)] {
				return ad, marked, nil
			}
		}
	}
	return nil, false, nil
}

// after returns the advertisements that follow mark, oldest first, or all if mark is not in the chain.
// Keep, unless nil, is given each, newest first, and picks those to return.
func (c *chain) after(ctx context.Context, mark cid.Cid, keep func(*fetch.Advertisement) bool) (ads []*fetch.Advertisement, _ error) {
	for ad, err := range c.advertisements() {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, err
		} else if ad.CID == mark {
			break
		}
		if keep == nil || keep(ad) {
			ads = append(ads, ad)
		}
	}
	slices.Reverse(ads)
	return ads, nil
}

// advertisements yields the chain from its head back. An error is the last thing that it yields.
func (c *chain) advertisements() iter.Seq2[*fetch.Advertisement, error] {
	return func(yield func(*fetch.Advertisement, error) bool) {
		id, err := c.Head()
		for err == nil && id.Defined() {
			var ad *fetch.Advertisement
			if ad, err = c.advertisement(id); err == nil {
				if !yield(ad, nil) {
					return
				}
				id = ad.Previous
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (c *chain) advertisement(id cid.Cid) (*fetch.Advertisement, error) {
	block, err := c.get(id)
	if err != nil {
		return nil, fmt.Errorf("the folder is damaged: restore this file, or move the folder's chain away to start a new one: %w", err)
	}
	return fetch.DecodeAdvertisement(id, block)
}
