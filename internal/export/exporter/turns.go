package exporter

import (
	"context"
	"sync"

	"github.com/hushdex/hushdex/internal/admission"
)

// turns lets a few requests run at once, in the order of their coming. Only a few of one address run or stand
// in that line, and its others wait behind those. So a flood delays another address by a few turns at most.
type turns struct {
	all        chan struct{}
	perAddress int

	mu     sync.Mutex
	shares map[*admission.Reader]*share
}

// A share is one address's places in the line. users counts the requests that have or await one.
type share struct {
	places chan struct{}
	users  int
}

func newTurns(atOnce, perAddress int) *turns {
	return &turns{all: make(chan struct{}, atOnce), perAddress: perAddress, shares: map[*admission.Reader]*share{}}
}

// take waits for a turn, or returns ctx's error.
func (t *turns) take(ctx context.Context, from *admission.Reader) (release func(), _ error) {
	own := t.use(from, 1)
	select {
	case own.places <- struct{}{}:
		select {
		case t.all <- struct{}{}:
			return func() { <-t.all; <-own.places; t.use(from, -1) }, nil
		case <-ctx.Done():
			<-own.places
		}
	case <-ctx.Done():
	}
	t.use(from, -1)
	return nil, ctx.Err()
}

// use changes the number of a share's users.
func (t *turns) use(from *admission.Reader, more int) *share {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.shares[from]
	if own == nil {
		own = &share{places: make(chan struct{}, t.perAddress)}
		t.shares[from] = own
	}
	if own.users += more; own.users == 0 {
		delete(t.shares, from)
	}
	return own
}
