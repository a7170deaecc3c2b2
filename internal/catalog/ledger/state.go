package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// The second byte of a key says what it holds, and what follows in the key.
// CIDs and peer IDs state their own length, so none is a prefix of another.
const (
	globalsSpace    = 'g'                    // globals
	rulesSpace      = 'r'                    // rules
	policySpace     = 'o'                    // provider: Policy
	rightSpace      = 's'                    // publisher, provider: nothing; mirrors Policy.Publishers
	contactSpace    = 't'                    // publisher: Contact
	noticeSpace     = 'n'                    // Contact.Position, publisher: nothing
	overflowSpace   = 'v'                    // publisher, place in a ring: overflow
	chainSpace      = 'c'                    // publisher: Chain
	waypointSpace   = 'w'                    // publisher, position, advertisement: nothing
	markSpace       = 'm'                    // advertisement, publisher: mark
	appliedSpace    = 'a'                    // advertisement: applied
	providerSpace   = 'p'                    // provider: provider
	contextSpace    = 'x'                    // provider number, context ID: contextRecord
	extensionSpace  = 'y'                    // provider number, context ID: nothing; the context has an Extension
	removalSpace    = 'h'                    // provider, generation: removal
	unlistedSpace   = 'u'                    // provider, extended provider, context ID: nothing; an earlier release saw it taken off that list
	linkSpace       = 'e'                    // provider number, generation, entries link: nothing; past inlineLinks
	debtSpace       = 'f'                    // provider number, a context's life, entries link: debt
	formerSpace     = 'q'                    // publisher, provider: nothing; it may have entries, and has lost its right
	sampleSpace     = 'k'                    // provider number, a key's leading bits, generation: sampleRow
	copySampleSpace = 'i'                    // as sampleSpace, for the entries that have a copy of their record
	denialSpace     = 'd'                    // key: denialRow
	undeniedSpace   = 'W'                    // key: nothing; it has been denied, and allowed again
	slotSpace       = 'b'                    // slot: slotRow
	orderSpace      = 'l'                    // number: PastCommand
	resendSpace     = 'F'                    // as debtSpace
	postponedSpace  = wire.PostponedBookmark // provider number, time, position, advertisement: postponement
	listSpace       = 'L'                    // publisher, provider, Sequence: listItem
	openListSpace   = 'O'                    // publisher, provider: OpenList
	abandonedSpace  = 'A'                    // publisher, its Sequence at a fork: the Sequence that it forked from
	signerSpace     = 'S'                    // signer, extended provider, publisher, provider: nothing; that list has an item that lacks that right
	leftOutSpace    = 'U'                    // publisher: LeftOut
	lostStepsSpace  = 'G'                    // nothing; see NoteLostSteps
	rebuildSpace    = 'R'                    // RebuildID: rebuild
	draftSpace      = 'D'                    // RebuildID, a key of another space: the rebuild's own row
	tombstoneSpace  = 'T'                    // provider number, context ID; or 0, provider, a retired number: tombstone
	expirySpace     = 'Z'                    // position: tombstoneNames
	// Only a draft has these.
	ignoredSpace    = 'I' // advertisement, publisher: nothing
	differenceSpace = 'X' // provider, context ID: difference
)

func key(space byte, parts ...string) []byte {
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

// cutPeer splits the rest of a key after the peer ID that it starts with.
func cutPeer(rest string) (peer.ID, string) {
	size, _, err := multihash.MHFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a key without a peer ID: " + err.Error())
	}
	return peer.ID(rest[:size]), rest[size:]
}

const orderedSize = 8

// ordered returns a part of a key that sorts as v does.
func ordered[T codec.Unsigned](v T) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(v)))
}

// A state reads the table for one step or query. What it returns by pointer it
// returns again, so a step sees its own changes to those rows before they are written.
type state struct {
	t table.Reader
	// rebuild is set if this is its draft. live is the state under that, or else this one.
	rebuild *rebuild
	live    *state
	// inherited deals with what earlier releases have left in the table.
	inherited Inherited

	inForce   *wire.RuleSet
	stored    *globals
	policies  map[peer.ID]*wire.Policy
	chains    map[peer.ID]*wire.Chain
	providers map[peer.ID]*provider
	contexts  map[string]*contextRecord
	// read counts the bytes of the keys that were scanned, and of the chains and providers that were loaded.
	// Other rows are small, and members may hold them in different encodings.
	read uint64
	// locals has one value for each type that local was asked for.
	locals []any
}

// local returns the one T that belongs to a state, which starts as the zero value. A package keeps
// its own caches and its notes on a step there, in an unexported type that no other can name.
func local[T any](s *state) *T {
	for _, v := range s.locals {
		if found, ok := v.(*T); ok {
			return found
		}
	}
	v := new(T)
	s.locals = append(s.locals, v)
	return v
}

// A Map is a map whose zero value can be written to, for use with Local.
type Map[K comparable, V any] map[K]V

// Set stores v under k.
func (m *Map[K, V]) Set(k K, v V) {
	if *m == nil {
		*m = Map[K, V]{}
	}
	(*m)[k] = v
}

// bytesRead measures the work that has been done with this state. It is the same on every member.
func (s *state) bytesRead() uint64 { return s.read }

// has reports whether the table has a key.
func (s *state) has(k []byte) bool {
	_, found := s.t.Get(k)
	return found
}

// newState returns the live state of a table.
func newState(t table.Reader, inherited Inherited) *state {
	s := stateOf(t, inherited)
	if id := s.globals().Merging; id != 0 {
		s.t = mergingTable{t, draftTable{t, id}}
	}
	return s
}

func stateOf(t table.Reader, inherited Inherited) *state {
	s := &state{
		t: t, inherited: inherited, policies: map[peer.ID]*wire.Policy{}, chains: map[peer.ID]*wire.Chain{},
		providers: map[peer.ID]*provider{}, contexts: map[string]*contextRecord{},
	}
	s.live = s
	return s
}

// drafted returns the state that a rebuild fills. s is the live one.
func (s *state) drafted(r *rebuild) *state {
	d := stateOf(draftTable{s.t, r.ID}, s.inherited)
	d.live, d.rebuild, d.policies, d.inForce = s, r, s.policies, s.inForce
	return d
}

// load fills v from the table, or leaves it alone and returns false.
func (s *state) load(k []byte, v coding.Coded) bool {
	data, found := s.t.Get(k)
	if found {
		if k[1] == chainSpace || k[1] == providerSpace {
			if s.read += uint64(len(data)); data[0] < coding.Fifth {
				v = s.inherited.OldLayout(v)
			}
		}
		mustDecode(data, v)
	}
	return found
}

// mustDecode reads a row of a table that has passed Check. Rows are checksummed, so a failure is a bug.
func mustDecode(stored []byte, v coding.Coded) {
	if err := coding.Decode(stored, v); err != nil {
		panic(fmt.Sprintf("the ledger holds a %T that it cannot read: %v", v, err))
	}
}

// scan visits, in order, the keys that start with prefix and go on with more than after.
// Visit gets the rest of the key, and may keep its arguments.
func (s *state) scan(prefix []byte, after string, visit func(rest string, value []byte) bool) {
	if after != "" {
		after += "\x00"
	}
	s.scanFrom(prefix, after, visit)
}

// scanFrom is scan for the keys that go on with from, or more.
func (s *state) scanFrom(prefix []byte, from string, visit func(rest string, value []byte) bool) {
	s.t.Scan(append(bytes.Clone(prefix), from...), table.PrefixEnd(prefix), func(k, value []byte) bool {
		s.read += uint64(len(k))
		return visit(string(k[len(prefix):]), bytes.Clone(value))
	})
}

// cached returns the record under k, which is the zero value if there is none.
func cached[K ~string, T any, P coding.Pointer[T]](s *state, cache map[K]P, space byte, k K) P {
	v, ok := cache[k]
	if !ok {
		v = new(T)
		s.load(key(space, string(k)), v)
		cache[k] = v
	}
	return v
}

func (s *state) policy(id peer.ID) *wire.Policy { return cached(s, s.policies, policySpace, id) }
func (s *state) provider(id peer.ID) *provider  { return cached(s, s.providers, providerSpace, id) }

func (s *state) chain(id peer.ID) *wire.Chain { return cached(s, s.chains, chainSpace, id) }

func (s *state) context(number index.ProviderNumber, id []byte) *contextRecord {
	name := append(binary.BigEndian.AppendUint64(make([]byte, 0, 96), uint64(number)), id...)
	if c := s.contexts[string(name)]; c != nil { // which allocates nothing
		return c
	}
	return cached(s, s.contexts, contextSpace, contextName(number, id))
}

func contextName(number index.ProviderNumber, id []byte) string { return ordered(number) + string(id) }

func (s *state) contact(publisher peer.ID) (contact wire.Contact, found bool) {
	found = s.load(key(contactSpace, string(publisher)), &contact)
	return contact, found
}

// applied returns the record of an advertisement that has had its effect. A rebuild of its provider undoes that.
func (s *state) applied(ad cid.Cid) (a applied, ok bool) {
	a, ok = s.row(ad)
	return a, ok && !s.void(&a)
}

func markKey(ad cid.Cid, publisher peer.ID) []byte {
	return key(markSpace, ad.KeyString(), string(publisher))
}

// markRow is the mark that was read last, since a verdict asks about it twice.
type markRow struct {
	ad        cid.Cid
	publisher peer.ID
	mark      mark
	found     bool
}

// markOf returns the mark that a publisher's chain had for an advertisement before this step.
func (s *state) markOf(ad cid.Cid, publisher peer.ID) (m mark, found bool) {
	last := local[markRow](s)
	if last.ad != ad || last.publisher != publisher {
		*last = markRow{ad: ad, publisher: publisher}
		last.found = s.load(markKey(ad, publisher), &last.mark)
	}
	return last.mark, last.found
}

// markFor is markOf where the zero mark will do for none.
func (s *state) markFor(ad cid.Cid, publisher peer.ID) *mark {
	m, _ := s.markOf(ad, publisher)
	return &m
}

// settled reports whether publisher's chain has gone past ad without applying it.
func (s *state) settled(ad cid.Cid, publisher peer.ID) bool {
	if !s.chain(publisher).Settles {
		return false
	}
	m, found := s.markOf(ad, publisher)
	return found && m.Kind >= markRejected && m.holds(s.chain(publisher))
}

// spokenFor returns the providers that publisher may publish for, itself included.
func (s *state) spokenFor(publisher peer.ID) []peer.ID {
	providers := []peer.ID{publisher}
	s.scan(key(rightSpace, string(publisher)), "", func(id string, _ []byte) bool {
		providers = append(providers, peer.ID(id))
		return true
	})
	return providers
}

// speakers returns the publishers that may publish for provider, itself included.
func (s *state) speakers(provider peer.ID) []peer.ID {
	return append([]peer.ID{provider}, s.policy(provider).Publishers...)
}

// everSpeakers returns the publishers that may publish for provider, or once could.
func (s *state) everSpeakers(provider peer.ID) []peer.ID {
	return append(s.speakers(provider), s.policy(provider).Revoked...)
}

// sharingWith returns the publishers that have a provider in common with publisher, itself included. Some may repeat.
func (s *state) sharingWith(publisher peer.ID) (publishers []peer.ID) {
	for _, provider := range s.spokenFor(publisher) {
		publishers = append(publishers, s.everSpeakers(provider)...)
	}
	return publishers
}

// globals is the one record that belongs to no peer.
type globals struct {
	LastGeneration index.Generation
	LastProvider   index.ProviderNumber
	Contacts       uint64
	Quota          wire.Quota
	OnMissing      wire.OnMissing
	Refresh        refresh
	Sweep          sweep
	// Inherited and InheritedProviders are the last generation and provider number that were begun under the first rules.
	Inherited          index.Generation
	InheritedProviders index.ProviderNumber
	Denials            denials
	LastOrder          uint64
	// Merging is the rebuild whose draft has been swapped in and still has rows, or 0.
	LastRebuild, Merging wire.RebuildID
	// Contexts counts the live ones of all providers, but not those of drafts.
	Contexts   uint64
	SmallLimit wire.SmallLimit
	Sizing     sizing
	Growth     growth
	// OldestTombstone is the first position in expirySpace, or 0.
	OldestTombstone index.Position
	// NoTombstones is set while a group is short of room for those of contexts.
	NoTombstones bool
	// AwaitsOpening is set from a reindex until the operator opens the index.
	AwaitsOpening bool
	// OrderLost is set once a restore has lost the order in which chains were read.
	OrderLost bool
}

func (g *globals) Code(c *coding.Coder) {
	coding.Number(c, &g.LastGeneration)
	coding.Number(c, &g.LastProvider)
	coding.Number(c, &g.Contacts)
	g.Quota.Code(c)
	if c.Has(coding.Second) {
		coding.Number(c, &g.OnMissing)
		g.Refresh.Code(c)
		if g.Sweep.Code(c); c.Has(coding.Sixth) {
			c.Flag(&g.AwaitsOpening)
		}
		coding.Number(c, &g.Inherited)
		coding.Number(c, &g.InheritedProviders)
	}
	if c.Has(coding.Third) {
		g.Denials.Code(c)
		coding.Number(c, &g.LastOrder)
	}
	if c.Has(coding.Fifth) {
		coding.Number(c, &g.LastRebuild)
		coding.Number(c, &g.Merging)
		coding.Number(c, &g.Contexts)
		g.SmallLimit.Code(c)
		g.Sizing.Code(c)
		g.Growth.Code(c)
	}
	if c.Has(coding.Seventh) {
		coding.Number(c, &g.OldestTombstone)
		c.Flag(&g.NoTombstones)
		c.Flag(&g.OrderLost)
	}
}

// globals returns them as the table has them.
func (s *state) globals() globals {
	if s.stored == nil {
		s.stored = new(globals)
		s.load(key(globalsSpace), s.stored)
	}
	return *s.stored
}
