package ohttp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/hushdex/hushdex/internal/ohttp/x25519"
)

// This file has the key schedule of HPKE's base mode (RFC 9180), for our one suite and one message. crypto/hpke cannot
// take a key exchange that was done beforehand, and its allocations cost more than an exchange does in a batch.
// Tests check each side against crypto/hpke.

// These begin the labels of LabeledExtract and LabeledExpand (RFC 9180, 4), in the KEM and outside it.
const (
	kemLabel  = "HPKE-v1KEM\x00\x20"
	hpkeLabel = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x01"
)

// A recipient has what all requests to one key share.
type recipient struct {
	KeyConfig
	header []byte
	// context is the key_schedule_context of RFC 9180, 5.1.
	context []byte
}

func newRecipient(c KeyConfig) recipient {
	const baseMode = 0
	header := slices.Concat([]byte{c.ID}, kemID, symmetric)
	pskID, info := mac(nil, hpkeLabel+"psk_id_hash"), mac(nil, hpkeLabel+"info_hash"+requestLabel, header)
	return recipient{c, header, slices.Concat([]byte{baseMode}, pskID[:], info[:])}
}

// schedule returns the cipher of the request that has this key exchange, and the secret for its response.
// The exchange's secret must be valid. An expanded label begins with the length that is taken from the result.
func (r *recipient) schedule(enc *[publicSize]byte, dh *x25519.Secret) (messageCipher, Exchange) {
	prk := mac(nil, kemLabel+"eae_prk", dh[:])
	shared := mac(prk[:], "\x00\x20"+kemLabel+"shared_secret", enc[:], r.Public[:], firstBlock)
	secret := mac(shared[:], hpkeLabel+"secret")
	key := mac(secret[:], "\x00\x10"+hpkeLabel+"key", r.context, firstBlock)
	nonce := mac(secret[:], "\x00\x0c"+hpkeLabel+"base_nonce", r.context, firstBlock)
	exporter := mac(secret[:], "\x00\x20"+hpkeLabel+"exp", r.context, firstBlock)
	exported := mac(exporter[:], "\x00\x10"+hpkeLabel+"sec"+responseLabel, firstBlock)
	return newMessageCipher(key, nonce), Exchange{[responseNonceSize]byte(exported[:]), *enc}
}

// cipher derives a response's key and nonce from its random start (RFC 9458, 4.4).
func (x Exchange) cipher(responseNonce []byte) messageCipher {
	var salt [publicSize + responseNonceSize]byte
	copy(salt[copy(salt[:], x.enc[:]):], responseNonce)
	prk := mac(salt[:], "", x.secret[:])
	return newMessageCipher(mac(prk[:], "key", firstBlock), mac(prk[:], "nonce", firstBlock))
}

// A messageCipher seals or opens one message.
type messageCipher struct {
	gcm   cipher.AEAD
	nonce [nonceSize]byte
}

// newMessageCipher uses the first bytes of each argument.
func newMessageCipher(key, nonce [sha256.Size]byte) messageCipher {
	// Neither call can fail for these sizes.
	block, _ := aes.NewCipher(key[:keySize])
	gcm, _ := cipher.NewGCM(block)
	return messageCipher{gcm, [nonceSize]byte(nonce[:])}
}

func (c messageCipher) seal(dst, message []byte) []byte {
	return c.gcm.Seal(dst, c.nonce[:], message, nil)
}

func (c messageCipher) open(dst, box []byte) ([]byte, error) {
	return c.gcm.Open(dst, c.nonce[:], box, nil)
}

// firstBlock ends the input of HKDF-Expand (RFC 5869) for its first 32 bytes, which are all that we need.
var firstBlock = []byte{1}

var innerPad, outerPad = slices.Repeat([]byte{0x36}, sha256.BlockSize), slices.Repeat([]byte{0x5c}, sha256.BlockSize)

// mac is HMAC-SHA256 of a label and some parts, under a key of up to 64 bytes. Unlike crypto/hmac, it allocates
// nothing for a short input. With a salt as its key it is HKDF-Extract.
func mac(key []byte, label string, parts ...[]byte) [sha256.Size]byte {
	var padded [sha256.BlockSize]byte
	copy(padded[:len(key)], key)
	input := append(make([]byte, sha256.BlockSize, 3*sha256.BlockSize), label...)
	for _, part := range parts {
		input = append(input, part...)
	}
	subtle.XORBytes(input, padded[:], innerPad)
	inner := sha256.Sum256(input)
	subtle.XORBytes(input, padded[:], outerPad)
	return sha256.Sum256(append(input[:sha256.BlockSize], inner[:]...))
}
