package ohttp

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestOnlyOneCopyOfARequestIsNew(t *testing.T) {
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{}))
	encapsulated, _, _ := keys.Offered.Encapsulate(someLookup)
	// X25519 ignores the top bit of a public key.
	recoded := bytes.Clone(encapsulated)
	recoded[headerSize+publicSize-1] ^= 0x80
	anew, _, _ := keys.Offered.Encapsulate(someLookup)
	var replays Replays
	var taken atomic.Int32
	var copies sync.WaitGroup
	for range 20 {
		for _, request := range [][]byte{encapsulated, recoded, anew} {
			copies.Go(func() {
				if _, x, err := keys.Open(request); err == nil && !replays.Seen(x) {
					taken.Add(1)
				}
			})
		}
	}
	copies.Wait()
	if n := taken.Load(); n != 2 {
		t.Fatalf("two requests were taken %d times", n)
	}
}

func TestRequestsAreRememberedThroughAFlood(t *testing.T) {
	request := func(i int) (x Exchange) {
		binary.BigEndian.PutUint64(x.enc[:], uint64(i))
		return x
	}
	var replays Replays
	mistaken := 0
	for i := range 300_000 {
		if replays.Seen(request(i)) {
			mistaken++
		}
	}
	if mistaken > 1 {
		t.Errorf("%d new requests were taken for replays", mistaken)
	}
	for i := range 1000 {
		if !replays.Seen(request(i)) {
			t.Fatalf("request %d is forgotten", i)
		}
	}
}
