package fetch

import (
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/datamodel"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/multiformats/go-multihash"
)

const (
	// minDigestSize admits older publishers, which cut SHA-256 to 16 bytes.
	minDigestSize = 16
	// maxDigestSize is what go-libipni allows for a block inlined in its CID.
	maxDigestSize = 128

	// These codecs are from the range for private use, and mark the names that stand in for links.
	tooLongCodec  = 0x300000
	inlinedCodecs = 0x310000
)

// checkLink refuses a CID that would not pin its block down, or whose block
// could not be decoded.
func checkLink(link cid.Cid) error {
	if !link.Defined() {
		return fmt.Errorf("%w: the link is empty", ErrMalformed)
	}
	p := link.Prefix()
	if p.Codec == tooLongCodec || p.MhLength > maxDigestSize {
		return fmt.Errorf("%w: a link's digest may have %d bytes", ErrLimit, maxDigestSize)
	}
	if p.Codec != cid.DagJSON && p.Codec != cid.DagCBOR {
		return fmt.Errorf("%w: codec %#x is neither DAG-JSON nor DAG-CBOR", ErrMalformed, p.Codec)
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

// cidOf returns the CID in link, or cid.Undef for an absent link. Every link of a block or head comes in
// through it. For one past the limit it returns a short stand-in, which can be stored, shown and skipped, and which checkLink refuses.
func cidOf(link datamodel.Link) cid.Cid {
	l, _ := link.(cidlink.Link)
	if !l.Defined() || l.Prefix().MhLength <= maxDigestSize {
		return l.Cid
	}
	digest, _ := multihash.Sum(l.Bytes(), multihash.SHA2_256, -1) // fails only for an unknown function
	return cid.NewCidV1(tooLongCodec, digest)
}

func isInline(link cid.Cid) bool { return link.Defined() && link.Prefix().MhType == multihash.IDENTITY }

// EntriesName returns a name of the entries that Client.Entries takes, and that may be stored. That is their link,
// unless they are inlined in it. It would then show content hashes, so the name leads to the advertisement instead.
func (ad *Advertisement) EntriesName() cid.Cid {
	if !isInline(ad.Entries) {
		return ad.Entries
	}
	return cid.NewCidV1(inlinedCodecs+ad.CID.Type(), ad.CID.Hash())
}

// inlinedIn returns the advertisement that an EntriesName leads to, if it leads to one.
func inlinedIn(name cid.Cid) (ad cid.Cid, ok bool) {
	if !name.Defined() || name.Type() != inlinedCodecs+cid.DagJSON && name.Type() != inlinedCodecs+cid.DagCBOR {
		return cid.Undef, false
	}
	return cid.NewCidV1(name.Type()-inlinedCodecs, name.Hash()), true
}
