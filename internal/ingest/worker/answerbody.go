package worker

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file makes one answer within a bound on its bytes.

// A lazyList is a JSON array whose items are made one at a time.
type lazyList struct {
	length int
	item   func(int) any
}

// describeLazily takes over items, and frees each once it is described.
func describeLazily[T, U any](items []T, describe func(T) U) lazyList {
	return lazyList{len(items), func(i int) any {
		defer clear(items[i : i+1])
		return describe(items[i])
	}}
}

func errTooLong(most int) error {
	return fail(http.StatusServiceUnavailable, "this answer is past the %d MiB that this worker has memory for: ask after one provider at a time", most>>20)
}

// encodeAnswer returns an endpoint's answer as JSON, or nil if it has none. A panic is an error, as it would be on the request's own goroutine.
func encodeAnswer(e endpoint, r *http.Request, most int) (body []byte, err error) {
	defer func() {
		if p := recover(); p != nil {
			body, err = nil, fail(http.StatusInternalServerError, "this worker has a bug: %v", p)
		}
	}()
	value, err := e(r)
	if err != nil || value == nil {
		return nil, err
	}
	list, lazy := value.(lazyList)
	if !lazy {
		body, err = json.Marshal(value)
		return append(body, '\n'), err
	}
	parts, size := [][]byte{[]byte("[")}, 0
	for i := range list.length {
		item, err := json.Marshal(list.item(i))
		if err != nil {
			return nil, err
		} else if size += len(item); size > most {
			return nil, errTooLong(most)
		} else if i > 0 {
			parts = append(parts, []byte(","))
		}
		parts = append(parts, item)
	}
	return bytes.Join(append(parts, []byte("]\n")), nil), nil
}

// A tally counts what the catalog has sent for one answer.
type tally struct {
	bytes, most int
	// large, if set, is taken once that is past largeAnswer.
	large    *semaphore.Weighted
	hasLarge bool
}

type tallyKey struct{}

func (t *tally) add(ctx context.Context, n int) (err error) {
	switch t.bytes += n; {
	case t.bytes > t.most:
		return errTooLong(t.most)
	case t.bytes > largeAnswer && t.large != nil && !t.hasLarge:
		err = t.large.Acquire(ctx, 1)
		t.hasLarge = err == nil
	}
	return err
}

func (t *tally) release() {
	if t.hasLarge {
		t.large.Release(1)
	}
}

// A talliedCatalog adds each reply to its context's tally, if that has one, before it is decoded.
type talliedCatalog struct{ wire.Catalog }

func (c talliedCatalog) Query(ctx context.Context, query []byte) (control.Answer, error) {
	answer, err := c.Catalog.Query(ctx, query)
	if t, counts := ctx.Value(tallyKey{}).(*tally); counts && err == nil {
		err = t.add(ctx, len(answer.Reply))
	}
	return answer, err
}
