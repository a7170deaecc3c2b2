package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
)

const (
	// A relay keeps its pin longer than a reader does: by the second that it may round off, and the request's time.
	pinOverlap   = 2 * time.Second
	pinPollEvery = 250 * time.Millisecond
	// agreementWait outlasts the 3 s for which a relay keeps a pin.
	agreementWait = 3500 * time.Millisecond
	// othersWait is how long a pin waits to be compared with other relays'.
	othersWait = 500 * time.Millisecond
)

// withPin calls ask with the reader's pin, or else with the relays'. Ask returns the relay that answered.
// Relays that are not known to lead to one index get a moment to agree, since each learns of a reindex by itself.
func (rs *relays) withPin(ctx context.Context, ask func(ohttp.Pin) (*relay, error)) error {
	if own := rs.client.pin; own != nil {
		_, err := ask(*own)
		return err
	}
	askIfAgreed := func(pin ohttp.Pin) error {
		if err := rs.clusters.admit(ctx, nil); err != nil {
			return err
		}
		source, err := ask(pin)
		if err != nil {
			return err
		}
		return rs.clusters.admit(ctx, &source.seen)
	}
	end := time.Now().Add(agreementWait)
	err := rs.withOfferedPin(ctx, askIfAgreed)
	for (errors.Is(err, ErrMixedIndexes) || errors.Is(err, errUnsureOfRelays)) && time.Now().Before(end) && ctx.Err() == nil {
		sleep(ctx, pinPollEvery)
		if next := rs.withOfferedPin(ctx, askIfAgreed); ctx.Err() == nil { // a timeout would say less
			err = next
		}
	}
	return err
}

// withOfferedPin calls ask with the relays' pin. That may have just gone out of date,
// and then it waits for the next, which the relays' other readers get at the same time.
func (rs *relays) withOfferedPin(ctx context.Context, ask func(ohttp.Pin) error) error {
	pin, expires, err := rs.offered.Get(ctx)
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil { // a lookup may have longer than one fetch
		pin, expires, err = rs.offered.Get(ctx)
	}
	if errors.Is(err, ErrMixedIndexes) {
		return err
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

// fetchPin asks every relay, and returns the first pin unless they are known to lead to different indexes. Slower relays still have their say afterwards.
func (rs *relays) fetchPin(ctx context.Context) (ohttp.Pin, time.Duration, error) {
	deadline, _ := ctx.Deadline()
	offers := make(chan offeredPin, len(rs.all))
	for _, r := range rs.all {
		r.askForPin(deadline, offers)
	}
	var first offeredPin
	for range rs.all {
		if first = <-offers; first.err == nil {
			break
		}
	}
	order, up := rs.order()
	unheard := func(agreeing []*sighting) []*relay {
		return slices.DeleteFunc(slices.Clone(order[:up]), func(r *relay) bool { return slices.Contains(agreeing, &r.seen) })
	}
	ctx, cancel := context.WithTimeout(ctx, othersWait)
	defer cancel()
	agreeing, err := rs.clusters.await(ctx, func(agreeing []*sighting) bool { return len(unheard(agreeing)) == 0 })
	if err == nil {
		for _, r := range unheard(agreeing) {
			r.suspect()
		}
	}
	return first.Pin, first.Lifetime, errors.Join(first.err, err)
}

// askForPin starts a request, and sends its result to a channel that has room.
func (r *relay) askForPin(deadline time.Time, result chan<- offeredPin) {
	ended := r.client.relays.clusters.ask(&r.seen)
	go func() {
		ctx, cancel := context.WithDeadline(r.client.life, deadline)
		defer cancel()
		if r.streams != nil { // a middlebox that has dropped the connection for this has dropped the stream too
			r.streams.Check()
		}
		var got offeredPin
		got.Pin, got.Offer, got.err = ohttp.FetchPin(ctx, r.pool, r.url)
		ended(got.Cluster, got.err)
		result <- got
	}()
}
