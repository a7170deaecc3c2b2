package client

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/stream"
)

// A lookup that fails says nothing about who has the content. Match these with errors.Is.
var (
	// ErrOverloaded means that the lookup was refused because of load. Try again in a second.
	ErrOverloaded = route.ErrOverloaded
	// ErrClientBusy means that the client refused the lookup at a limit of its own, which says nothing of the index. It matches ErrOverloaded too.
	ErrClientBusy error = clientBusyError{}
	// ErrUnavailable means that no replica that could vouch for an answer was reached in time.
	ErrUnavailable = route.ErrUnavailable
	// ErrUnauthorized means that the index needs an Options.Token, or does not know this one. It matches ErrUnavailable too.
	ErrUnauthorized error = unauthorizedError{}
	// ErrTooLarge means that the answer is past the protocol's limits. Ask for
	// fewer candidates, allow a longer prefix, or leave AllContexts off. It also
	// means that the index withheld a hash that crowds its bucket, which an exact lookup finds.
	ErrTooLarge = fmt.Errorf("the answer would exceed %d MiB, or is meant for over %d candidates", lookup.MaxFrameSize>>20, lookup.MaxCandidates)
	// ErrDenied means that the index's operator has taken the content down. Asking again, or elsewhere, shows which hash was wanted.
	ErrDenied = errors.New("the index's operator has denied this content")
	// ErrBadAnswer means that the server's answer is malformed, or holds an entry for this hash that does not open.
	ErrBadAnswer = stream.ErrMalformed
	// ErrStalePin means that the index has retired the key in Options.Pin, or never had it.
	ErrStalePin = errors.New("the index does not have the pin's key: get its present pin")
	// ErrMixedIndexes means that the URLs given to New have led to more than one index. It lasts: make a new client, with Options.Expect.
	// It also means that they have led to both a local copy and the index itself, which would get some of the lookups.
	ErrMixedIndexes = lookup.ErrMixedIndexes
	// ErrNotMultihash means that the bytes to look up are something else, such as a whole CID or a bare digest.
	ErrNotMultihash = seal.ErrNotMultihash
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("the client is closed")
)

type clientBusyError struct{}

func (clientBusyError) Error() string { return "this client is overloaded" }

func (clientBusyError) Unwrap() error { return ErrOverloaded }

type unauthorizedError struct{}

func (unauthorizedError) Error() string {
	return "the index has turned this reader away: its key is missing, wrong or revoked (commands take it from HUSHDEX_TOKEN)"
}

func (unauthorizedError) Unwrap() error { return ErrUnavailable }

type mixedSourcesError struct{}

func (mixedSourcesError) Error() string {
	return "the URLs lead to both a local copy and the index itself, which would get some of the lookups: give only copies, or none"
}

func (mixedSourcesError) Unwrap() error { return ErrMixedIndexes }

var errUnanswered = fmt.Errorf("%w: the response ended early", ErrUnavailable)

var errUnopened = fmt.Errorf("%w: it has more large answers than it can open in time", ErrClientBusy)

// errTooLargeToRelay is ErrTooLarge, with the lower limits that a relay's readers have.
var errTooLargeToRelay = fmt.Errorf("%w, or the budget of a relayed lookup: ask for fewer candidates, or get a newer pin if the index has grown", ErrTooLarge)

// errTooLargeForPin is ErrTooLarge for a reader whose prefix does not follow the index's size.
var errTooLargeForPin = fmt.Errorf("%w: get a newer pin if the index has grown", ErrTooLarge)

// errWithheld is ErrTooLarge for one key of a bucket whose other keys were answered.
var errWithheld = fmt.Errorf("%w: only a provider that crowds its bucket has this content, and an exact lookup finds it", ErrTooLarge)

// statusError returns the error for an HTTP status other than 200. Even a 404 is
// a failure: it comes from something that is not an index.
func statusError(url string, code int) error {
	switch code {
	case http.StatusTooManyRequests:
		return ErrOverloaded
	case http.StatusUnauthorized:
		return fmt.Errorf("%s: %w", url, ErrUnauthorized)
	}
	hint := ""
	if code < http.StatusInternalServerError {
		hint = ": check that it is a find URL"
	}
	return fmt.Errorf("%w: %s answered %d %s%s", ErrUnavailable, url, code, http.StatusText(code), hint)
}
