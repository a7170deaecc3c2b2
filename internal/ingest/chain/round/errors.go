package round

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

var (
	// ErrForgotten means that the ledger no longer lists the publisher, the list or the rebuild, so following it is over.
	ErrForgotten = errors.New("the publisher is forgotten")
	// ErrPaused means that a round has stopped in the middle of its work, and the next can go on at once.
	ErrPaused = errors.New("the round has used up its time")
	// ErrReplan means that a round has learned something by which the next will go another way at once.
	ErrReplan = errors.New("a step must be cut differently")
	// ErrDisk is a reason to wait that another worker may not have.
	ErrDisk = errors.New("the worker's disk fails")
)

// A BlockedError is why a chain waits. Unlike a failure of the catalog, it is put on the record.
type BlockedError struct {
	// Ad is the advertisement that the operator could skip, if there is one.
	Ad cid.Cid
	// Unconfirmed is the head that the operator could accept, if there is one.
	Unconfirmed cid.Cid
	// Pruned is for wire.Progress.
	Pruned bool
	Err    error
}

func (e *BlockedError) Error() string { return e.Err.Error() }
func (e *BlockedError) Unwrap() error { return e.Err }

// Blockedf returns a BlockedError for an advertisement, which may be undefined.
func Blockedf(ad cid.Cid, format string, args ...any) error {
	return &BlockedError{Ad: ad, Err: fmt.Errorf(format, args...)}
}

// IsBlocked reports whether err is a reason to wait.
func IsBlocked(err error) bool {
	_, blocked := errors.AsType[*BlockedError](err)
	return blocked
}

// Failed reports whether err is more than a reason to wait.
func Failed(err error) bool { return err != nil && !IsBlocked(err) }

// A RefetchError is a failure to get entries that are to be fetched again. The chain goes on meanwhile.
type RefetchError struct{ Err error }

func (e RefetchError) Error() string { return e.Err.Error() }
func (e RefetchError) Unwrap() error { return e.Err }

// IsRefetchError reports whether err is one.
func IsRefetchError(err error) bool {
	_, is := errors.AsType[RefetchError](err)
	return is
}

// maxReason bounds text that may quote a publisher.
const maxReason = 800

// Reason returns the text of an error as the ledger keeps it.
func Reason(err error) string {
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxReason)], "?")
}

// ErrExposes means that a removal may not be committed without the rest of its gap.
var ErrExposes = errors.New("it removes content that may also be in a superseded context")

// Doubt returns the doubt, if any, that the operator could accept to end the wait.
func (e *BlockedError) Doubt() wire.Doubt {
	switch refusal, refused := errors.AsType[*wire.Refusal](e); {
	case errors.Is(e, ErrExposes):
		return wire.MayExposeGap
	case refused && refusal.Cause == wire.InDoubt:
		return wire.MayPrecedeSkip
	case refused && refusal.Cause == wire.Unordered:
		return wire.MayBeOlder
	case refused && refusal.Cause == wire.Unvouched:
		return wire.MayBeMadeUp
	}
	return wire.NoDoubt
}

// MayBeOlder reports whether a doubt is that an advertisement may be older than what is applied.
func MayBeOlder(d wire.Doubt) bool { return d == wire.MayPrecedeSkip || d == wire.MayBeOlder }
