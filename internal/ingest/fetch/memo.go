package fetch

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/outside"
)

// A chain repeats its provider's ID and addresses in every advertisement. Callers share the results, and must not change them.
var providerID, providerAddr = memoized(outside.Peer), memoized(parseAddr)

// memoized returns parse with a memory of the last few short texts that it has accepted.
func memoized[T any](parse func(string) (T, error)) func(string) (T, error) {
	const places, longest = 1024, 256
	type parsed struct {
		text  string
		value T
	}
	seed, kept := maphash.MakeSeed(), new([places]atomic.Pointer[parsed])
	return func(text string) (T, error) {
		place := &kept[maphash.String(seed, text)%places]
		if last := place.Load(); last != nil && last.text == text {
			return last.value, nil
		}
		value, err := parse(text)
		if err == nil && len(text) <= longest {
			place.Store(&parsed{text, value})
		}
		return value, err
	}
}
