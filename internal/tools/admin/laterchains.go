package admin

import (
	"errors"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A LaterChain is of a publisher that appeared, returned or moved after the point to which an index was restored. It may never announce again.
type LaterChain struct {
	wire.Announce
	// Refusal says why the restored index does not follow it, or is nil.
	Refusal error
}

var errMayRepeat = errors.New("that chain could repeat the mistake, or undo another publisher's advertisements")

// laterChains is what the original's later log says of the chains.
type laterChains struct {
	// last has where each publisher was last read, and speakers has those that advertised for each provider.
	last     map[peer.ID]wire.Announce
	speakers map[peer.ID][]peer.ID
	// firstAddrs has where each one's first later advertisements came from.
	firstAddrs map[peer.ID][]string
	// irregular has those that moved since, forked or skipped something.
	irregular map[peer.ID]bool
}

func newLaterChains() laterChains {
	return laterChains{map[peer.ID]wire.Announce{}, map[peer.ID][]peer.ID{}, map[peer.ID][]string{}, map[peer.ID]bool{}}
}

func (l laterChains) take(logged wire.Logged) {
	if command, is := logged.Command.(*operator.Command); is && command.Verb == operator.Skip {
		l.irregular[command.Peer] = true
	}
	step, advances := logged.Command.(*wire.Advance)
	if !advances {
		return
	}
	for _, op := range step.Ops {
		if op.Action == wire.SkipMissing || op.Action == wire.Postpone {
			l.irregular[step.Publisher] = true
		}
		if id := op.Ad.Provider; id != "" && !slices.Contains(l.speakers[id], step.Publisher) {
			l.speakers[id] = append(l.speakers[id], step.Publisher)
		}
	}
	switch {
	case logged.Scope != (wire.Scope{}):
	case step.Forget:
		delete(l.last, step.Publisher)
	case step.Progress.Head.Defined() && len(step.Progress.Addrs) > 0:
		// It is open, so that a chain which the original allowed later waits until this index allows it too.
		l.last[step.Publisher] = wire.Announce{
			Publisher: step.Publisher, Ad: step.Progress.Head, Addrs: step.Progress.Addrs, Open: true, Restored: true, Forked: step.Progress.Forked,
		}
		first, read := l.firstAddrs[step.Publisher]
		if !read && len(step.Ops) > 0 {
			l.firstAddrs[step.Publisher] = step.Progress.Addrs
		}
		if read && !slices.Equal(first, step.Progress.Addrs) || !step.Progress.Forked.IsZero() {
			l.irregular[step.Publisher] = true
		}
	}
}

// unknownTo returns those that a table would not look for there. It refuses each that could change what the table has,
// since the address may be a thief's, and each that shares a provider with another, since their order would be lost.
// It also refuses the irregular ones, whose last head may not lead to the answers that their providers meant.
func (l laterChains) unknownTo(t table.Reader) (unknown []LaterChain) {
	refusals := map[peer.ID]error{}
	for provider, publishers := range l.speakers {
		if len(publishers) > 1 || ledger.Stores(t, provider) {
			for _, id := range publishers {
				refusals[id] = errMayRepeat
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.last)) {
		if ledger.Stores(t, id) || l.irregular[id] {
			refusals[id] = errMayRepeat
		}
		if !ledger.Follows(t, id, l.last[id].Addrs) {
			unknown = append(unknown, LaterChain{l.last[id], refusals[id]})
		}
	}
	return unknown
}

// leftOut describes one that is refused.
func (l laterChains) leftOut(chain LaterChain) wire.LeftOut {
	left := wire.LeftOut{Publisher: chain.Publisher, Addrs: chain.Addrs, Head: chain.Ad, Forked: chain.Forked}
	for provider, publishers := range l.speakers {
		if slices.Contains(publishers, chain.Publisher) {
			left.Providers = append(left.Providers, provider)
		}
	}
	slices.Sort(left.Providers)
	return left
}
