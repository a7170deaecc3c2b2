package storetest

import (
	"errors"

	"github.com/hushdex/hushdex/internal/node/store"
)

// Fetching repeats a call that uses f, which may be nil, until it has all that it needs.
func Fetching(v store.View, f *store.Fetch, call func() error) error {
	for {
		err := call()
		if f == nil || !errors.Is(err, store.ErrNotFetched) {
			return err
		}
		if reads, _ := f.Lacks(); reads == 0 {
			return errors.New("a call failed for want of a read, and noted none")
		}
		done := make(chan struct{})
		v.Fetch([]*store.Fetch{f}, func([]*store.Fetch) { close(done) })
		<-done
	}
}
