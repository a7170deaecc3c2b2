package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/ipld/go-ipld-prime/fluent/qp"
	"github.com/ipld/go-ipld-prime/node/basicnode"
	"github.com/ipld/go-ipld-prime/traversal"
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
	ad, err := decodeWith(schema.BytesToAdvertisement, link, block)
	if err != nil {
		if filled, ok := withOptionalFields(link, block); ok {
			return decodeWith(schema.BytesToAdvertisement, cid.NewCidV1(cid.DagCBOR, link.Hash()), filled)
		}
	}
	return ad, err
}

// withOptionalFields returns an advertisement in DAG-CBOR, with empty metadata for each extended provider that
// leaves the field out. The IPNI specification allows that, and go-libipni's schema does not.
func withOptionalFields(link cid.Cid, block []byte) (filled []byte, ok bool) {
	ad, err := decodeAny(link, block)
	if err != nil {
		return nil, false
	}
	list := datamodel.ParsePath("ExtendedProvider/Providers")
	providers, err := traversal.Get(ad, list)
	if err != nil || providers.Kind() != datamodel.Kind_List || providers.Length() > MaxExtendedProviders {
		return nil, false
	}
	providers, err = qp.BuildList(basicnode.Prototype.Any, providers.Length(), func(all datamodel.ListAssembler) {
		for _, p := range items(providers) {
			qp.ListEntry(all, qp.Node(withEntry(p, "Metadata", basicnode.NewBytes(nil))))
		}
	})
	if err == nil {
		ad, err = traversal.FocusedTransform(ad, list, func(traversal.Progress, datamodel.Node) (datamodel.Node, error) { return providers, nil }, false)
	}
	if err == nil {
		filled, err = ipld.Encode(ad, dagcbor.Encode)
	}
	return filled, err == nil
}

// withEntry adds a key to a map that lacks it, and returns any other node as it is.
func withEntry(node datamodel.Node, key string, value datamodel.Node) datamodel.Node {
	if present, _ := node.LookupByString(key); present != nil || node.Kind() != datamodel.Kind_Map {
		return node
	}
	added, err := traversal.FocusedTransform(node, datamodel.ParsePath(key), func(traversal.Progress, datamodel.Node) (datamodel.Node, error) { return value, nil }, true)
	if err != nil {
		return node
	}
	return added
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
