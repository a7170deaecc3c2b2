package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// A chain is read again after a reset, an expiry or a restore. Applied in order, it would show once
// more what it has long since taken back, and for as long as it waits on the way. So that is left out.

// errOldHead means that a head may lie before advertisements that were applied. Anyone can replay such a head.
var errOldHead = errors.New("it could bring back removed content")

func (r *round) declineOld(head cid.Cid) error {
	why, cure := "it does not lead through the newest advertisements that were applied", "if the publisher has really gone back"
	if r.chain.TipUnknown() {
		why = "release 92966d8 made this chain start again and kept no record of its removals, and anyone can replay an old head"
		cure = "if the provider confirms that this is its newest"
	}
	return blockedAt(cid.Undef, "head %s is not followed: %s, so %w; %s, run `hushdex provider reset --forget`", head, why, errOldHead, cure)
}

// meet notes the age of an advertisement that the walk has come to.
func (w *walk) meet(age ledger.Age) {
	if w.age == ledger.Unseen || age == ledger.Latest && w.age != ledger.Orphaned {
		w.age = age
	}
}

// extensionKeyOf stands for the set of extended providers that ad replaces.
func extensionKeyOf(ad *ledger.Ad) contextKey {
	key := keyOf(ad)
	return sha256.Sum256(key[:])
}

// retractedBy returns the key of what a sound advertisement takes back, if anything.
func retractedBy(ad *ledger.Ad) (key contextKey, retracts bool) {
	switch {
	case ad.Remove:
		return keyOf(ad), true
	case ad.Extends && !ad.Entries.Defined(): // or it may yet be rejected or skipped
		return extensionKeyOf(ad), true
	}
	return key, false
}

// retractions says of each key how many segments follow the last one that retracts it. Keys are cut to save memory.
type retractions map[uint64]int

func (k contextKey) short() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (b *backlog) retractions(segments []segment) (retractions, error) {
	found := retractions{}
	for i, s := range segments {
		keys, err := b.spool.get(s.removals)
		if err != nil {
			return nil, err
		}
		for key := range slices.Chunk(keys, len(contextKey{})) {
			found[contextKey(key).short()] = len(segments) - 1 - i
		}
	}
	return found, nil
}

// leaveOutRetracted supersedes the advertisements of a batch whose context the backlog goes
// on to remove, and strips the extended providers that it goes on to replace.
func (a *applier) leaveOutRetracted(b *batch) (err error) {
	if a.retractions == nil {
		a.retractions, err = a.backlog.retractions(a.later)
		if err != nil {
			return err
		}
	}
	inBatch := map[contextKey]bool{}
	retracted := func(key contextKey) bool {
		following, found := a.retractions[key.short()]
		return inBatch[key] || found && following < len(a.later)
	}
	for i := len(b.ads) - 1; i >= 0; i-- {
		ad, verdict := &b.ads[i], &b.verdicts[i]
		if verdict.Done || verdict.Action == ledger.Reject || verdict.Action == ledger.Pass || verdict.Action == ledger.Keep {
			continue
		}
		key, retracts := retractedBy(ad)
		if ad.Extends && retracted(extensionKeyOf(ad)) {
			ad.Extends, ad.Extension, ad.ExtendedSigners = false, ledger.Extension{}, nil
		}
		if (ad.Entries.Defined() || ad.Extends && len(ad.ContextID) > 0) && retracted(keyOf(ad)) {
			verdict.Action = ledger.Supersede
			if verdict.Failed { // without its entries, nothing shows that it would have an effect this time
				ad.Addrs, ad.Extends, ad.Extension, ad.ExtendedSigners = nil, false, ledger.Extension{}, nil
			}
		}
		if retracts {
			inBatch[key] = true
		}
	}
	return nil
}
