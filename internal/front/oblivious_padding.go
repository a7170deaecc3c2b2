package front

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// While gateways ask through a relay, sampledBuckets are looked up every sampleEvery, and sampledAtOnce at a time.
	sampledBuckets, sampledAtOnce = 1024, 32
	sampleEvery                   = 10 * time.Second
)

// A padding finds the size that nearly all encapsulated answers fit. That is taken from random buckets,
// and never from readers' lookups, or a relay could shrink it by asking for small ones.
type padding struct {
	// wanted gets a value whenever the size is asked for.
	wanted   chan struct{}
	measured atomic.Pointer[ohttp.Sample]
}

// sample returns nil until one has been taken.
func (p *padding) sample() *ohttp.Sample {
	select {
	case p.wanted <- struct{}{}:
	default:
	}
	return p.measured.Load()
}

// keepPadding samples the same buckets each time, so that the size changes only when the index does.
func (s *Server) keepPadding(life context.Context) {
	var keys []index.Key
	for {
		select {
		case <-s.padding.wanted:
		case <-life.Done():
			return
		}
		for len(keys) < sampledBuckets {
			keys = append(keys, index.Key{})
			_, _ = rand.Read(keys[len(keys)-1][:]) // it never fails
		}
		rest := time.Second
		if sample := s.sampleBuckets(life, keys); sample != nil {
			s.padding.measured.Store(sample)
			rest = sampleEvery
		}
		select {
		case <-time.After(rest):
		case <-life.Done():
			return
		}
	}
}

// sampleBuckets returns nil unless a quarter of the buckets could be read.
func (s *Server) sampleBuckets(life context.Context, keys []index.Key) *ohttp.Sample {
	naming := s.usualNaming()
	if naming.span.IsZero() || s.keyring() == nil || s.keys() == 0 {
		return nil
	}
	var named, whole []int
	bits, router, deadline := s.pinBits(), s.forwarder.usual.router, time.Now().Add(sampleEvery)
	for part := range slices.Chunk(keys, sampledAtOnce) {
		if life.Err() != nil || time.Now().After(deadline) {
			break
		}
		calls := make([]largeCall, len(part))
		for i, key := range part {
			c := &calls[i]
			c.Query.Query, c.done = lookup.Query{Key: index.Bucket(key, int(bits)).First, Bits: bits}, make(chan result, 1)
			c.Slot, c.Deadline, c.Caller = c.Query.Key.Slot(), time.Now().Add(time.Second), c
			router.Start(&c.Call, time.Now())
		}
		router.Flush()
		for i := range calls {
			if n, w, ok := answerSizes(<-calls[i].done, bits, &naming.from); ok {
				named, whole = append(named, n), append(whole, w)
			}
		}
	}
	if len(named) < len(keys)/4 {
		return nil
	}
	return ohttp.NewSample(bits, named, whole)
}

// answerSizes returns those of a node's bucket for a reader that has held and for one that has nothing. It releases the records.
func answerSizes(r result, bits uint8, held *lookup.Held) (named, complete int, ok bool) {
	if r.records == nil {
		return 0, 0, false
	}
	defer r.records.Release()
	status := r.Status
	serve.WithLargeScratch(func(sc *serve.Scratch) {
		joined, joinErr := sc.Scanner.Join(nil, r.records.records, lookup.Query{Bits: bits}, r.Bucket, held, serve.LargeAt)
		entries, err := sc.Scanner.Entries(r.records.records, r.Bucket, serve.LargeAt)
		if status = max(status, serve.StatusOf(errors.Join(joinErr, err))); status == lookup.OK {
			var frame lookup.Builder
			frame.Add(lookup.Answer{Entries: entries})
			named, complete = len(joined), frame.Len()
		}
	})
	if status == lookup.OverBudget {
		return lookup.MaxBucketSize, lookup.MaxBucketSize, true
	}
	return named, complete, status == lookup.OK
}
