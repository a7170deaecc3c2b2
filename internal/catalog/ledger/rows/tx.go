package rows

import (
	"cmp"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// RestoredAt stands for the position of a restore or a conversion, which is no step.
const RestoredAt index.Position = 1

// A Tx is one step being applied. Nothing reaches the table before Flush, so
// a step that is refused half way changes nothing.
type Tx struct {
	*State
	// Sealer is zero during a restore, which sends nodes nothing.
	Sealer seal.Sealer
	At     index.Position
	// Now is the sender's clock. It is only ever shown.
	Now time.Time
	// Runs are the sealed entries that came with the step.
	Runs []index.Run
	// Fingerprint, Visible and Acknowledged are those that an Advance reports.
	Fingerprint           uint64
	Visible, Acknowledged index.Position
	// Global is the globals as the step has left them so far.
	Global Globals
	// Change is what the step sends nodes.
	Change index.Change

	writes *writes
	// These hold the rows that were opened for editing. The first two have them as they were before, which gives the step's net effect.
	oldProviders map[peer.ID]*Provider
	oldContexts  []*EditedContext
	editedChains map[peer.ID]bool
}

// NewTx starts the step at a position of the log.
func NewTx(s *State, sealer seal.Sealer, at index.Position, now time.Time, runs []index.Run) *Tx {
	if g := s.Live.globals(); g.Salt == [16]byte{} && sealer != (seal.Sealer{}) { // Until the first step, no row has needed it.
		g.Salt = sealer.Salt()
	}
	return &Tx{
		State: s, Sealer: sealer, At: at, Now: now, Runs: runs, Global: s.Live.Globals(),
		writes: spareWrites.Get().(*writes), oldProviders: map[peer.ID]*Provider{}, editedChains: map[peer.ID]bool{},
	}
}

// Set stores v under k, or an empty value if there is no v.
func (x *Tx) Set(k []byte, v ...coding.Coded) {
	w := x.writes
	w.data = append(w.data, k...)
	keyEnd := len(w.data)
	w.data = coding.Append(w.data, v...)
	w.all = append(w.all, write{setRow, keyEnd, len(w.data)})
}

// SetRaw stores a value that is already encoded.
func (x *Tx) SetRaw(k, value []byte) { x.writes.add(setRow, k, value) }

// Delete deletes a row.
func (x *Tx) Delete(k []byte) { x.writes.add(deleteRow, k, nil) }

// DeleteAll deletes the rows whose keys have a prefix.
func (x *Tx) DeleteAll(prefix []byte) { x.DeleteRange(prefix, table.PrefixEnd(prefix)) }

// DeleteRange deletes the rows from first up to end.
// It must not be given many ranges that overlap and differ: Pebble's work grows with the square of their number.
func (x *Tx) DeleteRange(first, end []byte) { x.writes.add(deleteRows, first, end) }

// EditChain returns a chain that Flush will write.
func (x *Tx) EditChain(publisher peer.ID) *wire.Chain {
	x.editedChains[publisher] = true
	return x.Chain(publisher)
}

// EditProvider returns a provider that Flush will write.
func (x *Tx) EditProvider(id peer.ID) *Provider {
	p := x.Provider(id)
	if _, ok := x.oldProviders[id]; !ok {
		x.oldProviders[id] = new(*p)
	}
	return p
}

// EditContext returns a context that package content will write, and send to nodes if it has changed.
func (x *Tx) EditContext(provider peer.ID, id []byte) *Context {
	c := x.openContext(x.Provider(provider).Number, id)
	if !c.edited {
		c.edited, x.oldContexts = true, append(x.oldContexts, &EditedContext{c.row, provider, id, c.name, &c.row})
	}
	return &c.row
}

// SaveContext writes a context, after a change of which nodes need not hear.
func (x *Tx) SaveContext(number index.ProviderNumber, id []byte) {
	if c := x.openContext(number, id); !c.edited {
		x.Set(Key(ContextSpace, c.name), &c.row)
	}
}

// ProviderBefore returns a provider that the step has edited, as it was before.
func (x *Tx) ProviderBefore(id peer.ID) *Provider {
	if old := x.oldProviders[id]; old != nil {
		return old
	}
	return &Provider{}
}

// ReplaceProvider puts another row in a provider's place, and takes that for what it was before the step.
func (x *Tx) ReplaceProvider(id peer.ID, next Provider) {
	*x.EditProvider(id), x.oldProviders[id] = next, &next
}

// EditedProviders lists, in order, the providers that the step has edited.
func (x *Tx) EditedProviders() []peer.ID { return sortedKeys(x.oldProviders) }

// EditedContexts lists the contexts that the step has edited, in the order of their keys.
func (x *Tx) EditedContexts() []*EditedContext {
	slices.SortFunc(x.oldContexts, func(a, b *EditedContext) int { return cmp.Compare(a.Name, b.Name) })
	return x.oldContexts
}

func sortedKeys[V any](m map[peer.ID]V) []peer.ID {
	ids := make([]peer.ID, 0, len(m))
	for id := range m {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// NewGeneration returns a generation that no context has had.
func (x *Tx) NewGeneration() index.Generation {
	x.Global.LastGeneration++
	return x.Global.LastGeneration
}

// NewProviderNumber returns a number that no provider has had.
func (x *Tx) NewProviderNumber() index.ProviderNumber {
	x.Global.LastProvider++
	return x.Global.LastProvider
}

// DeleteGone writes a range deletion over rows that the step deletes anyway, so that later scans need not step over each of them.
// It comes before the step's other writes, which may put new rows in that range.
func (x *Tx) DeleteGone(first, end []byte) {
	x.writes.gone = append(x.writes.gone, [2][]byte{first, end})
}

// Flush writes the step to the table, with the chains and providers that it has edited.
func (x *Tx) Flush() {
	for _, id := range sortedKeys(x.editedChains) {
		x.Set(Key(ChainSpace, string(id)), x.Chain(id))
	}
	for _, id := range x.EditedProviders() {
		x.Set(Key(ProviderSpace, string(id)), x.Provider(id))
	}
	x.SetRaw(Key(GlobalsSpace), x.EncodeGlobals(&x.Global))
	x.writes.flush(x.Table.(table.Writer))
	x.writes = nil
}

// An EditedContext is a context as it was before a step edited it.
type EditedContext struct {
	Context
	Provider peer.ID
	ID       []byte
	// Name is the rest of its key, and Now is its row as the step has left it.
	Name string
	Now  *Context
}
