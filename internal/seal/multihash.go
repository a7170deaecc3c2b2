package seal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
)

// ErrNotMultihash reports bytes that name no content.
var ErrNotMultihash = errors.New("the bytes are not a multihash")

// ErrBareDigest is ErrNotMultihash for bytes that may also be the multihash of an unlisted function.
var ErrBareDigest = fmt.Errorf("%w: they look like a bare digest", ErrNotMultihash)

// checksumSizes are those of the usual digests. About one in 400 has the form of a multihash by chance.
var checksumSizes = []int{16, 20, 32, 48, 64}

// CheckMultihash takes a multihash of any function, as a CID may hold, unless the function is neither listed nor private, and the bytes may as well be a bare digest.
func CheckMultihash(hash []byte) error {
	decoded, err := multihash.Decode(hash)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotMultihash, err)
	}
	private := decoded.Code >= multicodec.ReservedStart && decoded.Code <= multicodec.ReservedEnd
	if slices.Contains(checksumSizes, len(hash)) && !IsHashFunction(decoded.Code) && !private {
		return ErrBareDigest
	}
	return nil
}

// IsHashFunction reports whether the multicodec table lists a code for multihashes.
func IsHashFunction(code uint64) bool { return multicodec.Code(code).Tag() == "multihash" }
