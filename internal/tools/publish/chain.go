// Package publish is the provider's side of IPNI: it keeps a chain of
// advertisements in a folder, serves it, and waits for an index to acknowledge it.
package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// chunkHashes is what other providers put in a chunk.
	chunkHashes = 16384
	// chunkBytes ends a chunk early when its hashes are long, to stay under every indexer's limit.
	chunkBytes = 2 << 20
	// nonceField and targetField are protobuf fields of a signature's envelope, which defines those up to 5.
	nonceField, targetField = 15, 14
)

// A Chain is one key's advertisements. Its folder holds each block in a file
// named by its CID, the newest advertisement's CID in "head", those that have been there in "heads", and its audience. Any number of
// processes may use it at once.
type Chain struct {
	ID  peer.ID
	key crypto.PrivKey
	dir string
}

// Open returns the chain that dir keeps for key, which may be empty.
func Open(dir string, key crypto.PrivKey) (*Chain, error) {
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, err
	}
	c := &Chain{id, key, filepath.Join(dir, "v1", id.String())}
	return c, wal.MakeDir(vfs.Default, c.dir)
}

// Head returns the newest advertisement, or cid.Undef.
func (c *Chain) Head() (cid.Cid, error) {
	path := c.headPath()
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cid.Undef, nil
	} else if err != nil {
		return cid.Undef, err
	}
	head, err := cid.Decode(strings.TrimSpace(string(text)))
	if err != nil {
		return cid.Undef, fmt.Errorf("%s: %w", path, err)
	}
	return head, nil
}

func (c *Chain) headPath() string { return filepath.Join(c.dir, "head") }

func (c *Chain) setHead(head cid.Cid) error {
	return writeFile(c.headPath(), []byte(head.String()+"\n"))
}

// lock keeps others from moving the head.
func (c *Chain) lock() (*flock.Flock, error) {
	lock := flock.New(filepath.Join(c.dir, "lock"))
	return lock, lock.Lock()
}

// Has reports whether the folder holds a block.
func (c *Chain) Has(block cid.Cid) bool {
	_, err := os.Stat(filepath.Join(c.dir, block.String()))
	return err == nil
}

// Metadata returns a context's metadata, or nothing if it was removed. Known is whether the chain names the context.
// The index has the last word on what it has acknowledged, since the folder may be an older copy. An error with known unset is the index's.
func (c *Chain) Metadata(ctx context.Context, index Index, contextID []byte) (metadata []byte, known bool, err error) {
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
func (c *Chain) last(contextID []byte, replacing bool) (*fetch.Advertisement, error) {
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
func (c *Chain) advertisements() iter.Seq2[*fetch.Advertisement, error] {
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

func (c *Chain) advertisement(id cid.Cid) (*fetch.Advertisement, error) {
	block, err := os.ReadFile(filepath.Join(c.dir, id.String()))
	if err != nil {
		return nil, fmt.Errorf("the folder is damaged: restore this file, or move the folder's chain away to start a new one: %w", err)
	}
	return fetch.DecodeAdvertisement(id, block)
}

// A Change is what one run says.
type Change struct {
	ContextID []byte
	// Addrs, unless empty, replace the provider's addresses.
	Addrs    []string
	Metadata []byte
	// Hashes are added to the context. Nil removes the context instead, if there is one.
	Hashes iter.Seq2[multihash.Multihash, error]
	// Replace drops whatever else the context holds. Append only starts that, and Settle does the rest.
	Replace bool
	// Temporaries are the temporary contexts that the index is known to hold.
	Temporaries []Context
	// Decide, if set, may amend or stop the change. It is called when the hashes are on disk, and no other run can append.
	Decide func(*Change) error
}

// An Appended is a change that is on disk.
type Appended struct {
	// Ads are its advertisements. The last is the head.
	Ads    []cid.Cid
	Hashes int
	Chunks []cid.Cid
	// Obsolete are the temporary contexts that the index held for a context before the change replaced or removed it.
	Obsolete []Context
}

// Append adds the advertisements of a change. If it fails, the chain is as it was.
func (c *Chain) Append(ctx context.Context, change Change) (added Appended, err error) {
	if len(change.ContextID) > schema.MaxContextIDLen {
		return Appended{}, fmt.Errorf("a context ID may have %d bytes, and this one has %d", schema.MaxContextIDLen, len(change.ContextID))
	}
	var entries, lastID cid.Cid
	if change.Hashes != nil {
		if err := c.putEntries(ctx, change.Hashes, &added); err != nil {
			return Appended{}, err
		}
		entries = added.Chunks[len(added.Chunks)-1]
	}

	lock, err := c.lock()
	if err != nil {
		return Appended{}, err
	}
	defer lock.Close()
	t, err := c.tailAfter(c.anySettled())
	if err != nil {
		return Appended{}, err
	}
	if change.Replace {
		if last, err := c.last(change.ContextID, false); err != nil {
			return Appended{}, err
		} else if last != nil {
			lastID = last.CID
		}
	}
	if change.Decide != nil {
		err = change.Decide(&change)
	}
	if err := cmp.Or(err, context.Cause(ctx)); err != nil {
		return Appended{}, err
	}
	if change.Replace || change.Hashes == nil {
		for _, held := range change.Temporaries {
			if bytes.HasPrefix(held.ContextID, fetch.Replacement(change.ContextID)) {
				added.Obsolete = append(added.Obsolete, held)
			}
		}
	}
	added.Ads, err = c.commit(t.drafts(change, entries, lastID), change.Addrs)
	return added, err
}

// commit appends all of ads or none. The caller holds the lock.
func (c *Chain) commit(ads []draft, addrs []string) (ids []cid.Cid, err error) {
	head, err := c.Head()
	if err != nil {
		return nil, err
	}
	var written []cid.Cid
	defer func(before cid.Cid) {
		if err == nil {
			c.noteHeads(before, head)
		}
		// Repair could take what a failed run has left for the end of the chain.
		if now, unread := c.Head(); err != nil && unread == nil && now == before {
			for _, id := range written {
				_ = os.Remove(filepath.Join(c.dir, id.String()))
			}
		}
	}(head)
	for _, ad := range ads {
		ad.Provider, ad.Addresses = c.ID.String(), addrs
		if head.Defined() {
			ad.PreviousID = cidlink.Link{Cid: head}
		}
		if head, err = c.putAdvertisement(&ad); head.Defined() {
			written = append(written, head)
		}
		if err != nil {
			return nil, err
		}
	}
	return written, c.setHead(head)
}

// putEntries links each chunk to the one written before it, so it holds only one in memory.
func (c *Chain) putEntries(ctx context.Context, hashes iter.Seq2[multihash.Multihash, error], added *Appended) error {
	var chunk schema.EntryChunk
	size := 0
	flush := func() error {
		link, _, err := c.put(chunk, cid.DagCBOR, dagcbor.Encode)
		added.Chunks, added.Hashes = append(added.Chunks, link), added.Hashes+len(chunk.Entries)
		chunk, size = schema.EntryChunk{Entries: chunk.Entries[:0], Next: cidlink.Link{Cid: link}}, 0
		return err
	}
	for hash, err := range hashes {
		if err = errors.Join(err, ctx.Err()); err == nil && (len(chunk.Entries) == chunkHashes || size >= chunkBytes) {
			err = flush()
		}
		if err != nil {
			return err
		}
		chunk.Entries, size = append(chunk.Entries, hash), size+len(hash)
	}
	if len(chunk.Entries) == 0 {
		return errors.New("there are no blocks to advertise")
	}
	return flush()
}

// putAdvertisement refuses one that the index would reject, since a chain cannot take it back. Even then it names what it may have written.
func (c *Chain) putAdvertisement(ad *draft) (cid.Cid, error) {
	if err := ad.Sign(c.key); err != nil {
		return cid.Undef, err
	}
	// A chain restarted from an empty or older folder could repeat an advertisement
	// byte for byte, which an index takes as already applied. So each gets a nonce, in the
	// one place that means nothing: an unknown protobuf field of the signature's envelope. A target goes there too.
	for field, value := range []string{nonceField: rand.Text(), targetField: string(ad.target)} {
		if value != "" {
			ad.Signature = protowire.AppendString(protowire.AppendTag(ad.Signature, protowire.Number(field), protowire.BytesType), value)
		}
	}
	link, block, err := c.put(ad, cid.DagJSON, dagjson.Encode)
	if err != nil {
		return link, err
	}
	seen, err := fetch.DecodeAdvertisement(link, block)
	if err != nil {
		return link, err
	}
	return link, flaws(seen)
}

func flaws(ad *fetch.Advertisement) error { return errors.Join(ad.Verify(), ad.Dropped) }

func (c *Chain) put(value interface{ ToNode() (ipld.Node, error) }, codec uint64, encode ipld.Encoder) (cid.Cid, []byte, error) {
	node, err := value.ToNode()
	if err != nil {
		return cid.Undef, nil, err
	}
	block, err := ipld.Encode(node, encode)
	if err != nil {
		return cid.Undef, nil, err
	}
	link, err := cid.V1Builder{Codec: codec, MhType: multihash.SHA2_256}.Sum(block)
	if err != nil {
		return cid.Undef, nil, err
	}
	return link, block, writeFile(filepath.Join(c.dir, link.String()), block)
}

// writeFile is atomic and durable.
func writeFile(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return wal.SyncDir(vfs.Default, dir)
}
