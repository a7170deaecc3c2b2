package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"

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

// Metadata is Publisher.Metadata.
func (c *chain) Metadata(ctx context.Context, index Index, contextID []byte) (metadata []byte, known bool, err error) {
	last, err := c.last(contextID, true)
	if err != nil {
		return nil, true, err
	}
	if last == nil {
		metadata, err = index.Metadata(ctx, c.ID, contextID)
		return metadata, false, err
	}
	// A change is saved even if the index cannot be asked.
	if status, _ := index.status(ctx, last.CID); !status.listed() || !bytes.Equal(last.ContextID, contextID) {
		return last.Metadata, true, nil
	}
	metadata, err = index.Metadata(ctx, c.ID, contextID)
	if errors.Is(err, ErrNotSupported) || err == nil && len(metadata) == 0 {
		return last.Metadata, true, nil
	}
	return metadata, true, err
}

// last returns the newest advertisement of a context or, with replacing, of a replacement of it that is under way. It may be nil.
func (c *chain) last(contextID []byte, replacing bool) (*fetch.Advertisement, error) {
	removed, prefix := map[string]bool{}, fetch.Replacement(contextID)
	for ad, err := range c.advertisements() {
		if err != nil || bytes.Equal(ad.ContextID, contextID) {
			return ad, err
		}
		if replacing && bytes.HasPrefix(ad.ContextID, prefix) {
			if ad.Remove {
				removed[string(ad.ContextID)] = true
			} else if !removed[string(ad.ContextID)] {
				return ad, nil
			}
		}
	}
	return nil, nil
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
