package chain

import (
	"errors"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// doubtOf returns the doubt, if any, for which a chain waits with err.
func doubtOf(err error) wire.Doubt {
	if errors.Is(err, errExposes) {
		return wire.MayExposeGap
	}
	switch refusal, refused := errors.AsType[*wire.Refusal](err); {
	case refused && refusal.Cause == wire.InDoubt:
		return wire.MayPrecedeSkip
	case refused && refusal.Cause == wire.Unordered:
		return wire.MayBeOlder
	}
	return wire.NoDoubt
}

// mayBeOlder reports whether a doubt is that an advertisement may be older than what is applied.
func mayBeOlder(d wire.Doubt) bool { return d == wire.MayPrecedeSkip || d == wire.MayBeOlder }

// dropDoubtedBacklog makes a chain that may be older than what is applied walk again, once for each head.
// Only a walk from the head can find an advertisement that was applied later, and so reject those before it.
func (r *round) dropDoubtedBacklog(head cid.Cid) {
	if !mayBeOlder(r.progress.Doubt) {
		r.doubtedHead = cid.Undef
	} else if r.doubtedHead != head {
		r.doubtedHead = head
		r.backlog.clear()
	}
}
