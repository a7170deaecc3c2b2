package wire

import (
	"context"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Catalog is the ledger's host, as code that may block sees it.
type Catalog interface {
	// Commit returns at once. Steps are sent in the order of the calls. Wait is called at most once.
	Commit(step control.Step) (wait func(context.Context) (control.Receipt, error))
	Query(ctx context.Context, query []byte) (control.Answer, error)
}

// Callbacks is the part of control.Client that Blocking adapts.
type Callbacks interface {
	Commit(step control.Step, done func(control.Receipt, error))
	Query(query []byte, done func(control.Answer, error))
}

// Blocking returns a Catalog for use off the loop.
func Blocking(client Callbacks) Catalog { return blocking{client} }

type blocking struct{ client Callbacks }

func (b blocking) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	return Promise(func(done func(control.Receipt, error)) { b.client.Commit(step, done) })
}

func (b blocking) Query(ctx context.Context, query []byte) (control.Answer, error) {
	return Promise(func(done func(control.Answer, error)) { b.client.Query(query, done) })(ctx)
}

// Promise makes a call that reports to a callback, and returns a function that waits for the report.
func Promise[T any](call func(done func(T, error))) (wait func(context.Context) (T, error)) {
	var result T
	var failure error
	reported := make(chan struct{})
	call(func(v T, err error) {
		result, failure = v, err
		close(reported)
	})
	return func(ctx context.Context) (none T, _ error) {
		select {
		case <-reported:
			return result, failure
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}
