//go:build !purego

package seal

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"

	"github.com/hushdex/hushdex/internal/index"
)

// A compact entry takes two SHA-256s, for its key and its mask. For a usual content hash each has one block that depends on
// the hash. The processor's SHA instructions mostly wait for their own results, so two blocks together take little longer than one.

// usualSize is that of a SHA-256 multihash.
const usualSize = 2 + sha256.Size

var hasSHA = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// A lane is one step of SHA-256, in which block takes the state from start to sum. The assembly knows this layout.
type lane struct {
	start [sha256.Size]byte
	block [sha256.BlockSize]byte
	sum   [sha256.Size]byte
}

// compressPair sets the sum of both lanes. No branch or address depends on their contents.
//
//go:noescape
func compressPair(a, b *lane, constants *[64]uint32)

// endAt pads the block as the last of a message of size bytes, and returns the place of the content hash that ends the message.
func (l *lane) endAt(size int) *[usualSize]byte {
	end := size % sha256.BlockSize
	l.block[end] = 0x80
	binary.BigEndian.PutUint64(l.block[sha256.BlockSize-8:], 8*uint64(size))
	return (*[usualSize]byte)(l.block[end-usualSize:])
}

// appendCompact is Append for each of hashes, in format compact.
func appendCompact[H ~[]byte](dst []byte, e EntrySealer, hashes []H) []byte {
	if !hasSHA {
		return appendEach(dst, e, hashes)
	}
	salted := lane{start: initialState, block: [sha256.BlockSize]byte(secondHashSalt)}
	compressPair(&salted, &salted, &roundConstants)
	second, mask := lane{start: salted.sum}, lane{start: initialState}
	prefix := copy(mask.block[:], maskSalt)
	prefix += copy(mask.block[prefix:], e.nonce)
	inSecond, inMask := second.endAt(len(secondHashSalt)+usualSize), mask.endAt(prefix+usualSize)
	for _, h := range hashes {
		if len(h) != usualSize {
			dst = e.Append(dst, ContentHash(h))
			continue
		}
		*inSecond, *inMask = [usualSize]byte(h), [usualSize]byte(h)
		compressPair(&second, &mask, &roundConstants)
		subtle.XORBytes(mask.sum[:], mask.sum[:], e.secret)
		dst = append(append(dst, second.sum[:index.KeySize]...), mask.sum[:secretSize]...)
	}
	return dst
}

// initialState and roundConstants are those of FIPS 180-4.
var initialState = [sha256.Size]byte{
	0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3, 0x72, 0xa5, 0x4f, 0xf5, 0x3a,
	0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05, 0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19,
}

var roundConstants = [64]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
}
