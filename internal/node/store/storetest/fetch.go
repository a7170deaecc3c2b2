package storetest

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/node/store"
)

// Fetching repeats a call that uses f, which may be nil, until it has all that it needs.
func Fetching(v store.View, f *store.Fetch, call func() error) error {
	for {
		err := call()
		if f == nil {
			return err
		}
		switch reads, _ := f.Lacks(); {
		case (reads > 0) != errors.Is(err, store.ErrNotFetched):
			return fmt.Errorf("a call noted %d reads, and its error is %s", reads, fmt.Sprint(err))
		case reads == 0:
			return err
		}
		done := make(chan struct{})
		v.Fetch([]*store.Fetch{f}, func([]*store.Fetch) { close(done) })
		<-done
	}
}
