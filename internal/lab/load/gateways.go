package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/check"
)

// A nativeReader gives each lookup to one of its clients, at random.
type nativeReader struct {
	clients []*client.Client
	holding bool // records
	// shared is set if those are a relay's.
	shared bool
}

// copyStalled is how long the copies of the records may stay as they are before Ready takes them for
// finished. They never get complete if the index has more than fits, or is too old to hand them out.
const copyStalled = 5 * time.Second

// sharedCopyStalled also allows for the relay's own download, and for its notice.
const sharedCopyStalled = 20 * time.Second

// Ready waits for the clients' copies of the records.
func (r nativeReader) Ready(ctx context.Context) error {
	for i := 0; r.shared && i < len(r.clients); i++ {
		r.clients[i].ProbeAsync(func(error) {}) // a first lookup starts the download
	}
	stalled := copyStalled
	if r.shared {
		stalled = sharedCopyStalled
	}
	for most, grew := 0, time.Now(); r.holding && time.Since(grew) < stalled; {
		total, complete := 0, true
		for _, c := range r.clients {
			bytes, whole := c.RecordsHeld()
			total, complete = total+bytes, complete && whole
		}
		if complete {
			break
		}
		if total > most+most/1000 { // more than the stream adds
			most, grew = total, time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the gateways' copies of the records: %w", context.Cause(ctx))
		case <-time.After(50 * time.Millisecond):
		}
	}
	return nil
}

func (r nativeReader) Find(hash []byte, done func(check.Answer, error)) {
	findWith(r.clients[rand.IntN(len(r.clients))], hash, done)
}

// gatheringRate is the lookups a second from which `hushdex gateway` serves its callers in rounds, whose lookups share requests.
const gatheringRate = 2000

// inLane gives a lane its own part of the clients, so that their locks stay with one core. Every client still gets the same share.
func (r nativeReader) inLane(lane *Lane, share float64) findFunc {
	if lane.Rate*share < gatheringRate*float64(len(r.clients)) {
		return r.Find
	}
	gathering := make([]bool, len(r.clients))
	return func(hash []byte, done func(check.Answer, error)) {
		i := lane.pick(rand.IntN(len(r.clients)), len(r.clients))
		if !gathering[i] {
			flush := r.clients[i].Gather()
			gathering[i] = true
			lane.AtEndOfRound(func() { gathering[i] = false; flush() })
		}
		findWith(r.clients[i], hash, done)
	}
}

func findWith(c *client.Client, hash []byte, done func(check.Answer, error)) {
	c.FindAsync(hash, func(records []client.Record, err error) {
		switch {
		case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable):
			err = refusal{err}
		case errors.Is(err, client.ErrBadAnswer):
			err = fmt.Errorf("%w: %w", ErrWrong, err)
		}
		answer := check.Answer{Records: make([]check.Record, len(records))}
		for i := range records {
			from := &records[i]
			answer.Records[i] = check.Record{Provider: from.Provider, ContextID: from.ContextID, Metadata: from.Metadata, Addrs: from.Addrs, More: from.MoreContexts}
		}
		done(answer, err)
	})
}

func (r nativeReader) Close() {
	for _, c := range r.clients {
		c.Close()
	}
}
