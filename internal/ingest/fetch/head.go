package fetch

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/outside"
)

// A verifiedHead is a head, and its publisher's marshaled key.
type verifiedHead struct {
	body []byte
	id   cid.Cid
	key  []byte
}

// usualHeadSize holds a head with an RSA key of 4,096 bits.
const usualHeadSize = 2 << 10

// verifyHead remembers the last good head. A poll usually gets it again, and so does the second request, past caches.
func (c *Client) verifyHead(body []byte) (id cid.Cid, key []byte, err error) {
	if last := c.lastHead.Load(); last != nil && bytes.Equal(body, last.body) {
		return last.id, last.key, nil
	}
	if id, key, err = verifyHead(body, c.id); err == nil && len(body) <= usualHeadSize {
		c.lastHead.Store(&verifiedHead{bytes.Clone(body), id, key})
	}
	return id, key, err
}

// verifyHead returns the head, and the publisher's marshaled key.
func verifyHead(body []byte, publisher peer.ID) (cid.Cid, []byte, error) {
	signed, err := decodeHead(body)
	if err != nil {
		return cid.Undef, nil, failure(ErrCorrupt, fmt.Errorf("head: %w", err))
	}
	signer, err := signerOfHead(signed)
	if err != nil {
		return cid.Undef, nil, failure(ErrCorrupt, fmt.Errorf("head: %w", err))
	}
	if signer != publisher {
		return cid.Undef, nil, fmt.Errorf("%w: the head is signed by %s", ErrCorrupt, signer)
	}
	return cidOf(signed.Head), signed.Pubkey, nil
}

func decodeHead(body []byte) (*head.SignedHead, error) {
	if signed, ok := scanHead(body); ok {
		return signed, nil
	}
	return outside.JSON(body, func(body []byte) (*head.SignedHead, error) { return head.Decode(bytes.NewReader(body)) })
}

func scanHead(body []byte) (_ *head.SignedHead, ok bool) {
	s, signed := &jsonScanner{input: input{rest: body}}, new(head.SignedHead)
	for key := range s.fields() {
		switch {
		case string(key) == "head" && signed.Head == nil:
			signed.Head = s.link()
		case string(key) == "topic" && signed.Topic == nil:
			signed.Topic = new(string(s.text()))
		case string(key) == "pubkey" && signed.Pubkey == nil:
			signed.Pubkey = s.bytes()
		case string(key) == "sig" && signed.Sig == nil:
			signed.Sig = s.bytes()
		default:
			s.fail()
		}
	}
	return signed, s.finished() && signed.Head != nil && len(signed.Pubkey) > 0 && len(signed.Sig) > 0
}

// signerOfHead is signed.Validate, which cannot be given a faster check.
func signerOfHead(signed *head.SignedHead) (peer.ID, error) {
	key, err := crypto.UnmarshalPublicKey(signed.Pubkey)
	if err != nil || key.Type() != crypto.Ed25519 {
		return signed.Validate()
	}
	message := []byte(signed.Head.Binary())
	if signed.Topic != nil {
		message = slices.Concat(message, []byte(*signed.Topic))
	}
	if raw, _ := key.Raw(); len(raw) != ed25519.PublicKeySize || !verifier.Verify([ed25519.PublicKeySize]byte(raw), message, signed.Sig) {
		return signed.Validate()
	}
	return peer.IDFromPublicKey(key)
}
