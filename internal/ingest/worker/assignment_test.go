package worker

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAnOutageLeavesAChainWithTheWorkerThatWalksIt(t *testing.T) {
	const id = peer.ID("p")
	for walker, other := range map[string]string{"a": "b", "b": "a"} {
		for second, want := range map[reach.Reach]string{reach.NoHead: walker, reach.Yields: other} {
			received := control.Roster{Workers: []control.Worker{{Name: "a"}, {Name: "b"}}, Failures: map[string][]byte{}, FailuresVersion: 1}
			for name, c := range map[string]*followed{walker: {reach: reach.NoHead}, other: {reach: second, undoes: true}} {
				c.tag = tagOf(id)
				w := &Worker{chains: map[peer.ID]*followed{id: c}}
				w.roster.Store(&roster{})
				received.Failures[name] = w.joining().Failures
			}
			if ranked := new(roster).next(received).rank(id); !ranked.owns(want) {
				t.Errorf("%s walks and %s has reach %d, and the chain is not with %s", walker, other, second, want)
			}
		}
	}
}
