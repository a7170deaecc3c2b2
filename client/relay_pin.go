package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// A relay keeps its pin longer than a reader does: by the second that it may round off, and the request's time.
	pinOverlap   = 2 * time.Second
	pinPollEvery = 250 * time.Millisecond
	// offerWait is how long a relay may take over its pin before it is suspected.
	offerWait = 500 * time.Millisecond
)

// withPin calls ask with the reader's pin, or else with the relays'. That may have just gone out of date,
// and then it waits for the next, which the relays' other readers get at the same time.
func (rs *relays) withPin(ctx context.Context, ask func(ohttp.Pin) error) error {
	if own := rs.client.pin; own != nil {
		return ask(*own)
	}
	if err := rs.client.stopped(); err != nil { // only offers stop such a reader, and a relay's readers all get the same
		return err
	}
	pin, expires, err := rs.offered.Get(ctx)
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil { // a lookup may have longer than one fetch
		pin, expires, err = rs.offered.Get(ctx)
	}
	if errors.Is(err, ErrMixedIndexes) || errors.Is(err, lookup.ErrUnsure) {
		return asLookupError(err)
	} else if err != nil {
		return fmt.Errorf("%w: no pin was given, and the relay did not pass on the index's key: %w", ErrUnavailable, err)
	}
	err = ask(pin)
	if errors.Is(err, ErrStalePin) || errors.Is(err, errTooLargeToRelay) {
		if next := rs.nextPin(ctx, pin, expires); next != pin {
			err = ask(next)
		}
	}
	if errors.Is(err, ErrStalePin) {
		err = fmt.Errorf("%w: it does not have the key that the relay passed on", ErrUnavailable)
	}
	return err
}

// nextPin returns another pin if the relays have one soon after the old one expires, or else the old one.
func (rs *relays) nextPin(ctx context.Context, old ohttp.Pin, expires time.Time) ohttp.Pin {
	for end := expires.Add(pinOverlap); time.Now().Before(end); {
		if sleep(ctx, pinPollEvery); ctx.Err() != nil {
			break
		}
		// If the relay fails now, the lookup's own error says more.
		if pin, _, err := rs.offered.Get(ctx); err == nil && pin != old {
			return pin
		}
	}
	return old
}

type offeredPin struct {
	ohttp.Pin
	ohttp.Offer
	err error
}

// fetchPin asks every relay, and returns once it has a pin of the reader's index. Slower relays still have their say afterwards.
// If none seems to be of the expected index, any pin will do: an older relay does not know a name that a cluster has taken over.
func (rs *relays) fetchPin(ctx context.Context) (ohttp.Pin, time.Duration, error) {
	deadline, _ := ctx.Deadline()
	offers, tally := make(chan offeredPin, len(rs.all)), rs.client.tally
	for _, r := range rs.all {
		late := time.AfterFunc(offerWait, r.suspect)
		r.askForPin(deadline, func(got offeredPin) {
			if offers <- got; got.err == nil {
				late.Stop()
			}
		})
	}
	var best offeredPin
	for i := range rs.all {
		if got := <-offers; i == 0 || got.err == nil {
			best = got
		}
		if err := tally.Check("", best.From); errors.Is(err, ErrMixedIndexes) || err == nil && best.err == nil {
			break
		}
	}
	_, err := tally.Name()
	return best.Pin, best.Lifetime, cmp.Or(rs.client.stopped(), best.err, err)
}

// askForPin starts a request, and calls done with its result.
func (r *relay) askForPin(deadline time.Time, done func(offeredPin)) {
	ended := make(chan struct{})
	r.offering.Store(&ended)
	go func() {
		ctx, cancel := context.WithDeadline(r.client.life, deadline)
		defer cancel()
		if r.streams != nil { // a middlebox that has dropped the connection for this has dropped the stream too
			r.streams.Check()
		}
		var got offeredPin
		if got.Pin, got.Offer, got.err = ohttp.FetchPin(ctx, r.pool, r.url); got.err == nil {
			r.offer.Store(&got.From)
			r.client.tally.Note(r.url, got.From)
		}
		close(ended)
		done(got)
	}()
}
