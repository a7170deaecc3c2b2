package ohttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

const (
	// headerSize covers a sealed request's key ID and cipher suite.
	headerSize = 7
	// The sizes of AES-128-GCM. A response's own nonce is as long as the longer of the first two.
	keySize, nonceSize, tagSize = 16, 12, 16
	responseNonceSize           = keySize

	requestLabel  = "message/bhttp request\x00"
	responseLabel = "message/bhttp response"
)

// ErrForged reports a response that the holder of the key did not seal for this request.
var ErrForged = errors.New("the sealed response does not open")

func (c KeyConfig) header() []byte { return slices.Concat([]byte{c.ID}, kemID, symmetric) }

// An Exchange is the secret that one request leaves at both ends, for its response.
type Exchange struct {
	secret []byte
	// enc is the request's ephemeral public key.
	enc [publicSize]byte
}

// Seal seals a request for the key's holder, under a new ephemeral key. All results of one protocol have the same size.
func (c KeyConfig) Seal(r Request) (sealed []byte, x Exchange, err error) {
	message, size := r.append(make([]byte, 0, paddedRequest+1)), r.paddedSize()
	if message = message[:len(message)-1]; len(message) > size { // an empty trailer may be left out
		return nil, Exchange{}, fmt.Errorf("a request of %d bytes would stand out from those of %d", len(message), size)
	}
	header := c.header()
	enc, sealer, err := setUpSender(c.Public, append([]byte(requestLabel), header...))
	if err != nil {
		return nil, Exchange{}, fmt.Errorf("the index's key is unusable: %w", err)
	}
	box, err := sealer.Seal(pad(message, 0, size), nil)
	if err != nil {
		return nil, Exchange{}, err
	}
	secret := sealer.Export([]byte(responseLabel), responseNonceSize)
	return slices.Concat(header, enc, box), Exchange{secret, [publicSize]byte(enc)}, nil
}

// cipher derives a response's key and nonce from its random start (RFC 9458, 4.4).
func (x Exchange) cipher(responseNonce []byte) (gcm cipher.AEAD, nonce []byte) {
	// None of these calls can fail for these sizes.
	prk, _ := hkdf.Extract(sha256.New, x.secret, append(x.enc[:], responseNonce...))
	key, _ := hkdf.Expand(sha256.New, prk, "key", keySize)
	nonce, _ = hkdf.Expand(sha256.New, prk, "nonce", nonceSize)
	block, _ := aes.NewCipher(key)
	gcm, _ = cipher.NewGCM(block)
	return gcm, nonce
}

// AppendResponse pads and seals the response. Its body must not overlap dst's spare room.
func (x Exchange) AppendResponse(dst []byte, r Response) []byte {
	return x.AppendPadded(dst, r, PaddedSize)
}

// AppendPadded is AppendResponse with another rule in place of PaddedSize.
func (x Exchange) AppendPadded(dst []byte, r Response, paddedSize func(int) int) []byte {
	head := r.appendHead(make([]byte, 0, 128))
	size := paddedSize(len(head) + len(r.Body) + 1) // the padding's first zero is the empty trailer
	start := len(dst) + responseNonceSize
	dst = slices.Grow(dst, responseNonceSize+size+tagSize)[:start]
	responseNonce := dst[start-responseNonceSize:]
	_, _ = rand.Read(responseNonce) // it never fails
	gcm, nonce := x.cipher(responseNonce)
	dst = pad(append(append(dst, head...), r.Body...), start, size)
	return gcm.Seal(dst[:start], nonce, dst[start:], nil)
}

// OpenResponse opens a sealed response in place.
func (x Exchange) OpenResponse(sealed []byte) (Response, error) {
	if len(sealed) < responseNonceSize {
		return Response{}, ErrForged
	}
	gcm, nonce := x.cipher(sealed[:responseNonceSize])
	box := sealed[responseNonceSize:]
	message, err := gcm.Open(box[:0], nonce, box, nil)
	if err != nil {
		return Response{}, ErrForged
	}
	return parseResponse(message)
}
