package fetch

import (
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
)

const (
	// minDigestSize admits older publishers, which cut SHA-256 to 16 bytes.
	minDigestSize = 16
	// maxDigestSize is what go-libipni allows for a block inlined in its CID.
	maxDigestSize = 128
)

// checkLink refuses a CID that would not pin its block down, or whose block
// could not be decoded.
func checkLink(link cid.Cid) error {
	if !link.Defined() {
		return fmt.Errorf("%w: the link is empty", ErrMalformed)
	}
	p := link.Prefix()
	if p.Codec != cid.DagJSON && p.Codec != cid.DagCBOR {
		return fmt.Errorf("%w: codec %#x is neither DAG-JSON nor DAG-CBOR", ErrMalformed, p.Codec)
	}
	if p.MhLength > maxDigestSize {
		return fmt.Errorf("%w: a link's digest may have %d bytes", ErrLimit, maxDigestSize)
	}
	switch p.MhType {
	case multihash.IDENTITY:
		return nil
	case multihash.SHA2_256, multihash.SHA2_512, multihash.SHA3_256, multihash.SHA3_384, multihash.SHA3_512,
		multihash.BLAKE3, multihash.BLAKE2B_MIN + 31, multihash.BLAKE2B_MAX, multihash.BLAKE2S_MAX:
		if p.MhLength >= minDigestSize {
			return nil
		}
	}
	return fmt.Errorf("%w: hash function %#x with %d bytes is too weak", ErrMalformed, p.MhType, p.MhLength)
}

// checkBlock reports whether block is what link names.
func checkBlock(link cid.Cid, block []byte) error {
	if sum, err := link.Prefix().Sum(block); err != nil || !sum.Equals(link) {
		return fmt.Errorf("%w: the block does not match its CID %s", ErrCorrupt, link)
	}
	return nil
}

// decodePeer is peer.Decode for text from outside.
func decodePeer(text string) (peer.ID, error) {
	if len(text) <= maxIDText {
		if id, err := peer.Decode(text); err == nil {
			return id, nil
		}
	}
	return "", fmt.Errorf("%.80q is not a peer ID", text)
}
