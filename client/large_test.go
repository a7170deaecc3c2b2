package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLookupsThatShareALargeAnswerEachGetTheirOwnRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		c := x.client(0, Options{Candidates: stored})
		x.wantTruth(c, 0)
		var lookups sync.WaitGroup
		for _, i := range []int{1, 1, 1, 1, 2, 2, stored, stored, 1, 3, 3, 3} {
			lookups.Add(1)
			c.FindAsync(hash(i), func(records []Record, err error) {
				defer lookups.Done()
				x.check(i, records, err)
				clear(records)
			})
		}
		lookups.Wait()
		if requests := len(x.take()); requests > 4 { // the first, two for which there was room, and the rest
			t.Errorf("%d requests, so few lookups shared an answer", requests)
		}
	})
}

func TestLargeAnswersThatWaitToBeOpenedAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		c := x.client(0, Options{Candidates: stored})
		x.wantTruth(c, 0)
		synctest.Wait()
		c.unopened.Add(maxUnopened)
		opening := make(chan struct{})
		c.FindAsync(hash(1), func(records []Record, err error) { x.check(1, records, err); <-opening })
		synctest.Wait()
		if _, err := c.Find(t.Context(), hash(2)); !errors.Is(err, ErrOverloaded) {
			t.Errorf("past the bound: %v", err)
		}
		close(opening)
		synctest.Wait()
		x.wantTruth(c, 2)
	})
}

func TestGatheredLookupsShareOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		c := x.client(0, Options{Candidates: stored})
		x.wantTruth(c, 0)
		synctest.Wait() // for the first request to end, which sends whatever waits
		x.take()
		var lookups sync.WaitGroup
		flush := c.Gather()
		for i := range 5 {
			lookups.Add(1)
			c.FindAsync(hash(i), func(records []Record, err error) { x.check(i, records, err); lookups.Done() })
		}
		flush()
		if lookups.Wait(); len(x.take()) != 1 {
			t.Error("they took more")
		}
	})
}

func TestALargeAnswerWaitsToBeOpenedOnlyUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		c := x.client(0, Options{Candidates: stored})
		x.wantTruth(c, 0)
		for range cap(c.largeOpeners) {
			c.largeOpeners <- struct{}{}
		}
		freed := time.AfterFunc(time.Minute, func() { <-c.largeOpeners })
		defer freed.Stop()
		start := time.Now()
		if _, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrOverloaded) || time.Since(start) != DefaultTimeout {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestTooManyUnopenedAnswersAreTheClientsOwnLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeIndex(t).client(0, Options{Candidates: stored})
		c.unopened.Store(maxUnopened + 1)
		if _, err := c.Find(t.Context(), hash(0)); !errors.Is(err, ErrClientBusy) {
			t.Errorf("got %v", err)
		}
	})
}

func TestRelayedAnswersHaveTheBoundsOfDirectOnes(t *testing.T) {
	for _, way := range []carrier{streams, posts} {
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			g.noStreams.Store(way == posts)
			c := g.readerBehind(&middlebox{network: g.network}, &middlebox{network: g.network}, true, g.pin(3, 1).String())
			g.wantTruth(c, 0)
			synctest.Wait()
			g.take()

			c.unopened.Add(maxUnopened)
			opening := make(chan struct{})
			c.FindAsync(hash(1), func(records []Record, err error) { g.check(1, records, err); <-opening })
			time.Sleep(time.Second)
			if len(c.largeOpeners) != 1 {
				t.Errorf("%v: a large answer is opened without a place", way)
			}
			if _, err := c.Find(t.Context(), hash(2)); !errors.Is(err, ErrClientBusy) {
				t.Errorf("%v: past the bound: %v", way, err)
			}
			close(opening)
			if time.Sleep(MaxDefaultTimeout); len(g.take()) != 2 {
				t.Errorf("%v: the index can see that the reader had no room", way)
			}
			g.wantTruth(c, 2)
			if synctest.Wait(); c.unopened.Load() != maxUnopened {
				t.Errorf("%v: %d bytes were not given back", way, c.unopened.Load()-maxUnopened)
			}
		})
	}
}

func TestAResponseOfUnknownSizeTakesRoomAsItComes(t *testing.T) {
	for held, want := range map[int64]error{0: nil, maxUnopened: errUnopened} {
		c, source := &claim{client: new(Client)}, bytes.NewReader(make([]byte, 1<<20))
		c.client.unopened.Store(held)
		response := &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(source)}
		c.cover(response)
		if body, err := io.ReadAll(response.Body); !errors.Is(err, want) || source.Len() > 0 || err == nil && c.bytes < int64(len(body)) {
			t.Errorf("with %d bytes held: %v, %d bytes unread, and %d taken", held, err, source.Len(), c.bytes)
		}
	}
}
