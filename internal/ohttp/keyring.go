package ohttp

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// ErrKey reports a request that none of the gateway's keys opens. Its answer is KeyProblem, and cannot be sealed.
var ErrKey = errors.New("the request is not sealed to a key that the index has")

// SecretPurpose derives a keyring's secret from the node credential. Changing it would void every pin.
const SecretPurpose = "hushdex ohttp"

// A Keyring is a gateway's private keys. It is never changed once made.
type Keyring struct {
	// Offered is the key that new readers are given.
	Offered KeyConfig
	keys    []privateKey
}

type privateKey struct {
	hpke.PrivateKey
	header, info []byte
}

// NewKeyring derives the keys that the shard map lists. Each takes both the
// secret, which only the read side has, and a salt, which the catalog chooses
// and later forgets. So all fronts agree, and the ingest side can open nothing.
func NewKeyring[Set ~string](secrets map[Set][32]byte, listed index.OHTTPKeys) (*Keyring, error) {
	k := &Keyring{}
	for _, key := range listed.Accepted() {
		secret, held := secrets[Set(key.Set)]
		if !held { // the cluster was given new credentials without a rotation, which changes every pin
			secret = secrets[""]
		}
		private, err := deriveKey(slices.Concat(secret[:], []byte{key.ID}, key.Salt[:]))
		if err != nil {
			return nil, err
		}
		config := k.add(key.ID, private)
		if key == listed.Offered() {
			k.Offered = config
		}
	}
	return k, nil
}

func (k *Keyring) add(id uint8, private hpke.PrivateKey) KeyConfig {
	config := KeyConfig{id, [publicSize]byte(private.PublicKey().Bytes())}
	k.keys = append(k.keys, privateKey{private, config.header(), append([]byte(requestLabel), config.header()...)})
	return config
}

// Open returns the message in a sealed request, for ParseRequest. From then on, errors go into a sealed response.
func (k *Keyring) Open(sealed []byte) (message []byte, x Exchange, err error) {
	i := slices.IndexFunc(k.keys, func(key privateKey) bool { return bytes.HasPrefix(sealed, key.header) })
	if i < 0 || len(sealed) < headerSize+publicSize+tagSize {
		return nil, Exchange{}, ErrKey
	}
	enc, box := sealed[headerSize:headerSize+publicSize], sealed[headerSize+publicSize:]
	// The capacity is cut because crypto/hpke appends to enc.
	recipient, err := hpke.NewRecipient(slices.Clip(enc), k.keys[i].PrivateKey, kdf, aead, k.keys[i].info)
	if err != nil {
		return nil, Exchange{}, ErrKey
	}
	message, err = recipient.Open(nil, box)
	if err != nil {
		return nil, Exchange{}, ErrKey
	}
	secret, err := recipient.Export(responseLabel, responseNonceSize)
	return message, Exchange{secret, [publicSize]byte(enc)}, err
}
