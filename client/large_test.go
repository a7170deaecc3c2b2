package client

import (
	"sync"
	"testing"
	"testing/synctest"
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
