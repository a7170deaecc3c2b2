package ohttp

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
)

// signingKeyOf derives the key that signs the records from the seed of one of the gateway's keys.
func signingKeyOf(seed []byte) ed25519.PrivateKey {
	sum := sha256.Sum256(slices.Concat([]byte("hushdex records signing key\x00"), seed))
	return ed25519.NewKeyFromSeed(sum[:])
}
