package front

import (
	"sync"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/x25519"
	"github.com/hushdex/hushdex/internal/platform/contain"
)

// keyBatches lets encapsulated requests that are in the queue together share one run of X25519, whichever connections they came on.
// Nothing waits for a batch to fill, and each request still needs its own turn. A batch follows only from the
// order of arrival, and its time from its size, so it shows nothing of who asked or for what.
type keyBatches struct {
	// mu also covers the fields of every batch.
	mu sync.Mutex
	// filling is the newest batch, or nil.
	filling *keyBatch
}

type batchState uint8

const (
	batchWaiting batchState = iota
	batchUnderWay
	batchDone
)

// A keyBatch is the key exchanges of some requests. The first of those to get its turn does them all.
type keyBatch struct {
	state    batchState
	requests []*ohttp.Received
	// parked are the requests whose turn came while the batch was under way. Their workers go on to other batches.
	parked []*encapsulatedLookup
}

// add gives a request its batch.
func (k *keyBatches) add(l *encapsulatedLookup) {
	if l.keys != nil {
		l.received = l.keys.Receive(l.request)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if b := k.filling; b == nil || b.state != batchWaiting || len(b.requests) == x25519.Lanes() {
		k.filling = &keyBatch{requests: make([]*ohttp.Received, 0, x25519.Lanes())}
	}
	l.batch, k.filling.requests = k.filling, append(k.filling.requests, &l.received)
}

// turn returns the state that a request's batch was in. If it was waiting, the caller must call exchange.
// If it was under way, the request now belongs to the goroutine that has made that call.
func (k *keyBatches) turn(l *encapsulatedLookup) (was batchState) {
	k.mu.Lock()
	defer k.mu.Unlock()
	b := l.batch
	if was = b.state; was == batchWaiting {
		b.state = batchUnderWay
	} else if was == batchUnderWay {
		b.parked = append(b.parked, l)
	}
	return was
}

// exchange does a batch's key exchanges, and returns the requests that were parked meanwhile.
func (k *keyBatches) exchange(b *keyBatch) (parked []*encapsulatedLookup) {
	_ = contain.Call(func() error { // after a panic, which it logs, the requests do not open
		ohttp.ExchangeKeys(b.requests)
		return nil
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	parked = b.parked
	*b = keyBatch{state: batchDone}
	return parked
}
