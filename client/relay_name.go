package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// anyRelay stands for all the relays in the tally of a reader with a pin. Its key rules out most other indexes, so one relay is enough.
const anyRelay = "a relay"

// admit returns nil if an encapsulated answer that came through r is of the reader's index.
//
// The index chooses the name in each answer, and could know a reader by what that does to its requests. So admit comes after
// the lookup's last try, and sends nothing that the index can see. A reader that it stops still sends its lookups.
func (r *relay) admit(ctx context.Context, from lookup.Identity) (err error) {
	c := r.client
	if from.Name() == "" { // its server is too old to name the index there
		if from, err = r.ownWord(ctx); err != nil || from.Name() == "" && !c.tally.Expects() {
			return err
		} else if from.Name() == "" {
			return fmt.Errorf("neither the answer nor the relay %s names the index: upgrade either, or expect no name", r.url)
		}
	}
	if c.pin != nil {
		c.tally.Note(anyRelay, from)
	}
	return c.tally.Check("the relay "+r.url, from)
}

// ownWord returns the index that the relay itself says it leads to, if the reader needs to know.
func (r *relay) ownWord(ctx context.Context) (lookup.Identity, error) {
	if r.client.pin == nil {
		select {
		case <-*r.offering.Load():
		case <-ctx.Done():
		}
		if offer := r.offer.Load(); offer != nil && ctx.Err() == nil {
			return *offer, nil
		}
	} else if !r.client.tally.Expects() {
		return lookup.Identity{}, nil
	} else {
		select {
		case got := <-r.asking.DoChan("name", r.askForName):
			return got.Val.(lookup.Identity), got.Err
		case <-ctx.Done():
		}
	}
	return lookup.Identity{}, errors.New("the relay " + r.url + " has not said which index it leads to")
}

func (r *relay) askForName() (any, error) {
	_, header, err := r.options(r.client.maxTimeout, false)
	if err != nil {
		err = errors.New(err.Error()) // a timeout here is not the caller's context ending
	}
	return lookup.IdentityIn(header), err
}

// offersAnotherIndex reports whether the relay's last pin was of another index than the expected one.
func (r *relay) offersAnotherIndex() bool {
	offer, tally := r.offer.Load(), r.client.tally
	return offer != nil && offer.Name() != "" && tally.Expects() && tally.Check(r.url, *offer) != nil
}
