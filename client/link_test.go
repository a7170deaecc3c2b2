package client

import (
	"testing"
	"time"
)

func TestWhenLookupsGather(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		underWay         int64
		delay, sinceLast time.Duration
		urgent           bool
		want             time.Duration
	}{
		"alone":              {0, 2 * ms, 0, false, 0},
		"a few callers":      {calmRequests, 2 * ms, 0, false, 0},
		"half busy":          {10, 2 * ms, ms, false, 3 * ms},
		"busy":               {100, 2 * ms, ms, false, 6 * ms},
		"a far node":         {100, 80 * ms, ms, false, maxBusyHold},
		"a node seldom used": {100, 2 * ms, 20 * ms, false, 0},
		"a second try":       {100, 2 * ms, ms, true, 0},
	} {
		r := &request{begun: time.Now(), urgent: c.urgent}
		l := &link{client: new(Client), launched: r.begun.Add(-c.sinceLast)}
		l.client.requests.Store(c.underWay)
		l.usual.Store(int64(c.delay))
		if got := l.gathering(r); got != c.want {
			t.Errorf("%s: gathers for %v, want %v", name, got, c.want)
		}
	}
}
