package ohttp

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
)

// A fastKey does a gateway's key exchange with CIRCL, whose X25519 is in assembly. It is the largest cost of a sealed request.
type fastKey struct {
	*ecdh.PrivateKey
	scalar x25519.Key
}

func deriveKey(seed []byte) (hpke.PrivateKey, error) {
	derived, err := kem.DeriveKeyPair(seed)
	if err != nil {
		return nil, err
	}
	scalar, err := derived.Bytes()
	if err != nil {
		return nil, err
	}
	private, err := ecdh.X25519().NewPrivateKey(scalar)
	if err != nil {
		return nil, err
	}
	return hpke.NewDHKEMPrivateKey(&fastKey{private, x25519.Key(scalar)})
}

func (k *fastKey) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, &k.scalar, (*x25519.Key)(remote.Bytes())) {
		return nil, errors.New("a point of low order")
	}
	return shared[:], nil
}
