package ohttp

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
	circl "github.com/cloudflare/circl/hpke"
)

// setUpSender uses CIRCL's HPKE, which takes half the time of crypto/hpke: a sender cannot give that a faster X25519.
func setUpSender(public [publicSize]byte, info []byte) (enc []byte, sealer circl.Sealer, err error) {
	key, err := circl.KEM_X25519_HKDF_SHA256.Scheme().UnmarshalBinaryPublicKey(public[:])
	if err != nil {
		return nil, nil, err
	}
	sender, err := circl.NewSuite(circl.KEM_X25519_HKDF_SHA256, circl.KDF_HKDF_SHA256, circl.AEAD_AES128GCM).NewSender(key, info)
	if err != nil {
		return nil, nil, err
	}
	return sender.Setup(rand.Reader)
}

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
