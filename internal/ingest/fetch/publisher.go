// Package fetch turns the bytes that an IPNI publisher sends into verified
// values: announces, signed heads, advertisements and entries. It reports who
// signed what, and leaves it to the caller to decide whom to trust.
package fetch

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/outside"
)

// Every error from a Client wraps exactly one of these, apart from ErrMissing. An ErrUnreachable may also be an ErrLocal.
var (
	// ErrUnreachable reports a time-out, a lost connection, an address that may
	// not be dialed, overload or a rate limit. It says nothing about the block.
	ErrUnreachable = errors.New("publisher unreachable")
	// ErrRefused reports that the publisher answered and did not give the block.
	ErrRefused = errors.New("refused by the publisher")
	// ErrMissing is the ErrRefused by which a publisher says that it does not have the block.
	// It comes only from an address that speaks for the publisher.
	ErrMissing = fmt.Errorf("%w, which does not have it", ErrRefused)
	// ErrCorrupt reports a block that does not match its CID, or a head that the
	// publisher did not sign. Asking again may help.
	ErrCorrupt = errors.New("bad answer from the publisher")
	// ErrMalformed reports a block that matches its CID and cannot be decoded, or
	// a CID that cannot be checked. Asking again cannot help.
	ErrMalformed = errors.New("malformed block")
	// ErrLimit reports input past one of the limits below, and names it. A block that is past one matches its CID.
	ErrLimit = outside.ErrLimit
)

// Limits on what a publisher sends. Sizes are after decompression.
const (
	// MaxAnnounceSize is what other indexers accept.
	MaxAnnounceSize = 1 << 20
	// MaxChunkSize is twice what the IPNI specification advises. The usual chunk,
	// 16,384 hashes in DAG-JSON, takes 1.1 MB.
	MaxChunkSize = 8 << 20
	// MaxChunkHashes is more SHA-256 hashes than fit in MaxChunkSize.
	MaxChunkHashes = 1 << 18
	// MaxNodeSize bounds an advertisement or a HAMT node. Those may be decoded
	// without a schema, which can take 200 times their size in memory.
	MaxNodeSize = 1 << 20
	// MaxEntryBlocks bounds the chunks or HAMT nodes of one advertisement.
	MaxEntryBlocks = 1 << 20
	// MaxAddresses, MaxAddressSize and MaxExtendedProviders bound a provider's
	// record, which goes out with every answer that names the provider.
	MaxAddresses         = 128
	MaxAddressSize       = outside.MaxAddress
	MaxExtendedProviders = 256

	maxHeadSize = 64 << 10
	// maxNesting bounds the levels in a block, where 7 are needed, and in a HAMT.
	maxNesting = 32
)

// failure returns an error of the given kind. The cause may quote what a
// publisher sent, so it is cut to a length that suits a status line.
func failure(kind, cause error) error { return fmt.Errorf("%w: %.300s", kind, cause.Error()) }
