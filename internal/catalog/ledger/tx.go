package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// A tx is one step being applied. Nothing reaches the table before commit, so
// a step that is refused half way changes nothing.
type tx struct {
	*state
	sealer seal.Sealer
	// fingerprint is the sealer's, in a step with entries.
	fingerprint uint64
	at          index.Position
	// published and acknowledged are those of an Advance.
	published, acknowledged index.Position
	now                     time.Time
	global                  globals

	runs []index.Run
	// owners[i] is the context that runs[i] is for, and generations[i] was then its generation.
	owners      []*contextRecord
	generations []index.Generation
	// filled holds those generations.
	filled map[index.Generation]bool

	writes []func(table.Writer)
	// change is what the step sends nodes besides the records that it edits.
	change index.Change
	// The records that were opened for editing, as they were before. Commit compares them to find the net effect.
	oldProviders map[peer.ID]provider
	oldContexts  map[string]oldContext
	editedChains map[peer.ID]bool
	// newLinks holds the keys that this step adds to linkSpace.
	newLinks map[string]bool
	// newTombstones holds those that it adds to tombstoneSpace.
	newTombstones tombstoneNames
	// newCopySamples holds the places that it adds to copySampleSpace.
	newCopySamples map[index.ProviderNumber][]uint64
	// checkedBucket is whether it has called bucketIsFull.
	checkedBucket bool
	// debts holds what it writes to debtSpace, and nil for what it deletes.
	debts map[string]*debt
	// editedLists names the open lists that it has changed, and emptiedLists says of each list that it has checked whether it deletes the stored items.
	editedLists, emptiedLists map[string]bool
	// listed holds the keys that it adds to each list.
	listed map[string][][]byte
	// compared holds the differences that it has read or changed.
	compared map[string]*difference
}

type oldContext struct {
	contextRecord
	provider peer.ID
	id       []byte
}

func newTx(s *state, sealer seal.Sealer, at index.Position, now time.Time, runs []index.Run) *tx {
	return &tx{
		state: s, sealer: sealer, at: at, now: now, global: s.globals(),
		runs:           runs,
		owners:         make([]*contextRecord, len(runs)),
		generations:    make([]index.Generation, len(runs)),
		filled:         map[index.Generation]bool{},
		oldProviders:   map[peer.ID]provider{},
		oldContexts:    map[string]oldContext{},
		editedChains:   map[peer.ID]bool{},
		newLinks:       map[string]bool{},
		newCopySamples: map[index.ProviderNumber][]uint64{},
		editedLists:    map[string]bool{},
		emptiedLists:   map[string]bool{},
		listed:         map[string][][]byte{},
		compared:       map[string]*difference{},
		debts:          map[string]*debt{},
	}
}

// set stores v under k, or an empty value if there is no v.
func (x *tx) set(k []byte, v ...coding.Coded) { x.setRaw(k, coding.Encode(v...)) }

func (x *tx) setRaw(k, value []byte) {
	x.writes = append(x.writes, func(t table.Writer) { t.Set(k, value) })
}

func (x *tx) delete(k []byte) {
	x.writes = append(x.writes, func(t table.Writer) { t.Delete(k) })
}

func (x *tx) deleteAll(prefix []byte) { x.deleteRange(prefix, table.PrefixEnd(prefix)) }

// fewRows are deleted one by one. After each range deletion, Pebble goes through all that it has not flushed yet.
const fewRows = 64

// deleteRange must not be given many ranges that overlap and differ: Pebble's work grows with the square of their number.
func (x *tx) deleteRange(first, end []byte) {
	x.writes = append(x.writes, func(t table.Writer) {
		var keys [][]byte
		t.Scan(first, end, func(k, _ []byte) bool {
			keys = append(keys, bytes.Clone(k))
			return len(keys) <= fewRows
		})
		if len(keys) > fewRows {
			t.DeleteRange(first, end)
			return
		}
		for _, k := range keys {
			t.Delete(k)
		}
	})
}

func (x *tx) editChain(publisher peer.ID) *wire.Chain {
	x.editedChains[publisher] = true
	return x.chain(publisher)
}

func (x *tx) editProvider(id peer.ID) *provider {
	p := x.provider(id)
	if _, ok := x.oldProviders[id]; !ok {
		x.oldProviders[id] = *p
	}
	return p
}

func (x *tx) editContext(provider peer.ID, id []byte) *contextRecord {
	number := x.provider(provider).Number
	c, name := x.context(number, id), contextName(number, id)
	if _, ok := x.oldContexts[name]; !ok {
		x.oldContexts[name] = oldContext{*c, provider, id}
	}
	return c
}

// commit writes the step, and returns its net effect on the read side.
func (x *tx) commit() control.Outcome {
	change, t := x.change, x.t.(table.Writer)
	x.commitLists()
	for _, id := range slices.Sorted(maps.Keys(x.editedChains)) {
		x.set(key(chainSpace, string(id)), x.chain(id))
	}
	for _, id := range slices.Sorted(maps.Keys(x.oldProviders)) {
		x.commitProvider(id, &change)
	}
	x.commitContexts(&change)
	x.commitTombstones()
	x.set(key(globalsSpace), &x.global)
	for _, write := range x.writes {
		write(t)
	}
	for i, owner := range x.owners {
		if owner != nil && owner.Generation != x.generations[i] {
			x.generations[i] = 0
		}
	}
	return control.Outcome{Change: change, Generations: x.generations}
}

func (x *tx) commitProvider(id peer.ID, change *index.Change) {
	old, p := x.oldProviders[id], x.provider(id)
	if x.at != restoredAt { // which sends nodes nothing, so a refresh must still find the difference
		p.Withheld = x.denied(p.Extended)
	}
	if p.Hidden != old.Hidden {
		p.HiddenAt = x.at
	}
	if p.Postponed < old.Postponed {
		p.SettledAt = x.at
	}
	if x.rebuild == nil {
		x.global.Contexts += p.Contexts - old.Contexts
	}
	x.set(key(providerSpace, string(id)), p)
	if sent := p.sent(); p.Number != 0 && !p.Refill.Unsent && (old.Refill.Unsent || !bytes.Equal(coding.Encode(old.sent()), coding.Encode(sent))) {
		sealed := x.sealer.Provider(seal.Provider{ID: id, Addrs: p.Addrs, Extended: without(p.Extended, p.Withheld)})
		change.Providers = append(change.Providers, index.Provider{Number: p.Number, Hidden: sent.Hidden, Sealed: sealed})
		if sent.Hidden && !p.Draft {
			x.dropRetired(id, change)
		}
	}
}

func (x *tx) commitContexts(change *index.Change) {
	var small []index.Generation
	for _, name := range slices.Sorted(maps.Keys(x.oldContexts)) {
		old, c := x.oldContexts[name], x.contexts[name]
		if x.commitContext(name, &old, c, change) {
			small = append(small, c.Generation)
		}
		if old.Generation == 0 && c.Generation != 0 {
			x.dropTombstone(name, anyPosition, change)
		} else if old.Generation != 0 && c.Generation == 0 {
			if g, left := x.leaveTombstone(name, &old, change); left {
				small = append(small, g)
			}
		}
	}
	slices.Sort(small)
	for _, g := range small {
		change.Small.Add(g)
	}
	for _, records := range [][]index.Context{change.Contexts, change.Inline} {
		slices.SortFunc(records, func(a, b index.Context) int { return cmp.Compare(a.Generation, b.Generation) })
	}
}

// commitContext reports whether the change must list the context as small.
func (x *tx) commitContext(name string, old *oldContext, c *contextRecord, change *index.Change) (small bool) {
	c.Withheld = x.denied(c.Extension.Providers)
	// A restore or a conversion has no sealer, and sends nothing.
	small = c.Generation != 0 && x.sealer != seal.Sealer{} && x.sendContext(old, c, change)
	extended := !c.Extension.Empty()
	x.compareContext(old.provider, old.id, c)
	if c.life() != 0 || extended {
		x.set(key(contextSpace, name), c)
	} else {
		x.delete(key(contextSpace, name))
	}
	if extended {
		x.set(key(extensionSpace, name))
	} else if !old.Extension.Empty() {
		x.delete(key(extensionSpace, name))
	}
	if old.Generation != 0 && old.Generation != c.Generation && !x.oldProviders[old.provider].Refill.Unsent {
		change.Removed = append(change.Removed, old.Generation)
	}
	return small
}
