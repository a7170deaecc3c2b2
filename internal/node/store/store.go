// Package store defines how a node keeps the published index. A store holds
// no versions and nothing unpublished: the node gives it a change only once
// that change is published, and keeps its own log of what is not yet durable here.
//
// A large context has one record in every store. A small one has an inline record beside each entry. When that
// changes, the store keeps the new record as an override, until merges have written it beside them all.
package store

import (
	"fmt"
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// State is what a store saves atomically with the data that it describes.
type State struct {
	Position index.Position
	// Note is the node's own bookkeeping, opaque here. It is empty in a new store.
	Note []byte
	// Copying says that imports are expected. The store then keeps every override, since their pages may be older.
	Copying bool
}

// An Update is applied atomically: first Imports, then Drop, then Changes in order.
type Update struct {
	// Imports are used up, also by an Apply that fails. The store must have had every change since
	// their pages were read, while it was Copying, or it may refuse them. Their entries may have twins.
	Imports []Import
	// Drop forgets the entries in these slots, readable or not.
	Drop index.Spans
	// Changes should be deduped: a twin never shows, but takes space until it is
	// merged away. Their Map is not the store's concern.
	// A context whose provider has no record, and a run whose generation is
	// not live, are ignored. The store copies what it keeps.
	Changes []index.Change
	State   State
}

// An Import is entries that Store.Import has put on disk, and that are not yet part of the
// store. Only that store understands it. If it is never applied, the next Open deletes it.
type Import any

// A Store is one node's entries and records. Apply and Flush are called by one
// goroutine, Maintain, Cache, Scrub and Recheck by one each, and the rest by any. A store
// starts no work by itself, and on a file system in memory it is deterministic.
//
// After a crash a store opens exactly as some Apply left it, no earlier than the
// last Flush.
type Store interface {
	// Apply makes u visible to later views. An error, such as a full disk,
	// leaves the store as it was, and the call can be repeated.
	// Only an update with Imports or Drop needs the disk, and it is then a Flush too.
	Apply(u Update) error
	// Import makes an import of the data of consecutive pages, whose entries lie
	// in span. It returns nil if they hold none.
	Import(span index.Span, pages [][]byte) (Import, error)
	// Flush makes every Apply so far durable.
	Flush() error
	// View returns the state after the last Apply. It is cheap and never waits for a disk.
	View() View
	// Maintain does one small piece of merging or reclaiming, and reports whether
	// more is due. The caller sets the pace. With idle set, the store also does
	// work that it would put off while changes keep coming.
	Maintain(idle bool) (more bool, err error)
	// Reclaim is Maintain for a disk with no room to spare. It merges only where that frees some.
	Reclaim() (more bool, err error)
	// Cache brings one more piece of what lookups need most into memory, drops what must make way, and reports whether more is due.
	Cache() (more bool, err error)
	// Scrub verifies the next piece of what is on disk, going round for ever, and returns its size,
	// which is 0 at the end of each pass.
	Scrub() (bytes int64, err error)
	// Recheck reads from the disk all of a file that a CorruptError named. It returns nil if
	// the file is sound, and in use again, or if the store no longer has it.
	Recheck(file string) error
	Stats() Stats
	// Activity is cheap, and may be called after Close.
	Activity() Activity
	// Pressure tells what a bulk load, or the twins that Dedup let through, call for. It is cheap.
	Pressure() Pressure
	// Close releases the store without flushing it. All views must have been released.
	Close() error
}

// A View is an unchanging state, safe for concurrent use. What it returns is
// valid until Release and must not be modified.
type View interface {
	State() State
	// Scan replaces buf.Matches with the entries in r whose generation is live and whose provider is
	// not hidden, by key and then generation. It sets Context only where that is Inline, or as buf.WantsContexts asks. It stops
	// early, at the end of a key, once it has reached the limit, and then reports whether r may hold more.
	Scan(r index.Range, limit Limit, buf *Buffer) (more bool, err error)
	// Describe sets what Scan tells of each match's records, given its Generation, but passes those that are Small.
	// It reports whether the store has a record of all the others. It uses only the Filter and WantsContexts of buf, which may be nil.
	Describe(matches []Match, buf *Buffer) (allLive bool)
	// StopChanged keeps f from passing the entries of hidden providers, and those with a record that was replaced past a position.
	StopChanged(f *Filter, since index.Position)
	// ReadContexts sets Context in the matches that wanted picks, whose generations must be live.
	// It returns about the size of the distinct records, and stops once that is past limit.
	// The records last until buf's next ReadContexts.
	ReadContexts(matches []Match, wanted func(*Match) bool, limit int, buf *Buffer) (size int, err error)
	// Changed lists in order the large contexts that were replaced or removed, the contexts that became large or small, and the providers that were written
	// or removed, past a position. A store remembers a bounded number of changes, and none from before it was opened.
	Changed(since index.Position) (contexts []index.Generation, providers []index.ProviderNumber, known bool)
	// Export returns about size bytes of the live entries from a cursor to the end of a slot. Those of small contexts have their present record.
	Export(from index.Cursor, last index.Slot, size int) (index.Page, error)
	// Prefetch hints that these ranges are about to be scanned. It lets the waits
	// for memory overlap, for up to some hundred ranges at a time.
	Prefetch(ranges []index.Range)
	// Fetch starts the reads that the fetches lack, and does not wait. Each fetch is passed to done once, as soon as its own
	// reads are in, with others of this call that finish with it. Done runs on the store's goroutines, perhaps on several at
	// once and before Fetch returns. It must not block or keep the slice. The caller holds the view until then.
	Fetch(fetches []*Fetch, done func([]*Fetch))
	// Dedup returns run without the entries whose twin is stored. It leaves run's memory alone.
	// It may leave in twins that are not in memory, if they are a small part of the run or too many to read.
	Dedup(run index.Run) (index.Run, error)
	// Alias returns a live context that has this alias: one whose provider is not hidden, or else the last retired, if there is such.
	// It finds a small context only if the store has the alias's slot. The fetch, which may be nil, is as in a Buffer.
	Alias(alias []byte, fetch *Fetch) (c index.Context, found bool, err error)
	// Contexts returns up to limit live, large contexts that follow a generation, in order.
	// It returns fewer only at the end.
	Contexts(after index.Generation, limit int) ([]index.Context, error)
	// ContextsOf returns, in order, the live, large contexts among some generations. Its reads of the disk overlap.
	ContextsOf(generations []index.Generation) ([]index.Context, error)
	// Small returns up to maxRanges of the small generations that follow one. It returns fewer only at the end.
	// Those of a removed provider may be among them.
	Small(after index.Generation, maxRanges int) index.GenerationSet
	// Provider returns a provider's record, from memory. Every live context has one.
	Provider(n index.ProviderNumber) (p index.Provider, found bool)
	// Providers returns every provider's record, in order.
	Providers() []index.Provider
	// ProviderChanged returns what a Match tells by that name.
	ProviderChanged(n index.ProviderNumber) index.Position
	// LastProvider returns a number that no provider with a record is past.
	LastProvider() index.ProviderNumber
	// Retain returns the view with one more Release owed.
	Retain() View
	Release()
}

// A Match is an entry joined with what is known of its records.
type Match struct {
	Key        index.Key
	Provider   index.ProviderNumber
	Generation index.Generation
	// ContextChanged and ProviderChanged are the positions at which the two
	// records were last written, or 0 if that was before the store was opened. A small context has NeverHeld.
	ContextChanged, ProviderChanged index.Position
	Class                           index.Class
	// Small is set for a small context, and Inline if its Context came with the scan. That then lasts as long as Value does.
	Small, Inline bool
	// Lent is set if Context came because of Buffer.WantsContexts. Only this tells it from one that ReadContexts has set, which may not last.
	Lent        bool
	ContextSize uint32 // of the sealed record
	Value       []byte
	Context     []byte // the context's sealed record, if it has been read
}

// NeverHeld is later than any copy of the records, so an answer never names a record that changed then.
const NeverHeld index.Position = math.MaxUint64

// A Limit bounds a scan.
type Limit struct {
	Matches int
	// Skipped bounds, roughly, the entries that are passed because they are hidden, dead or twins.
	Skipped int
	// AllOrNothing lets a scan that will not reach the end of its range give up at once, even inside a key.
	// It then reports that there is more, and what it leaves in the buffer means nothing.
	AllOrNothing bool
}

// MaxPassedPerKey bounds the entries of one key in Buffer.Passed.
const MaxPassedPerKey = 64

// A Buffer is reusable memory for scans. Matches are valid until its next Scan or the view's Release.
type Buffer struct {
	// Filter may be set by the caller, and must have been through StopChanged. A match that passes it has
	// only its Key, Generation and Value, and all else zero, which spares the scan a look at its locator.
	Filter *Filter
	// WantsContexts may be set by a caller that will read the records of all matches. Scan and Describe then set Context
	// where that costs nothing, which spares ReadContexts a second look at the locators. It lasts until the view's Release.
	WantsContexts bool
	// Fetch may be set by the caller. Scan and ReadContexts then never wait for the disk, and may fail with ErrNotFetched.
	Fetch   *Fetch
	Matches []Match
	// Passed may have entries that pass the filter, which Matches then lacks, if the scan is AllOrNothing and
	// no key has over MaxPassedPerKey. That is most of a usual answer to an asker who holds the records.
	Passed index.Rows
	// Skipped counts the entries that the scan passed, and Hidden lists the hidden providers among them.
	Skipped int
	Hidden  []index.ProviderNumber
	// Through is the last key that the scan covered.
	Through index.Key
	// Scratch and Work are the store's to use.
	Scratch []byte
	Work    any
}

// Pressure is what a store's caller must do to keep a flood from filling the disk.
type Pressure struct {
	// Flush asks for one soon: merges drop only the twins that are in files.
	Flush bool
	// Merge asks that merging keep up, since twins or a bulk load are coming in, or much has been removed or renewed. Other merges only tidy, and can wait.
	Merge bool
	// Wait asks that nothing more be deduped. Calls of Maintain or Reclaim that succeed end it.
	Wait bool
}

// Stats describes a store for operators.
type Stats struct {
	Entries int64 // an estimate, which counts removed entries until they are reclaimed
	// Contexts counts the large ones. Overrides counts the records of small ones that merges have yet to write beside their entries.
	Contexts, Overrides int64
	// RecordBytes is the part of DiskBytes that does not depend on which slots the store holds.
	DiskBytes, RecordBytes int64
}

// Activity describes a store's reads since it was opened, and its memory.
type Activity struct {
	// Background is for merges, dedup, copies, scrubs and filling the cache.
	Lookups, Background DiskReads
	// Waiting counts the reads of fetches that are under way.
	Waiting int64
	// Hits counts the reads for lookups that memory answered. It lags by a few lookups.
	Hits int64
	// Budget bounds the bytes of the files' directories, of whole files, and of blocks of the others.
	// Directories alone can exceed it.
	Budget, Directories, Files, Blocks int64
}

// DiskReads counts reads, and adds up their sizes and how long each took.
type DiskReads struct {
	Reads, Bytes int64
	Time         time.Duration
}

// CorruptError reports stored bytes that failed their checksum, or could not be read. Opening
// a store and every method can return it. The node repairs the damage from its group.
type CorruptError struct {
	// Entries holds the slots whose entries are lost; dropping them clears the fault.
	// If it is empty, records or the store's own structure are lost, and only a new store helps.
	Entries index.Spans
	File    string
	// Refusal is the disk's error, if it would not give the bytes. They may yet be sound.
	Refusal error
}

func (e *CorruptError) Error() string {
	if e.Refusal != nil {
		return fmt.Sprintf("store file %s cannot be read: %v", e.File, e.Refusal)
	}
	return fmt.Sprintf("store file %s is corrupt", e.File)
}

func (e *CorruptError) Unwrap() error { return e.Refusal }
