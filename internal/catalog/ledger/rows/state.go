// Package rows gives the ledger's rules their view of the table: a State to read it, and a Tx to change it in one step.
//
// It lists the key spaces, and declares the rows that several packages share. Any package may read those, but each field has one
// package that writes it. A row that only one package needs is declared there.
package rows

import (
	"bytes"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A State reads the table for one step or query. What it returns by pointer it
// returns again, so a step sees its own changes to those rows before they are written.
type State struct {
	Table table.Reader
	// Rebuild is set if this is its draft. Live is the state under that, or else this one.
	Rebuild *Rebuild
	Live    *State
	// Inherited deals with what earlier releases have left in the table.
	Inherited Inherited

	inForce   *wire.RuleSet
	stored    *Globals
	policies  map[peer.ID]*wire.Policy
	chains    map[peer.ID]*wire.Chain
	providers map[peer.ID]*Provider
	contexts  map[string]*openContext
	// read counts the bytes of the keys that were scanned, and of the chains and providers that were loaded.
	// Other rows are small, and members may hold them in different encodings.
	read uint64
	// locals has one value for each type that Local was asked for.
	locals []any
}

// Open returns the live state of a table.
func Open(t table.Reader, inherited Inherited) *State {
	s := stateOf(t, inherited)
	if id := s.Globals().Merging; id != 0 {
		s.Table = mergingTable{t, draftTable{t, id}}
	}
	return s
}

func stateOf(t table.Reader, inherited Inherited) *State {
	s := &State{
		Table: t, Inherited: inherited, policies: map[peer.ID]*wire.Policy{}, chains: map[peer.ID]*wire.Chain{},
		providers: map[peer.ID]*Provider{}, contexts: map[string]*openContext{},
	}
	s.Live = s
	return s
}

// DraftOf returns the state that a rebuild fills. s is the live one.
func (s *State) DraftOf(r *Rebuild) *State {
	d := stateOf(draftTable{s.Table, r.ID}, s.Inherited)
	d.Live, d.Rebuild, d.policies, d.inForce = s, r, s.policies, s.inForce
	return d
}

// Local returns the one T that belongs to a state, which starts as the zero value. A package keeps
// its own caches and its notes on a step there, in an unexported type that no other can name.
func Local[T any](s *State) *T {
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

// BytesRead measures the work that has been done with this state. It is the same on every member.
func (s *State) BytesRead() uint64 { return s.read }

// Has reports whether the table has a key.
func (s *State) Has(k []byte) bool {
	_, found := s.Table.Get(k)
	return found
}

// HasAny reports whether the table has a key with a prefix.
func (s *State) HasAny(prefix []byte) (found bool) {
	s.Table.Scan(prefix, table.PrefixEnd(prefix), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

// Load fills v from the table, or leaves it alone and returns false.
func (s *State) Load(k []byte, v coding.Coded) bool {
	data, found := s.Table.Get(k)
	if found {
		s.Decode(k[1], data, v)
	}
	return found
}

// Decode fills v from a row of a space, whichever release has written it.
func (s *State) Decode(space byte, data []byte, v coding.Coded) {
	isPeer := space == ChainSpace || space == ProviderSpace
	if isPeer {
		s.read += uint64(len(data))
	}
	if isPeer && data[0] < coding.Fifth || space == ContextSpace && data[0] < coding.Seventh {
		v = s.Inherited.OldLayout(v)
	}
	MustDecode(data, v)
}

// MustDecode reads a row of a table that has passed Check. Rows are checksummed, so a failure is a bug.
func MustDecode(stored []byte, v coding.Coded) {
	if err := coding.Decode(stored, v); err != nil {
		panic(fmt.Sprintf("the ledger holds a %T that it cannot read: %v", v, err))
	}
}

// Scan visits, in order, the keys that start with prefix and go on with more than after.
// Visit gets the rest of the key, and may keep its arguments.
func (s *State) Scan(prefix []byte, after string, visit func(rest string, value []byte) bool) {
	if after != "" {
		after += "\x00"
	}
	s.ScanFrom(prefix, after, visit)
}

// ScanFrom is Scan for the keys that go on with from, or more.
func (s *State) ScanFrom(prefix []byte, from string, visit func(rest string, value []byte) bool) {
	s.Table.Scan(append(bytes.Clone(prefix), from...), table.PrefixEnd(prefix), func(k, value []byte) bool {
		s.read += uint64(len(k))
		return visit(string(k[len(prefix):]), bytes.Clone(value))
	})
}

// cached returns the record under k, which is the zero value if there is none.
func cached[K ~string, T any, P coding.Pointer[T]](s *State, cache map[K]P, space byte, k K) P {
	v, ok := cache[k]
	if !ok {
		v = new(T)
		s.Load(Key(space, string(k)), v)
		cache[k] = v
	}
	return v
}

// Rules returns the rules in force. Their Version is 0 if the table has none.
func (s *State) Rules() *wire.RuleSet {
	if s.inForce == nil {
		s.inForce = new(wire.RuleSet)
		s.Load(Key(RulesSpace), s.inForce)
	}
	return s.inForce
}

// Under reports whether the rules in force are at least of a version.
func (s *State) Under(version uint64) bool { return s.Live.Rules().Version >= version }

// Globals returns the globals as they were before the step.
func (s *State) Globals() Globals { return *s.globals() }

func (s *State) globals() *Globals {
	if s.stored == nil {
		s.stored = new(Globals)
		if row := GlobalsRow(s.Table); row != nil {
			MustDecode(row, s.stored)
		}
	}
	return s.stored
}

// Policy returns a peer's policy, which is the zero value if the operator has set none.
func (s *State) Policy(id peer.ID) *wire.Policy { return cached(s, s.policies, PolicySpace, id) }

// Chain returns a publisher's chain, which is the zero value if nothing is known of it.
func (s *State) Chain(id peer.ID) *wire.Chain { return cached(s, s.chains, ChainSpace, id) }

// Provider returns a provider's row. Its Number is 0 if nothing is stored.
func (s *State) Provider(id peer.ID) *Provider { return cached(s, s.providers, ProviderSpace, id) }

// Context returns the row of a context, which is the zero value if it does not exist.
func (s *State) Context(number index.ProviderNumber, id []byte) *Context {
	return &s.openContext(number, id).row
}

// An openContext is one that a state has read.
type openContext struct {
	row  Context
	name string
	// edited is set once a step has opened it for editing.
	edited bool
}

func (s *State) openContext(number index.ProviderNumber, id []byte) *openContext {
	if c := s.contexts[string(appendContextName(make([]byte, 0, 96), number, id))]; c != nil { // which allocates nothing
		return c
	}
	k := ContextKey(number, id)
	c := &openContext{name: string(k[2:])}
	s.Load(k, &c.row)
	s.contexts[c.name] = c
	return c
}

// Contact returns what had been announced about a publisher before the step.
func (s *State) Contact(publisher peer.ID) (contact wire.Contact, found bool) {
	found = s.Load(Key(ContactSpace, string(publisher)), &contact)
	return contact, found
}

// Followed reports whether a publisher has been announced, and not forgotten since.
func (s *State) Followed(publisher peer.ID) bool {
	_, found := s.Contact(publisher)
	return found
}
