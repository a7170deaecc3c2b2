package store

import "errors"

// ErrNotFetched means that a call needs bytes that are only on disk, and has noted them in its Fetch. It reports no damage.
var ErrNotFetched = errors.New("the answer needs a read from the disk")

// A Fetch lets one lookup use the disk without waiting for it. A call that is given one uses only what is cached
// or in the Fetch. If that is not enough it fails with ErrNotFetched. The caller then passes the Fetch to View.Fetch,
// and repeats the call on the same view once the reads are in. That may fail in the same way, as when entries lead
// to records, but it never asks for the same bytes twice. A call that ends in any other way leaves nothing to read.
//
// One View.Fetch may take the fetches of several views, and even of several stores.
//
// The zero value is ready. A Fetch must not be copied, nor used between View.Fetch and its done.
type Fetch struct {
	// Owner is the caller's.
	Owner any
	// Collector may be set by the caller, to the same for all the fetches of one View.Fetch. Each then comes either from its Collect or to done.
	Collector *Collector
	// Work is the store's.
	Work FetchWork
}

// FetchWork is a store's side of a Fetch.
type FetchWork interface {
	Lacks() (reads, bytes int)
	Release()
	Prefetch()
}

// Lacks returns what View.Fetch would read, and so add to the memory that f holds.
func (f *Fetch) Lacks() (reads, bytes int) {
	if f.Work == nil {
		return 0, 0
	}
	return f.Work.Lacks()
}

// Prefetch hints that f is about to be used.
func (f *Fetch) Prefetch() {
	if f.Work != nil {
		f.Work.Prefetch()
	}
}

// Release drops what f holds and lacks, which readies it for another lookup. Results never point into a Fetch.
func (f *Fetch) Release() {
	if f.Work != nil {
		f.Work.Release()
	}
}

// A Collector holds finished fetches for a goroutine that comes back for them anyway, which spares waking
// another. It is not safe for concurrent use. The zero value is ready.
type Collector struct {
	// Work is the store's.
	Work CollectorWork
}

// CollectorWork is a store's side of a Collector.
type CollectorWork interface {
	Collect(finished []*Fetch) []*Fetch
	Pending() bool
}

// Pending reports whether Collect has to be called again.
func (c *Collector) Pending() bool { return c.Work != nil && c.Work.Pending() }

// Collect appends the fetches whose reads are in, and does not wait.
func (c *Collector) Collect(finished []*Fetch) []*Fetch {
	if c.Work == nil {
		return finished
	}
	return c.Work.Collect(finished)
}
