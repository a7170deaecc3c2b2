// Package x25519 does several key exchanges of RFC 7748 at once: eight with AVX-512 IFMA, and four with AVX2. They take
// as long as crypto/ecdh takes for one or two. On other processors, or with the build tag purego, it uses crypto/ecdh.
package x25519

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/subtle"
	"slices"
)

const (
	// Size is that of a private key, a public key and a shared secret.
	Size = 32
	// MaxLanes is the most that Lanes returns.
	MaxLanes = 8
)

// Lanes returns how many exchanges this processor does at once.
func Lanes() int { return lanes }

// A Secret is the result of an exchange.
type Secret [Size]byte

// Valid is false if the peer's key has a low order, so that anyone could compute the secret. Where crypto/ecdh
// returns an error, the secret is not valid.
func (s *Secret) Valid() bool { return subtle.ConstantTimeCompare(s[:], make([]byte, Size)) == 0 }

// An Exchange is between a key of ours, which must be of ecdh.X25519, and a peer's public key.
type Exchange struct {
	Private *ecdh.PrivateKey
	Peer    [Size]byte
	Secret  Secret
}

// Complete sets the secret of each exchange. None depends on the others, and the time depends only on their number.
func Complete(exchanges []Exchange) {
	if lanes == 1 || len(exchanges) == 1 { // the vector code gains from two up
		for i, x := range exchanges {
			exchanges[i].Secret = standardSecret(x.Private, x.Peer)
		}
		return
	}
	for part := range slices.Chunk(exchanges, lanes) {
		var scalars, points [MaxLanes][Size]byte
		for i, x := range part {
			scalars[i], points[i] = [Size]byte(x.Private.Bytes()), x.Peer
		}
		products := scalarMult(&scalars, &points)
		for i := range part {
			part[i].Secret = products[i]
		}
	}
}

// An Ephemeral is an exchange under a random private key, which has been forgotten.
type Ephemeral struct {
	Public [Size]byte
	Secret Secret
}

// AppendEphemerals appends as many new exchanges with a peer as can be done at once. Each takes two lanes.
func AppendEphemerals(dst []Ephemeral, peer [Size]byte) []Ephemeral {
	if lanes == 1 {
		private, err := ecdh.X25519().GenerateKey(rand.Reader)
		if err != nil { // only if the program may not use X25519
			return append(dst, Ephemeral{})
		}
		return append(dst, Ephemeral{[Size]byte(private.PublicKey().Bytes()), standardSecret(private, peer)})
	}
	var scalars, points [MaxLanes][Size]byte
	for i := 0; i < lanes; i += 2 {
		_, _ = rand.Read(scalars[i][:]) // it never fails
		scalars[i+1], points[i], points[i+1] = scalars[i], basePoint, peer
	}
	products := scalarMult(&scalars, &points)
	for i := 0; i < lanes; i += 2 {
		dst = append(dst, Ephemeral{products[i], products[i+1]})
	}
	return dst
}

var basePoint = [Size]byte{9}

func standardSecret(private *ecdh.PrivateKey, peer [Size]byte) (secret Secret) {
	if public, err := ecdh.X25519().NewPublicKey(peer[:]); err == nil {
		shared, _ := private.ECDH(public) // nil if it fails
		copy(secret[:], shared)
	}
	return secret
}
