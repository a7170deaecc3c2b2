package history

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// AgeOf returns what a walk of publisher's chain may conclude from meeting ad, which may have this row.
func AgeOf(s *rows.State, publisher peer.ID, ad cid.Cid, row Row, found bool) wire.Age {
	own := s.Chain(publisher)
	switch {
	case own.Restarting() && ad == own.Restart.Head:
		return wire.Latest
	case ad == own.Cursor && (ad == own.Tip || found && Void(s, &row) && !SwappedOut(s, &row)):
		return wire.Recent
	case ad == own.Cursor && found:
	case found && Void(s, &row) && s.Chain(row.Publisher).Erased && ad != s.Chain(row.Publisher).Tip:
		return wire.Old
	case found && !Void(s, &row):
	case ad == own.Cursor && !Settled(s, ad, publisher) && !passedLatelyByOther(s, ad, publisher):
		return wire.Old // the chain passed it for another publisher, and has been left far behind
	case passedLongAgo(s, ad, publisher):
		return wire.Old
	default:
		return wire.Unseen
	}
	switch ch := s.Chain(row.Publisher); {
	case ad == ch.Restart.Head, ad == ch.Tip && !ch.Restarting():
		return wire.Recent
	case ch.Restarting(), ch.Horizon > 0 && row.Sequence <= ch.Horizon && !opens(s, &row), row.Sequence < ch.Blind && ch.Retracts:
		return wire.Old
	}
	return wire.Recent
}

// passedLongAgo reports whether publisher's chain went past ad without applying it, and a fork may no longer start there.
func passedLongAgo(s *rows.State, ad cid.Cid, publisher peer.ID) bool {
	if Settled(s, ad, publisher) && MarkFor(s, ad, publisher).Overtaken && ad != s.Chain(publisher).Cursor && !neverApplied(s, ad, publisher) {
		return true
	}
	return Settled(s, ad, publisher) && slices.ContainsFunc(policy.SharingWith(s, publisher), func(other peer.ID) bool {
		m, _ := MarkOf(s, ad, other)
		ch := s.Chain(other)
		forgotten := ch.Horizon > 0 && m.Sequence <= ch.Horizon || m.Sequence+1 < ch.Blind && ch.Retracts
		return Settled(s, ad, other) && ad != ch.Cursor && forgotten && m.Sequence < ch.Sequence
	})
}

// passedLatelyByOther reports whether a mirror has skipped or rejected ad, and forgotten nothing since. A swap may put a cursor there.
func passedLatelyByOther(s *rows.State, ad cid.Cid, publisher peer.ID) bool {
	return slices.ContainsFunc(policy.SharingWith(s, publisher), func(other peer.ID) bool { return Settled(s, ad, other) && !passedLongAgo(s, ad, other) })
}

// neverApplied reports whether an overtaken advertisement cannot be a forgotten one, since the chain that went on from it had skipped or rejected it.
func neverApplied(s *rows.State, ad cid.Cid, publisher peer.ID) bool {
	return slices.ContainsFunc(policy.SharingWith(s, publisher), func(other peer.ID) bool {
		m := MarkFor(s, ad, other)
		return Settled(s, ad, other) && !m.Overtaken && !m.Foreign && m.Sequence < s.Chain(other).Sequence
	})
}

// CursorShownAt returns when the advertisement at a chain's cursor was decided, or 0 if that is forgotten.
func CursorShownAt(s *rows.State, publisher peer.ID) index.Position {
	cursor := s.Chain(publisher).Cursor
	if row, found := Applied(s, cursor); found {
		return row.ShownFrom(s.Provider(row.Provider))
	}
	return MarkFor(s, cursor, publisher).Position
}
