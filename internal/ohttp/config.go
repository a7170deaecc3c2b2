// Package ohttp is Oblivious HTTP (RFC 9458) as Hushdex uses it: a reader encapsulates
// a request to the index's key and sends it through a relay, so that the relay
// sees who asks and the index sees what is asked, and neither sees both.
//
// There is one cipher suite, because a choice would tell readers apart: X25519,
// HKDF-SHA256 and AES-128-GCM. Messages are Binary HTTP (RFC 9292), padded here.
package ohttp

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/ohttp/x25519"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// GatewayPath is where a find URL serves its key and takes encapsulated requests (RFC 9540).
const GatewayPath = "/.well-known/ohttp-gateway"

// The media types of RFC 9458.
const (
	RequestType  = "message/ohttp-req"
	ResponseType = "message/ohttp-res"
	KeysType     = "application/ohttp-keys"
	ProblemType  = "application/problem+json"
)

// KeyProblem is the body of a gateway's 400 for a key that it does not have (RFC 9458, 5.3).
const KeyProblem = `{"type":"` + KeyProblemType + `","title":"The index does not have this key."}`

// KeyProblemType is the member "type" of KeyProblem.
const KeyProblemType = "https://iana.org/assignments/http-problem-types#ohttp-key"

var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES128GCM()

	kemID     = binary.BigEndian.AppendUint16(nil, kem.ID())
	symmetric = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, kdf.ID()), aead.ID())
)

// publicSize is the size of an X25519 public key.
const publicSize = x25519.Size

// A KeyConfig is the public half of one of a gateway's keys.
type KeyConfig struct {
	ID     uint8
	Public [publicSize]byte
}

// Keys returns a body of KeysType that lists c alone.
func (c KeyConfig) Keys() []byte {
	config := slices.Concat([]byte{c.ID}, kemID, c.Public[:], []byte{0, byte(len(symmetric))}, symmetric)
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(config))), config...)
}

// ParseKeys returns the first key in a body of KeysType that offers our cipher suite.
func ParseKeys(body []byte) (KeyConfig, error) {
	var usable []KeyConfig
	list := codec.NewReader(body)
	for list.Len() > 0 {
		r := codec.NewReader(readVector(list))
		id := r.Fixed(1)
		if !bytes.Equal(r.Fixed(len(kemID)), kemID) {
			continue
		}
		public, suites := r.Fixed(publicSize), readVector(r)
		if r.Close() != nil || len(suites)%len(symmetric) != 0 {
			list.Fail()
			break
		}
		for suite := range slices.Chunk(suites, len(symmetric)) {
			if bytes.Equal(suite, symmetric) {
				usable = append(usable, KeyConfig{id[0], [publicSize]byte(public)})
			}
		}
	}
	if list.Err() != nil {
		return KeyConfig{}, errors.New("the list of keys is malformed")
	}
	if len(usable) == 0 {
		return KeyConfig{}, errors.New("no key is for X25519 with HKDF-SHA256 and AES-128-GCM")
	}
	return usable[0], nil
}

// readVector reads a length of two bytes, and then that many bytes.
func readVector(r *codec.Reader) []byte {
	size := r.Fixed(2)
	if size == nil {
		return nil
	}
	return r.Fixed(int(binary.BigEndian.Uint16(size)))
}
