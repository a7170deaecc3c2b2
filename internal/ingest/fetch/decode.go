package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/ipld/go-ipld-prime/node/basicnode"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/outside"
)

func decodeChunk(link cid.Cid, block []byte) (chunk schema.EntryChunk, err error) {
	chunk, ok := scanChunk(link, block)
	if !ok && len(chunk.Entries) <= MaxChunkHashes {
		chunk, err = decodeWith(schema.BytesToEntryChunk, link, block)
	}
	if len(chunk.Entries) > MaxChunkHashes {
		return schema.EntryChunk{}, fmt.Errorf("%w: an entry chunk may have %d hashes", ErrLimit, MaxChunkHashes)
	}
	return chunk, err
}

// scanChunk gives up at the first hash past MaxChunkHashes.
func scanChunk(link cid.Cid, block []byte) (chunk schema.EntryChunk, ok bool) {
	// What a SHA-256 multihash takes in a chunk.
	hashSize := 36
	if link.Type() == cid.DagJSON {
		hashSize = 65
	}
	s := newScanner(link, block)
	for key := range s.fields() {
		switch {
		case string(key) == "Entries" && chunk.Entries == nil:
			chunk.Entries = make([]multihash.Multihash, 0, len(block)/hashSize)
			for i := range s.items() {
				chunk.Entries = append(chunk.Entries, s.bytes())
				if i == MaxChunkHashes {
					s.fail()
				}
			}
		case string(key) == "Next" && chunk.Next == nil:
			chunk.Next = s.link()
		default:
			s.fail()
		}
	}
	return chunk, s.finished() && chunk.Entries != nil
}

func decodeAdvertisement(link cid.Cid, block []byte) (schema.Advertisement, error) {
	if ad, ok := scanAdvertisement(link, block); ok {
		return ad, nil
	}
	return decodeWith(schema.BytesToAdvertisement, link, block)
}

// adFields are the keys that scanAdvertisement knows. Only the first is optional.
// It leaves extended providers, which are rare, to go-libipni.
var adFields = []string{"PreviousID", "Provider", "Addresses", "Signature", "Entries", "ContextID", "Metadata", "IsRm"}

func scanAdvertisement(link cid.Cid, block []byte) (ad schema.Advertisement, ok bool) {
	s := newScanner(link, block)
	seen := 0 // a bit for each of adFields
	for key := range s.fields() {
		i := slices.Index(adFields, string(key))
		if i < 0 || seen&(1<<i) != 0 {
			return ad, false
		}
		seen |= 1 << i
		switch adFields[i] {
		case "PreviousID":
			ad.PreviousID = s.link()
		case "Provider":
			ad.Provider = string(s.text())
		case "Addresses":
			for range s.items() {
				ad.Addresses = append(ad.Addresses, string(s.text()))
			}
		case "Signature":
			ad.Signature = s.bytes()
		case "Entries":
			ad.Entries = s.link()
		case "ContextID":
			ad.ContextID = s.bytes()
		case "Metadata":
			ad.Metadata = s.bytes()
		case "IsRm":
			ad.IsRm = s.boolean()
		}
	}
	return ad, s.finished() && seen|1 == 1<<len(adFields)-1
}

// decodeAny decodes a block without a schema.
func decodeAny(link cid.Cid, block []byte) (datamodel.Node, error) {
	if len(block) > MaxNodeSize {
		return nil, fmt.Errorf("%w: a block other than an entry chunk may have %d bytes", ErrLimit, MaxNodeSize)
	}
	return decodeWith(func(link cid.Cid, block []byte) (datamodel.Node, error) {
		decode := dagjson.DecodeOptions{ParseLinks: true, ParseBytes: true, MaxDepth: maxNesting}.Decode
		if link.Type() == cid.DagCBOR {
			decode = dagcbor.DecodeOptions{AllowLinks: true, MaxDepth: maxNesting}.Decode
		}
		builder := basicnode.Prototype.Any.NewBuilder()
		if err := decode(builder, bytes.NewReader(block)); err != nil {
			return nil, err
		}
		return builder.Build(), nil
	}, link, block)
}

// decodeWith runs a library's decoder, and sorts its error into our kinds.
func decodeWith[T any](decode func(cid.Cid, []byte) (T, error), link cid.Cid, block []byte) (value T, err error) {
	if link.Type() == cid.DagJSON {
		value, err = outside.JSON(block, func(block []byte) (T, error) { return decode(link, block) })
	} else {
		value, err = decode(link, block)
	}
	switch {
	case errors.Is(err, ErrLimit):
		return value, err
	case errors.Is(err, dagjson.ErrDecodeDepthExceeded), errors.Is(err, dagcbor.ErrDecodeDepthExceeded):
		return value, fmt.Errorf("%w: a block may nest %d levels", ErrLimit, maxNesting)
	case err != nil:
		return value, failure(ErrMalformed, err)
	}
	return value, nil
}
