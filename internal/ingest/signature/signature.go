// Package signature checks Ed25519 signatures, and does so faster for a key that signs many.
//
// A check multiplies the base point and the key, each by a scalar. Most of that is doubling, which a table of
// the point's multiples saves. The equation and the encodings accepted are exactly those of crypto/ed25519.
package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

const (
	// tableAfter is how often a key is used before it gets a table, which costs about one check to make.
	tableAfter = 4
	// A key's table takes 10 KiB, so mostKeys bounds them all to about 40 MiB. A worker may have thousands of busy publishers.
	keyWidth = 6
	mostKeys = 4096
	// The base point's takes 320 KiB.
	baseWidth = 12
)

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseWidth) })

// A Verifier remembers the keys that it has seen lately. It is safe for concurrent use, and its zero value is ready.
type Verifier struct {
	mu   sync.Mutex
	keys map[[ed25519.PublicKeySize]byte]*knownKey
}

type knownKey struct {
	uses int
	// negated returns the table of the key's negation, or nil if the key is no point.
	negated func() *table
}

// Verify is ed25519.Verify.
func (v *Verifier) Verify(key [ed25519.PublicKeySize]byte, message, signature []byte) bool {
	negated := v.use(key)
	if negated == nil || len(signature) != ed25519.SignatureSize {
		return ed25519.Verify(key[:], message, signature)
	}
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(signature[:32], key[:], message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // fails only for another length
	r := setSum(new(edwards25519.Point), negated.times(k), baseTable().times(s))
	return bytes.Equal(signature[:32], r.Bytes())
}

// use returns the table of a key's negation, or nil if it has none.
func (v *Verifier) use(key [ed25519.PublicKeySize]byte) *table {
	v.mu.Lock()
	known := v.keys[key]
	if known == nil {
		known = v.remember(key)
	}
	known.uses++
	due := known.uses > tableAfter
	v.mu.Unlock()
	if !due {
		return nil
	}
	return known.negated()
}

// remember needs v.mu. It may forget a key at random.
func (v *Verifier) remember(key [ed25519.PublicKeySize]byte) *knownKey {
	if v.keys == nil {
		v.keys = map[[ed25519.PublicKeySize]byte]*knownKey{}
	}
	for other := range v.keys {
		if len(v.keys) < mostKeys {
			break
		}
		delete(v.keys, other)
	}
	v.keys[key] = &knownKey{negated: sync.OnceValue(func() *table {
		point, err := new(edwards25519.Point).SetBytes(key[:])
		if err != nil {
			return nil
		}
		return newTable(point.Negate(point), keyWidth)
	})}
	return v.keys[key]
}
