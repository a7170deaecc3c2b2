// Package ledgertest is a catalog and a node in one object, for testing the ingest side without a cluster.
package ledgertest

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/seal"
)

// A Catalog applies each step at once, and publishes it unless it is held. It
// panics if the ledger or a worker breaks what the read side relies on.
type Catalog struct {
	Sealing control.Sealing
	// Intercept, if set before use, sees each step. It may call apply or not, and its result is the sender's.
	Intercept func(step control.Step, apply func() control.Receipt) (control.Receipt, error)
	// ShortOfRoom holds a conversion back.
	ShortOfRoom bool
	// Acknowledged, unless it is 0, is where acknowledgements stand still, as they do while a group is unserved.
	Acknowledged index.Position

	mu                   sync.Mutex
	ledger               *tape.Recorder
	table                memTable
	committed, published index.Position
	held                 bool
	workers              map[string]control.Joining
	joins                uint64
	lastOutcome          control.Outcome

	providers map[index.ProviderNumber]index.Provider
	contexts  map[index.Generation]index.Context
	entries   map[index.Key]map[index.Generation][]byte
	removed   map[index.ProviderNumber]bool
	small     map[index.Generation]bool
	// lastGeneration is the highest so far. A lower one that has no record has been removed.
	lastGeneration index.Generation
}

// New returns an empty Catalog, which is closed when the test ends.
func New(t interface{ Cleanup(func()) }, format index.Format) *Catalog {
	c := NewUnderFirstRules(t, format)
	c.Adopt(wire.NewestRules())
	return c
}

// NewUnderFirstRules is New for a catalog that is under the rules of release 92966d8. It takes only steps of that release, until Adopt.
func NewUnderFirstRules(t interface{ Cleanup(func()) }, format index.Format) *Catalog {
	// No test fills such a memtable. A flush would pass pooled channels from one synctest bubble to another, which is fatal.
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}})
	must(err)
	t.Cleanup(func() { must(db.Close()) })
	return &Catalog{
		Sealing:   control.Sealing{Format: format, Secret: [32]byte{1}},
		ledger:    tape.NewRecorder(),
		table:     memTable{db: db},
		workers:   map[string]control.Joining{},
		providers: map[index.ProviderNumber]index.Provider{},
		removed:   map[index.ProviderNumber]bool{},
		contexts:  map[index.Generation]index.Context{},
		small:     map[index.Generation]bool{},
		entries:   map[index.Key]map[index.Generation][]byte{},
	}
}

// Adopt puts rules in force.
func (c *Catalog) Adopt(rules wire.RuleSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	must(c.ledger.Adopt(&c.table, rules.Encode()))
}

// KeepUp sends the step of upkeep that the ledger asks for, as if all were long published. It reports whether there was one.
func (c *Catalog) KeepUp() bool {
	c.mu.Lock()
	command, _ := c.ledger.Upkeep(&c.table, c.published, !c.ShortOfRoom)
	c.mu.Unlock()
	if command != nil {
		ensure(len(Conn{c, auth.Catalog}.apply(control.Step{Command: command}).Reply) == 0, "upkeep is never refused")
	}
	return command != nil
}

// Refresh sends the steps of upkeep that a leader would send at once.
func (c *Catalog) Refresh() {
	for {
		c.mu.Lock()
		_, urgent := c.ledger.Upkeep(&c.table, c.published, false)
		c.mu.Unlock()
		if !urgent || !c.KeepUp() {
			return
		}
	}
}

// Size finishes all upkeep, and returns what the table then holds. The count of rows leaves out those that
// only lead to others, which it checks one by one.
func (c *Catalog) Size() (rows, bytes int) {
	for more := true; more; {
		more = c.KeepUp()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.table.Scan(nil, nil, func(key, value []byte) bool {
		if bytes += len(key) + len(value); !tape.IsLink(key) {
			rows++
		}
		return true
	})
	must(tape.Audit(&c.table))
	return rows, bytes
}

// BytesRead returns how much the ledger has read from its table.
func (c *Catalog) BytesRead() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.table.read
}

// RowsFound returns how many rows the ledger has found by their keys.
func (c *Catalog) RowsFound() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.table.found
}

// RangeDeletions returns how many the ledger has made.
func (c *Catalog) RangeDeletions() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.table.rangeDeletions
}

// Reindex does what a restore with --reindex does, to the table and to the nodes.
func (c *Catalog) Reindex() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger.Note(&c.table, tape.Event{Kind: tape.Reindex})
	must(ledger.ForgetIngested(&c.table))
	c.emptyNodes()
}

func (c *Catalog) emptyNodes() {
	clear(c.providers)
	clear(c.contexts)
}

// Sealer returns the cluster's.
func (c *Catalog) Sealer() seal.Sealer { return seal.New(c.Sealing.Format, c.Sealing.Secret) }

// Hold stops or resumes publication. Find shows what is committed either way.
func (c *Catalog) Hold(held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held, c.published = held, c.committed
}

// Leave takes a worker off the roster.
func (c *Catalog) Leave(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.workers, name)
}

// A Conn stands in for an control.Client with one role's credential.
type Conn struct {
	*Catalog
	Role auth.Role
}

// Client returns a ledger client with a role's credential.
func (c *Catalog) Client(role auth.Role) wire.Client {
	return wire.Client{Catalog: wire.Blocking(Conn{c, role})}
}

// Commit is control.Client's.
func (c Conn) Commit(step control.Step, done func(control.Receipt, error)) {
	if c.Intercept == nil {
		done(c.apply(step), nil)
	} else {
		done(c.Intercept(step, func() control.Receipt { return c.apply(step) }))
	}
}

// Query is control.Client's.
func (c Conn) Query(query []byte, done func(control.Answer, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply, err := c.ledger.Query(&c.table, c.published, cmp.Or(c.Acknowledged, c.published), query)
	done(control.Answer{Published: c.published, Reply: reply}, err)
}

// AwaitPublication is control.Client's, but does not wait.
func (Conn) AwaitPublication(_ index.Position, done func(struct{}, error)) { done(struct{}{}, nil) }

// Join is control.Client's.
func (c Conn) Join(j control.Joining, done func(control.Roster, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.workers[j.Name] = j
	c.joins++
	roster := control.Roster{ClusterVersion: version.Program, Sealing: c.Sealing, Published: c.published, Acknowledged: c.published, Failures: map[string][]byte{}, FailuresVersion: c.joins}
	for _, name := range slices.Sorted(maps.Keys(c.workers)) {
		roster.Workers, roster.Failures[name] = append(roster.Workers, c.workers[name].Worker), c.workers[name].Failures
	}
	done(roster, nil)
}

func ensure(ok bool, what string) {
	if !ok {
		panic("broken rule: " + what)
	}
}

func (c Conn) apply(step control.Step) control.Receipt {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.committed++
	if !c.held {
		c.published = c.committed
	}
	size, writes := len(step.Command), c.table.writes
	outcome := c.ledger.Apply(&c.table, c.Sealing, c.committed, c.Role, step)
	c.lastOutcome = outcome
	if len(outcome.Reply) > 0 {
		ensure(writes == c.table.writes && outcome.Change.Empty() && len(outcome.Generations) == 0, "a refused step changes nothing")
	}
	for i, generation := range outcome.Generations {
		run := step.Runs[i]
		size += len(run.Data)
		run.Generation = generation
		if generation != 0 {
			ensure(!slices.Contains(outcome.Generations[:i], generation), "a generation has one run in a step")
			outcome.Change.Runs = append(outcome.Change.Runs, run)
		}
	}
	ensure(size <= control.MaxStepSize, "a step is bounded")
	c.follow(outcome.Change)
	return control.Receipt{Position: c.committed, Reply: outcome.Reply}
}

func (c *Catalog) follow(change index.Change) {
	for _, p := range change.Providers {
		old := c.providers[p.Number]
		ensure(!c.removed[p.Number], "a removed provider number never returns")
		ensure(old.Hidden != p.Hidden || !slices.Equal(old.Sealed, p.Sealed), "an unchanged provider makes no change")
		c.providers[p.Number] = p
	}
	c.followContexts(&change)
	for _, run := range change.Runs {
		ensure(run.Sorted(), "a run is sorted")
		ensure(c.contexts[run.Generation].Generation != 0 && !slices.Contains(change.Removed, run.Generation), "a run's generation lives")
		_, inline := change.FindInline(run.Generation)
		ensure(inline == c.small[run.Generation], "a run comes with its record if, and only if, it is small")
		for i := range run.Len() {
			if c.entries[run.Key(i)] == nil {
				c.entries[run.Key(i)] = map[index.Generation][]byte{}
			}
			c.entries[run.Key(i)][run.Generation] = run.Value(i)
		}
	}
	for _, generation := range change.Removed {
		delete(c.contexts, generation)
	}
	for _, number := range change.RemovedProviders {
		delete(c.providers, number)
		c.removed[number] = true
		maps.DeleteFunc(c.contexts, func(_ index.Generation, context index.Context) bool { return context.Provider == number })
	}
}

func (c *Catalog) followContexts(change *index.Change) {
	written, becameSmall := map[index.Generation]index.Context{}, []index.Generation{}
	for _, context := range change.Contexts {
		written[context.Generation] = context
	}
	for g := range change.Small.All() {
		_, everywhere := written[g]
		ensure(everywhere == (g <= c.lastGeneration), "a small record goes to every node if, and only if, it may have entries")
		if !c.small[g] {
			becameSmall = append(becameSmall, g)
		}
		if !everywhere {
			c.contexts[g], c.small[g] = index.Context{Generation: g}, true
		}
	}
	for g, context := range written {
		old, live := c.contexts[g]
		ensure(live || g > c.lastGeneration, "a removed generation never returns")
		ensure(!reflect.DeepEqual(old, context) || c.small[g] != change.Small.Has(g), "an unchanged context makes no change")
		ensure(c.providers[context.Provider].Number != 0, "a context has a provider")
		c.contexts[g], c.small[g] = context, change.Small.Has(g)
	}
	for _, context := range change.Inline {
		old, live := c.contexts[context.Generation]
		ensure(live && c.small[context.Generation] && c.providers[context.Provider].Number != 0, "an inline record is of a live, small context")
		ensure(old.Sealed == nil || reflect.DeepEqual(old, context), "a small record changes only by an override")
		c.contexts[context.Generation] = context
	}
	for _, g := range becameSmall {
		i, inline := change.FindInline(g)
		ensure(c.Sealing.Format != index.IPNI || inline && len(change.Inline[i].Alias) > 0, "a small context has an entry for its alias")
	}
	c.lastGeneration = max(c.lastGeneration, change.Newest())
}

// LastChange returns what the last step has sent nodes, without its runs.
func (c *Catalog) LastChange() index.Change {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastOutcome.Change
}

// Denied returns a key for each live entry without a value, in order.
func (c *Catalog) Denied() (keys []index.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, values := range c.entries {
		for generation, value := range values {
			if _, live := c.contexts[generation]; live && len(value) == 0 {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, index.Key.Compare)
	return keys
}

// A Record is one context that has a hash, opened.
type Record struct {
	Provider seal.Provider
	Context  seal.Context
	Class    index.Class
	// Sealed is the context's record.
	Sealed []byte
}

// Find does what a reader would, on all that is committed. Records are in the order of their generations.
func (c *Catalog) Find(hash []byte) (records []Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	values := c.entries[seal.ContentHash(hash).Second().Key()]
	for _, generation := range slices.Sorted(maps.Keys(values)) {
		context, live := c.contexts[generation]
		if !live || c.providers[context.Provider].Hidden {
			continue
		}
		secret, err := seal.OpenValue(nil, c.Sealing.Format, hash, values[generation], context.Sealed)
		must(err)
		r := Record{Class: context.Class, Sealed: context.Sealed}
		var providerSecret seal.ProviderSecret
		r.Context, providerSecret, err = secret.Open(context.Sealed)
		must(err)
		r.Provider, err = providerSecret.Open(c.providers[context.Provider].Sealed)
		must(err)
		records = append(records, r)
	}
	return records
}

// String gives the context ID, metadata and addresses, which tests make readable.
func (r Record) String() string {
	return fmt.Sprintf("%s=%s@%s", r.Context.ID, r.Context.Metadata, strings.Join(r.Provider.Addrs, ","))
}
