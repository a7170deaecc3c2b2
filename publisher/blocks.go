package publisher

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// This file makes a chain's blocks: chunks of entries, and signed advertisements.

const (
	// chunkHashes is what other providers put in a chunk.
	chunkHashes = 16384
	// chunkBytes ends a chunk early when its hashes are long, to stay under every indexer's limit.
	chunkBytes = 2 << 20
	// smallChunk bounds a last chunk that waits in memory, to share its advertisement's write.
	smallChunk = 16 << 10
)

// putEntries links each chunk to the one before it, so it holds only one in memory. It saves all but those that it returns.
func (c *chain) putEntries(ctx context.Context, hashes iter.Seq2[multihash.Multihash, error], receipt *Receipt) (unsaved []block, err error) {
	var chunk schema.EntryChunk
	size := 0
	flush := func() error {
		b, err := encodeBlock(chunk, cid.DagCBOR, dagcbor.Encode)
		receipt.Chunks, receipt.Hashes = append(receipt.Chunks, b.id), receipt.Hashes+len(chunk.Entries)
		chunk, size = schema.EntryChunk{Entries: chunk.Entries[:0], Next: cidlink.Link{Cid: b.id}}, 0
		if err != nil || len(b.data) <= smallChunk {
			unsaved = append(unsaved, b)
			return err
		}
		return c.put(b)
	}
	for hash, err := range hashes {
		if err = errors.Join(err, ctx.Err()); err == nil && (len(chunk.Entries) == chunkHashes || size >= chunkBytes) {
			err = flush()
		}
		if err != nil {
			return nil, err
		}
		if _, err := multihash.Cast(hash); err != nil {
			return nil, fmt.Errorf("hash %d is not a multihash: %w", receipt.Hashes+len(chunk.Entries)+1, err)
		} else if fetch.LongDigest(hash) {
			return nil, fmt.Errorf("hash %d has a digest of over 128 bytes, which indexes ignore", receipt.Hashes+len(chunk.Entries)+1)
		}
		chunk.Entries, size = append(chunk.Entries, append(multihash.Multihash(nil), hash...)), size+len(hash)
	}
	if len(chunk.Entries) == 0 {
		return nil, errors.New("there are no blocks to advertise")
	}
	err = flush()
	return unsaved, err
}

// signAll links some drafts in order, after previous.
func (c *chain) signAll(drafts []draft, addrs []string, previous cid.Cid) (ads []block, err error) {
	for _, ad := range drafts {
		ad.Provider, ad.Addresses = c.ID.String(), addrs
		if previous.Defined() {
			ad.PreviousID = cidlink.Link{Cid: previous}
		}
		b, err := c.sign(&ad)
		if err != nil {
			return nil, err
		}
		ads, previous = append(ads, b), b.id
	}
	return ads, nil
}

// sign refuses an advertisement that the index would reject, since a chain cannot take it back.
func (c *chain) sign(ad *draft) (block, error) {
	if err := ad.Sign(c.key); err != nil {
		return block{}, err
	}
	// A chain restarted from an empty or older folder could repeat an advertisement
	// byte for byte, which an index takes as already applied. So each gets a nonce, in the
	// one place that means nothing: an unknown protobuf field of the signature's envelope. The draft's own fields go there too.
	fields := []string{fetch.NonceField: rand.Text(), fetch.TargetField: string(ad.target)}
	for field, value := range fields {
		if value != "" {
			ad.Signature = protowire.AppendString(protowire.AppendTag(ad.Signature, protowire.Number(field), protowire.BytesType), value)
		}
	}
	b, err := encodeBlock(ad, cid.DagJSON, dagjson.Encode)
	if err != nil {
		return b, err
	}
	seen, err := fetch.DecodeAdvertisement(b.id, b.data)
	if err != nil {
		return b, err
	}
	return b, flaws(seen)
}

func flaws(ad *fetch.Advertisement) error { return errors.Join(ad.Verify(), ad.Dropped) }

func encodeBlock(value interface{ ToNode() (ipld.Node, error) }, codec uint64, encode ipld.Encoder) (b block, err error) {
	node, err := value.ToNode()
	if err != nil {
		return block{}, err
	}
	if b.data, err = ipld.Encode(node, encode); err != nil {
		return block{}, err
	}
	b.id, err = cid.V1Builder{Codec: codec, MhType: multihash.SHA2_256}.Sum(b.data)
	return b, err
}
