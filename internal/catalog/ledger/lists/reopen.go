package lists

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Opening the index permits every unlisted provider at once, and no command need say so: it may be a worker's flag, or a restore.
// So the ledger goes by the steps, each of which says whether it was planned for an open index. A row of ReopenedSpace says that a
// provider's lists have been reconsidered for an open index, and have not been touched by a closed one since.

func reopenedKey(provider peer.ID) []byte { return rows.Key(rows.ReopenedSpace, string(provider)) }

// reopenedNow holds the providers whose row this step has set.
type reopenedNow struct{ rows.Map[peer.ID, bool] }

// AwaitReopening reports whether a provider's lists may hold advertisements that an open index permits, and that nothing is about to read.
// Nothing of that provider may be applied meanwhile.
func AwaitReopening(s *rows.State, provider peer.ID, open bool) bool {
	if !open || s.Rebuild != nil || !s.Under(version.Eighth) || s.Policy(provider).Standing != operator.Unlisted {
		return false
	}
	gapped := slices.DeleteFunc(policy.Speakers(s, provider), func(publisher peer.ID) bool { return !s.Chain(publisher).Gaps })
	if len(gapped) == 0 || rows.Local[reopenedNow](s).Map[provider] || s.Has(reopenedKey(provider)) {
		return false
	}
	return slices.ContainsFunc(gapped, func(publisher peer.ID) bool { return listsAny(s, publisher, provider, 0) })
}

// AnyAwaitReopening is AwaitReopening for the providers of a chain that has lists.
func AnyAwaitReopening(s *rows.State, publisher peer.ID, open bool) bool {
	return open && s.Chain(publisher).Gaps && slices.ContainsFunc(policy.SpokenFor(s, publisher), func(id peer.ID) bool { return AwaitReopening(s, id, open) })
}

// NoteOpenness ends a step of a live chain, which was planned for an open index or a closed one.
func NoteOpenness(x *rows.Tx, publisher peer.ID, open bool) {
	if !x.Under(version.Eighth) || !x.Chain(publisher).Gaps {
		return
	}
	for _, id := range policy.SpokenFor(x.State, publisher) {
		switch added, awaits := len(cachedLists(x.State).added[listName(publisher, id)]) > 0, AwaitReopening(x.State, id, open); {
		case added && !open:
			NoteClosed(x, id)
		case awaits:
			Reconsider(x, id)
			fallthrough
		case added:
			x.Set(reopenedKey(id))
			rows.Local[reopenedNow](x.State).Set(id, true)
		}
	}
}

// NoteClosed has a provider's lists reconsidered once the index is open.
func NoteClosed(x *rows.Tx, provider peer.ID) {
	if x.Under(version.Eighth) {
		x.Delete(reopenedKey(provider))
	}
}
