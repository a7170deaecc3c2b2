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
	"github.com/hushdex/hushdex/internal/seal"
)

// A tx is one step being applied. Nothing reaches the table before flush, so
// a step that is refused half way changes nothing.
type tx struct {
	*state
	// sealer is zero during a restore, which sends nodes nothing.
	sealer seal.Sealer
	at     index.Position
	// now is the sender's clock. It is only ever shown.
	now time.Time
	// runs are the sealed entries that came with the step.
	runs []index.Run
	// fingerprint, published and acknowledged are those that an Advance reports.
	fingerprint             uint64
	published, acknowledged index.Position
	// global is the globals as the step has left them so far.
	global globals
	// change is what the step sends nodes.
	change index.Change

	writes []func(table.Writer)
	// These hold the rows that were opened for editing. The first two have them as they were before, which gives the step's net effect.
	oldProviders map[peer.ID]*provider
	oldContexts  map[string]*oldContext
	editedChains map[peer.ID]bool
}

// An oldContext is a context as it was before a step edited it.
type oldContext struct {
	contextRecord
	provider peer.ID
	id       []byte
	// name is the rest of its key, and now is its row as the step has left it.
	name string
	now  *contextRecord
}

// newTx starts the step at a position of the log.
func newTx(s *state, sealer seal.Sealer, at index.Position, now time.Time, runs []index.Run) *tx {
	return &tx{
		state: s, sealer: sealer, at: at, now: now, runs: runs, global: s.globals(),
		oldProviders: map[peer.ID]*provider{}, oldContexts: map[string]*oldContext{}, editedChains: map[peer.ID]bool{},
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
		x.oldProviders[id] = new(*p)
	}
	return p
}

func (x *tx) editContext(provider peer.ID, id []byte) *contextRecord {
	number := x.provider(provider).Number
	c, name := x.context(number, id), contextName(number, id)
	if _, ok := x.oldContexts[name]; !ok {
		x.oldContexts[name] = &oldContext{*c, provider, id, name, c}
	}
	return c
}

// providerBefore returns a provider that the step has edited, as it was before.
func (x *tx) providerBefore(id peer.ID) *provider {
	if old := x.oldProviders[id]; old != nil {
		return old
	}
	return &provider{}
}

// replaceProvider puts another row in a provider's place, and takes that for what it was before the step.
func (x *tx) replaceProvider(id peer.ID, next provider) {
	*x.editProvider(id), x.oldProviders[id] = next, &next
}

// editedProviders lists them in order.
func (x *tx) editedProviders() []peer.ID { return sortedKeys(x.oldProviders) }

// editedContexts lists them in the order of their keys.
func (x *tx) editedContexts() []*oldContext {
	edited := slices.AppendSeq(make([]*oldContext, 0, len(x.oldContexts)), maps.Values(x.oldContexts))
	slices.SortFunc(edited, func(a, b *oldContext) int { return cmp.Compare(a.name, b.name) })
	return edited
}

func sortedKeys[V any](m map[peer.ID]V) []peer.ID {
	ids := make([]peer.ID, 0, len(m))
	for id := range m {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// newGeneration returns one that no context has had.
func (x *tx) newGeneration() index.Generation {
	x.global.LastGeneration++
	return x.global.LastGeneration
}

// newProviderNumber returns one that no provider has had.
func (x *tx) newProviderNumber() index.ProviderNumber {
	x.global.LastProvider++
	return x.global.LastProvider
}

// deleteGone writes a range deletion over rows that are deleted already, so that later scans need not step over each of them.
func (x *tx) deleteGone(first, end []byte) {
	x.writes = append(x.writes, func(t table.Writer) { t.DeleteRange(first, end) })
}

// flush writes the step to the table, with the chains and providers that it has edited.
func (x *tx) flush() {
	for _, id := range sortedKeys(x.editedChains) {
		x.set(key(chainSpace, string(id)), x.chain(id))
	}
	for _, id := range x.editedProviders() {
		x.set(key(providerSpace, string(id)), x.provider(id))
	}
	x.set(key(globalsSpace), &x.global)
	t := x.t.(table.Writer)
	for _, write := range x.writes {
		write(t)
	}
}
