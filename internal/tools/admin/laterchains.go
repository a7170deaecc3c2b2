package admin

import (
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A LaterChain is of a publisher that appeared, returned or moved after the point to which an index was restored. It may never announce again.
type LaterChain struct {
	ledger.Announce
	// Refusal says why the restored index does not follow it, or is nil.
	Refusal error
}

// laterChains has where each publisher was last read in the original's later log.
type laterChains map[peer.ID]ledger.Announce

func (l laterChains) take(logged ledger.Logged) {
	step, advances := logged.Command.(*ledger.Advance)
	switch {
	case !advances || logged.Scope != (ledger.Scope{}):
	case step.Forget:
		delete(l, step.Publisher)
	case step.Progress.Head.Defined() && len(step.Progress.Addrs) > 0:
		// It is open, so that a chain which the original allowed later waits until this index allows it too.
		l[step.Publisher] = ledger.Announce{Publisher: step.Publisher, Ad: step.Progress.Head, Addrs: step.Progress.Addrs, Open: true}
	}
}

// unknownTo returns those that a table would not look for there.
func (l laterChains) unknownTo(t table.Reader) (unknown []LaterChain) {
	for _, id := range slices.Sorted(maps.Keys(l)) {
		if !ledger.Follows(t, id, l[id].Addrs) {
			unknown = append(unknown, LaterChain{Announce: l[id]})
		}
	}
	return unknown
}
