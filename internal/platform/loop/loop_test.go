package loop

import (
	"context"
	"sync"
	"testing"
	"time"
)

// Events come by every way at once, and share counts that nothing else guards.
func TestEventsRunOneAtATimeInOrderAndNotAfterRun(t *testing.T) {
	const each = 2000
	l := New()
	ctx, stop := context.WithCancel(t.Context())
	var inside, ended bool
	var posted, worked, total int
	event := func(count *int, want int) func() {
		return func() {
			if inside || ended || count != nil && *count != want {
				t.Errorf("event %d: inside another %v, after the end %v", want, inside, ended)
			}
			inside = true
			if total++; count != nil {
				*count++
			}
			if worked == each && total > 3*each {
				stop()
			}
			inside = false
		}
	}
	var senders sync.WaitGroup
	senders.Go(func() {
		for i := range each {
			l.Post(event(&posted, 2*i))
			l.Deliver(event(&posted, 2*i+1))
			l.Deliver(func() { l.Work("disk", func() {}, event(&worked, i)) })
		}
	})
	senders.Go(func() {
		for ctx.Err() == nil {
			l.Deliver(func() { l.After(time.Microsecond, event(nil, 0)) })
		}
	})
	if err := l.Run(ctx); err != nil {
		t.Fatal(err)
	}
	ended = true
	l.Deliver(event(nil, 0))
	senders.Wait()
}
