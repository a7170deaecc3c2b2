package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/hushdex/hushdex/internal/index"
)

// A ContentHash is the whole multihash of a piece of content. It never reaches a node.
type ContentHash []byte

// A SecondHash is the name under which a content hash is stored and asked for.
type SecondHash [sha256.Size]byte

// IPNI's salts are ASCII, padded with zeros to one SHA-256 block.
var (
	secondHashSalt = salt("CR_DOUBLEHASH")
	cipherKeySalt  = salt("CR_ENCRYPTIONKEY")
)

// maskSalt is short so that it, a nonce and a usual multihash fill one SHA-256 block.
var maskSalt = []byte("HDX_MASK")

func salt(name string) []byte {
	padded := make([]byte, sha256.BlockSize)
	copy(padded, name)
	return padded
}

// Second returns the second hash of h, which is the same in every format.
func (h ContentHash) Second() SecondHash { return digest(secondHashSalt, h) }

// Key returns the part of h that the index keeps.
func (h SecondHash) Key() index.Key { return index.Key(h[:]) }

// digest hashes the parts joined. It allocates only for unusually long ones.
func digest(parts ...[]byte) [sha256.Size]byte {
	joined := make([]byte, 0, 3*sha256.BlockSize)
	for _, part := range parts {
		joined = append(joined, part...)
	}
	return sha256.Sum256(joined)
}

// cipherFor returns AES-256-GCM under the key that IPNI derives from a secret.
func cipherFor(secret []byte) cipher.AEAD {
	key := digest(cipherKeySalt, secret)
	// Neither call can fail for a 32-byte key.
	block, _ := aes.NewCipher(key[:])
	gcm, _ := cipher.NewGCM(block)
	return gcm
}

// appendMasked turns a context secret into a compact value, and such a value back into the secret.
func appendMasked(dst []byte, h ContentHash, nonce, text []byte) []byte {
	mask := digest(maskSalt, nonce, h)
	subtle.XORBytes(mask[:], mask[:], text)
	return append(dst, mask[:secretSize]...)
}
