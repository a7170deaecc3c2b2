package objects

import (
	"context"
	"errors"
	"sync"
)

// A Pool opens each store once. The zero value is ready, and safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	stores map[string]Store
}

// Open is the function Open, for a store that lasts until Close.
func (p *Pool) Open(ctx context.Context, location string) (Store, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if store, opened := p.stores[location]; opened {
		return store, nil
	}
	store, err := Open(ctx, location)
	if err != nil {
		return nil, err
	}
	if p.stores == nil {
		p.stores = map[string]Store{}
	}
	p.stores[location] = store
	return store, nil
}

// Close closes them all.
func (p *Pool) Close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, store := range p.stores {
		err = errors.Join(err, store.Close())
	}
	return err
}
