package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
)

const (
	// A relay keeps its pin longer than a reader does: by the second that it may round off, and the request's time.
	pinOverlap   = 2 * time.Second
	pinPollEvery = 250 * time.Millisecond
	// othersWait is how long a pin waits to be compared with other relays'.
	othersWait = 500 * time.Millisecond
)

// withPin calls ask with the reader's pin, or else with the relays'. That one may have just gone out
// of date, and then withPin waits for the next, which the relays' other readers get at the same time.
func (rs *relays) withPin(ctx context.Context, ask func(ohttp.Pin) error) error {
	if own := rs.client.pin; own != nil {
		return ask(*own)
	}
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

// fetchPin asks every relay that is up, and returns the first pin unless they lead to different indexes: one would deny what the other holds.
func (rs *relays) fetchPin(ctx context.Context) (ohttp.Pin, time.Duration, error) {
	asked, up := rs.order()
	if up > 0 {
		asked = asked[:up]
	}
	deadline, _ := ctx.Deadline()
	offers := make(chan offeredPin, len(asked))
	for _, r := range asked {
		go func() { offers <- r.fetchPin(deadline) }()
	}
	first := offeredPin{err: ErrUnavailable}
	var enough <-chan time.Time
	for left := len(asked); left > 0; left-- {
		select {
		case offer := <-offers:
			if first.err != nil {
				first = offer
			}
		case <-enough:
			left = 0
		}
		if unknown, err := oneIndex(asked); first.err == nil && len(unknown) == 0 && err == nil {
			break
		} else if first.err == nil && enough == nil {
			enough = time.After(othersWait)
		}
	}
	unknown, err := oneIndex(asked)
	for _, r := range unknown {
		r.suspect()
	}
	return first.Pin, first.Lifetime, errors.Join(first.err, err)
}

func (r *relay) fetchPin(deadline time.Time) (got offeredPin) {
	ctx, cancel := context.WithDeadline(r.client.life, deadline)
	defer cancel()
	if r.streams != nil { // a middlebox that has dropped the connection for this has dropped the stream too
		r.streams.Check()
	}
	if got.Pin, got.Offer, got.err = ohttp.FetchPin(ctx, r.pool, r.url); got.err == nil {
		r.cluster.Store(new(got.Cluster))
	} else {
		r.cluster.Store(nil)
	}
	return got
}

// oneIndex returns the relays that have given no pin, and an error if two others have named different clusters.
func oneIndex(relays []*relay) (unknown []*relay, err error) {
	var seen, seenAt string
	for _, r := range relays {
		switch cluster := r.cluster.Load(); {
		case cluster == nil:
			unknown = append(unknown, r)
		case seen == "":
			seen, seenAt = *cluster, r.url
		case *cluster != "" && *cluster != seen:
			err = fmt.Errorf("%w: those behind the relays %s and %s", ErrMixedIndexes, seenAt, r.url)
		}
	}
	return unknown, err
}
