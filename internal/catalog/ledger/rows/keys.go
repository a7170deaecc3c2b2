package rows

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// The second byte of a key is its space, which says what the row holds. Each line has the rest of the key, and then the value.
// CIDs and peer IDs state their own length, so none is a prefix of another.
const (
	GlobalsSpace  = 'g' // Globals
	RulesSpace    = 'r' // wire.RuleSet
	ChainSpace    = 'c' // publisher: wire.Chain
	ProviderSpace = 'p' // provider: Provider
	DraftSpace    = 'D' // RebuildID, a key of another space: the rebuild's own row

	// Package policy:

	PolicySpace      = 'o' // provider: wire.Policy
	PermissionSpace  = 's' // publisher, provider: nothing; mirrors Policy.Publishers
	PastCommandSpace = 'l' // number: wire.PastCommand
	SettingSpace     = 'C' // name: settingRow

	// Package history:

	AppliedSpace  = 'B' // AdKey: Row
	PeersSpace    = 'N' // provider number: Peers
	MarkedSpace   = 'M' // AdKey: the advertisement, which may have marks that must go with its row
	LaterAdSpace  = 'H' // provider number, a context's life, AdKey: nothing; for those after Context.FirstAd. Life 0 has those that stay for good.
	QueueSpace    = 'Q' // publisher, Sequence, a life that has ended or 0, AdKey: nothing; the row may be deleted once that Sequence is old
	RemovedSpace  = 'E' // provider number, a life that has ended: the place in QueueSpace for its rows of LaterAdSpace
	RetiredSpace  = 'V' // a provider number that a rebuild has replaced: the provider; its rows are yet to be queued
	MarkSpace     = 'm' // advertisement, publisher: Mark
	WaypointSpace = 'w' // publisher, position, advertisement: nothing
	RemovalSpace  = 'h' // provider, generation: Removal

	// Package contacts:

	ContactSpace  = 't' // publisher: wire.Contact
	NoticeSpace   = 'n' // Contact.Position, publisher: nothing
	OverflowSpace = 'v' // publisher, place in a ring: overflow; one past the ring: cleared

	// Package crowding:

	SampleSpace     = 'k' // provider number, a key's leading bits, generation: sampleRow
	CopySampleSpace = 'i' // as SampleSpace, for the entries that have a copy of their record
	SampledSpace    = 'K' // provider number, generation, one of those two spaces, a key's leading bits: nothing
	UnsampledSpace  = 'J' // provider number, a generation that has ended: nothing; its samples are yet to be deleted

	// Package content:

	ContextSpace   = 'x' // provider number, context ID: Context
	VouchedSpace   = 'z' // provider, extended provider: nothing; the operator has accepted it from a publisher that may only serve
	ExtensionSpace = 'y' // provider number, context ID: nothing; the context has an Extension
	LinkSpace      = 'e' // provider number, generation, entries link: nothing; for those that the context's row has no room for
	TombstoneSpace = 'T' // provider number, context ID; or 0, provider, a retired number: tombstone
	ExpirySpace    = 'Z' // position: tombstoneNames

	// Package takedown:

	DenialSpace   = 'd' // key: denialRow
	UndeniedSpace = 'W' // key: nothing; it has been denied, and allowed again
	SlotSpace     = 'b' // slot: slotRow

	// Package lists:

	ListSpace      = 'L' // publisher, provider, Sequence: listItem
	OpenListSpace  = 'O' // publisher, provider: wire.OpenList
	AbandonedSpace = 'A' // publisher, its Sequence at a fork: the Sequence that it forked from
	SignerSpace    = 'S' // signer, extended provider, publisher, provider: nothing; that list has an item that lacks that permission
	ReopenedSpace  = 'j' // provider: nothing; its lists have been reconsidered since the index was last closed to it

	// Package refetch:

	DebtSpace      = 'f'                    // provider number, a context's life, entries link: debt
	ResendSpace    = 'F'                    // as DebtSpace
	PostponedSpace = wire.PostponedBookmark // provider number, time, position, advertisement: postponement
	PaidSpace      = 'Y'                    // provider number, a context's life: Context.PaidAt
	FormerSpace    = 'q'                    // publisher, provider: nothing; it may have entries, and has lost its permission

	// Package recovery:

	LeftOutSpace   = 'U' // publisher: wire.LeftOut
	LostStepsSpace = 'G' // nothing; see ledger.NoteLostSteps

	// Package rebuild, which uses the last two only in a draft:

	RebuildSpace    = 'R' // RebuildID: Rebuild
	IgnoredSpace    = 'I' // advertisement, publisher: nothing
	DifferenceSpace = 'X' // provider, context ID: difference

	// Package inherited:

	OldAppliedSpace = 'a' // advertisement: the Row of an earlier release, until it is migrated
	UnlistedSpace   = 'u' // provider, extended provider, context ID: nothing; an earlier release saw it taken off that list
)

// Key returns the key of a row in a space.
func Key(space byte, parts ...string) []byte {
	size := 2
	for _, part := range parts {
		size += len(part)
	}
	k := append(make([]byte, 0, size), table.LedgerSpace, space)
	for _, part := range parts {
		k = append(k, part...)
	}
	return k
}

// CutPeer splits the rest of a key after the peer ID that it starts with.
func CutPeer(rest string) (peer.ID, string) {
	size, _, err := multihash.MHFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a key without a peer ID: " + err.Error())
	}
	return peer.ID(rest[:size]), rest[size:]
}

// OrderedSize is the length of what Ordered returns.
const OrderedSize = 8

// Ordered returns a part of a key that sorts as v does.
func Ordered[T codec.Unsigned](v T) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(v)))
}

// ReadOrdered returns the number that the rest of a key starts with.
func ReadOrdered[T codec.Unsigned](rest string) T {
	return T(binary.BigEndian.Uint64([]byte(rest[:OrderedSize])))
}

func appendContextName(dst []byte, number index.ProviderNumber, id []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, uint64(number)), id...)
}

// ContextKey returns the key of a context's row.
func ContextKey(number index.ProviderNumber, id []byte) []byte {
	return appendContextName(append(make([]byte, 0, 2+OrderedSize+len(id)), table.LedgerSpace, ContextSpace), number, id)
}

// DeleteNumbered deletes the rows that are kept under a provider's number. No advertisement's row may have that number, unless it is in the queue.
func (x *Tx) DeleteNumbered(number index.ProviderNumber) {
	x.deleteContent(number)
	x.DeleteAll(Key(ContextSpace, Ordered(number)))
	x.DeleteAll(Key(LaterAdSpace, Ordered(number)))
}

// RetireNumber is DeleteNumbered for a number that rows have. Its contexts lead to those, so they stay until upkeep has queued the rows.
func (x *Tx) RetireNumber(number index.ProviderNumber, id peer.ID) {
	x.deleteContent(number)
	x.Set(Key(RetiredSpace, Ordered(number)), &wire.Named{ID: id})
}

func (x *Tx) deleteContent(number index.ProviderNumber) {
	for _, space := range []byte{
		ExtensionSpace, LinkSpace, DebtSpace, ResendSpace, PostponedSpace, PaidSpace, SampleSpace, CopySampleSpace, SampledSpace, TombstoneSpace,
	} {
		x.DeleteAll(Key(space, Ordered(number)))
	}
}

// An AdKey stands for an advertisement's CID in the table. It is the start of a hash with a secret salt, so no provider can search
// for two advertisements that share one. The chance that any two of 4 billion do is 1 in 8 billion.
type AdKey [12]byte

// AdKeyOf returns an advertisement's key in a table with this Globals.Salt.
func AdKeyOf(salt [16]byte, ad cid.Cid) AdKey {
	sum := sha256.Sum256(append(append(make([]byte, 0, 64), salt[:]...), ad.KeyString()...))
	return AdKey(sum[:])
}

// AdKey returns an advertisement's key.
func (s *State) AdKey(ad cid.Cid) AdKey { return AdKeyOf(s.Live.globals().Salt, ad) }

// In returns the key of a row that is named by k alone.
func (k AdKey) In(space byte) []byte {
	return append(append(make([]byte, 0, 2+len(k)), table.LedgerSpace, space), k[:]...)
}

// Part returns k as a part of a key.
func (k AdKey) Part() string { return string(k[:]) }

// CutAdKey splits the rest of a key before the AdKey that it ends with.
func CutAdKey(rest string) (string, AdKey) {
	at := len(rest) - len(AdKey{})
	return rest[:at], AdKey([]byte(rest[at:]))
}
