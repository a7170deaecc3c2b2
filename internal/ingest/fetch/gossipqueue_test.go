package fetch

import (
	"context"
	"testing"

	"github.com/multiformats/go-multiaddr"
)

func TestTheNewestGossipedAnnounceIsDeliveredLast(t *testing.T) {
	q, got := newAnnounceQueue(), ""
	for _, host := range []string{"a", "b", "a"} {
		q.add(Announce{Addrs: []multiaddr.Multiaddr{multiaddr.StringCast("/dns4/" + host)}})
	}
	ctx, stop := context.WithCancel(t.Context())
	q.run(ctx, func(a Announce) {
		if got != "" {
			stop()
		}
		got += a.Addrs[0].String()
	})
	if stop(); got != "/dns4/b/dns4/a" {
		t.Errorf("got %s", got)
	}
}
