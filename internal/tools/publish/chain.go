// Package publish is the provider's side of IPNI: it keeps a chain of
// advertisements in a folder, serves it, and waits for an index to acknowledge it.
package publish

import (
	"bytes"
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

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// chunkHashes is what other providers put in a chunk.
	chunkHashes = 16384
	// chunkBytes ends a chunk early when its hashes are long, to stay under every indexer's limit.
	chunkBytes = 2 << 20
	// nonceTag starts protobuf field 15, of bytes. An envelope defines fields up to 5.
	nonceTag = 15<<3 | 2
	// temporaryPrefix starts the ID of a context that holds content while another is replaced.
	temporaryPrefix = "replacing-"
)

// A Chain is one key's advertisements. Its folder holds each block in a file
// named by its CID, the newest advertisement's CID in "head", and its audience. Any number of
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
	path := filepath.Join(c.dir, "head")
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

// Has reports whether the folder holds a block.
func (c *Chain) Has(block cid.Cid) bool {
	_, err := os.Stat(filepath.Join(c.dir, block.String()))
	return err == nil
}

// Metadata returns a context's metadata, or nothing if the chain has not added to
// it since it last removed it. Known is whether any advertisement names the context.
func (c *Chain) Metadata(contextID []byte) (metadata []byte, known bool, err error) {
	for ad, err := range c.advertisements() {
		if err != nil {
			return nil, false, err
		}
		if bytes.Equal(ad.ContextID, contextID) {
			return ad.Metadata, true, nil
		}
	}
	return nil, false, nil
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
		return nil, err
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
	// Replace drops whatever else the context holds.
	Replace bool
}

// An Appended is a change that is on disk.
type Appended struct {
	// Ads are the advertisements that must be acknowledged for it to be done. The last is the head.
	Ads    []cid.Cid
	Hashes int
	Chunks []cid.Cid
}

// Append adds the advertisements of a change. If it fails, the chain is as it was.
func (c *Chain) Append(ctx context.Context, change Change) (Appended, error) {
	ad := schema.Advertisement{
		Provider: c.ID.String(), Addresses: change.Addrs, ContextID: change.ContextID,
		Entries: schema.NoEntries, IsRm: change.Hashes == nil && len(change.ContextID) > 0,
	}
	if len(ad.ContextID) > schema.MaxContextIDLen {
		return Appended{}, fmt.Errorf("a context ID may have %d bytes, and this one has %d", schema.MaxContextIDLen, len(ad.ContextID))
	}
	var added Appended
	if change.Hashes != nil {
		if err := c.putEntries(ctx, change.Hashes, &added); err != nil {
			return Appended{}, err
		}
		ad.Entries, ad.Metadata = cidlink.Link{Cid: added.Chunks[len(added.Chunks)-1]}, change.Metadata
	}

	ads := []schema.Advertisement{ad}
	if change.Replace {
		ads = replacement(ad)
	}

	lock := flock.New(filepath.Join(c.dir, "lock"))
	if err := lock.Lock(); err != nil {
		return Appended{}, err
	}
	defer lock.Close()
	head, err := c.Head()
	if err != nil {
		return Appended{}, err
	}
	for _, ad := range ads {
		if head.Defined() {
			ad.PreviousID = cidlink.Link{Cid: head}
		}
		head, err = c.putAdvertisement(&ad)
		if err != nil {
			return Appended{}, err
		}
		added.Ads = append(added.Ads, head)
	}
	if change.Replace {
		added.Ads = added.Ads[2:] // an index may pass over the temporary context, since it is removed again
	}
	return added, writeFile(filepath.Join(c.dir, "head"), []byte(head.String()+"\n"))
}

// replacement returns advertisements that leave a context with only the entries
// of add. IPNI can only remove a whole context, and a hash that stays would be
// missing until it was added again. So a temporary context holds the new entries meanwhile.
func replacement(add schema.Advertisement) []schema.Advertisement {
	removal := func(ad schema.Advertisement) schema.Advertisement {
		ad.Entries, ad.Metadata, ad.IsRm = schema.NoEntries, nil, true
		return ad
	}
	temporary := add
	temporary.ContextID = []byte(temporaryPrefix + rand.Text())
	return []schema.Advertisement{temporary, removal(add), add, removal(temporary)}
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

// putAdvertisement refuses one that the index would reject, since a chain cannot take it back.
func (c *Chain) putAdvertisement(ad *schema.Advertisement) (cid.Cid, error) {
	if err := ad.Sign(c.key); err != nil {
		return cid.Undef, err
	}
	// A chain restarted from an empty or older folder could repeat an advertisement
	// byte for byte, which an index takes as already applied. So each gets a nonce, in the
	// one place that means nothing: an unknown protobuf field of the signature's envelope.
	nonce := rand.Text()
	ad.Signature = append(append(ad.Signature, nonceTag, byte(len(nonce))), nonce...)
	link, block, err := c.put(ad, cid.DagJSON, dagjson.Encode)
	if err != nil {
		return cid.Undef, err
	}
	seen, err := fetch.DecodeAdvertisement(link, block)
	if err != nil {
		return cid.Undef, err
	}
	return link, errors.Join(seen.Verify(), seen.Dropped)
}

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
