package records

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// SignedPath takes the same requests as Path. Its responses are signed, so that a relay can pass them on to its readers.
//
//	signed update = public key (32 bytes) | signature (64 bytes) | bytes(request) | update
const SignedPath = "/hushdex/v1/signed-records"

// MaxSignedSize is more than the largest signed update takes.
const MaxSignedSize = MaxResponseSize + 2*MaxRequestSize

// signedLabel keeps a signature from meaning anything else.
const signedLabel = "hushdex signed records 1\x00"

var errForged = errors.New("an update of the records has a false signature")

// SignerOf returns the text by which an answer vouches for a key. To forge one takes a second preimage of 96 bits.
func SignerOf(key ed25519.PublicKey) string {
	sum := sha256.Sum256(key)
	return base64.RawURLEncoding.EncodeToString(sum[:12])
}

// Sign returns the signed update for a request and what Respond made of it.
func Sign(key ed25519.PrivateKey, request, update []byte) []byte {
	const head = ed25519.PublicKeySize + ed25519.SignatureSize
	signed := append(codec.AppendBytes(make([]byte, head, head+len(request)+2+len(update)), request), update...)
	copy(signed, key.Public().(ed25519.PublicKey))
	copy(signed[ed25519.PublicKeySize:], ed25519.Sign(key, messageOf(signed[head:])))
	return signed
}

func messageOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return slices.Concat([]byte(signedLabel), sum[:])
}

// A Step is a signed update that has been checked against the key that came with it. Only an answer can tell whether that is the index's.
type Step struct {
	Signer string
	// From and To are what a copy holds before and after it.
	From, To lookup.Held
	// Complete is set if To is all the records.
	Complete bool
	// Size is no less than the step takes on the wire, or adds to a copy.
	Size   int
	update update
}

// RequestAfter returns the request for the step that follows what is held, for a copy that has room for all the records.
func RequestAfter(held lookup.Held) []byte {
	return request{held, held.Contexts[0].End, pageSize}.append(nil)
}

// ReadStep checks a signed update, which the step aliases. A refusal gives ErrCannotContinue.
func ReadStep(signed []byte) (*Step, error) {
	r := codec.NewReader(signed)
	key, signature, content := r.Fixed(ed25519.PublicKeySize), r.Fixed(ed25519.SignatureSize), r.Rest()
	if r.Err() != nil || !ed25519.Verify(key, messageOf(content), signature) {
		return nil, errForged
	}
	r = codec.NewReader(content)
	q, badRequest := parseRequest(r.Bytes())
	u, badUpdate := parseUpdate(r.Rest())
	switch err := errors.Join(badRequest, badUpdate); {
	case err != nil:
		return nil, fmt.Errorf("read a signed update of the records: %w", err)
	case u.status != updated:
		return nil, ErrCannotContinue
	case q.from != q.held.Contexts[0].End: // a relay may have asked for that
		return nil, errors.New("a signed update of the records leaves a gap")
	case !u.covers(&q.held):
		return nil, errShrinks
	}
	size := len(signed) + recordOverhead*(len(u.providers)+len(u.contexts))
	return &Step{Signer: SignerOf(key), From: q.held, To: u.held(), Complete: u.complete, Size: size, update: u}, nil
}

// Take applies a step to a relayed copy, in place of Update. All of a copy's steps must have one signer.
func (c *Copy) Take(s *Step) error {
	old := c.Current()
	if s.From != old.Held() || old != nil && old.signer != s.Signer {
		return errors.New("a signed update of the records does not follow from the copy")
	}
	next := old.after(&s.update, c.maxSize)
	next.signer = s.Signer
	c.versions.Store(new(c.Recent().with(next)))
	return nil
}

// Signer returns that of all the steps that made v, or "" if they were not signed.
func (v *Version) Signer() string { return v.signer }
