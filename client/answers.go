package client

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// largeAnswer is the size, in entries of the whole bucket, from which an answer is opened apart from the rest of its frame.
const largeAnswer = 512

// maxUnopened bounds the bytes of the large answers that wait to be opened. Past it, more fail with ErrClientBusy.
const maxUnopened = 128 << 20

// takeUnopened takes some of maxUnopened, unless that is used up. So an answer of any size can be had.
func (c *Client) takeUnopened(bytes int64) bool {
	for {
		held := c.unopened.Load()
		if held > maxUnopened {
			return false
		}
		if c.unopened.CompareAndSwap(held, held+bytes) {
			return true
		}
	}
}

// A delivery is the answers of one frame, between their arrival and their opening.
type delivery struct {
	answers []answer
	// calls has each answer's lookups in turn, and whole its entries of protocol 1.
	calls   []*call
	whole   []lookup.Entry
	entries []lookup.Entry
}

type answer struct {
	candidates
	tooLarge bool
	calls    int
}

var deliveries = sync.Pool{New: func() any { return new(delivery) }}

// add settles a query whose status is OK or TooLarge.
func (d *delivery) add(r *request, id int, status lookup.Status, found candidates) error {
	if _, unknown := index.ParseFormat(string(found.format)); unknown != nil && status == lookup.OK {
		return unknown
	}
	before := len(d.calls)
	for l := range r.Answered(id) {
		d.calls = append(d.calls, l.(*call))
	}
	d.whole = append(d.whole, found.entries...)
	found.entries = d.whole[len(d.whole)-len(found.entries):]
	d.answers = append(d.answers, answer{found, status == lookup.TooLarge, len(d.calls) - before})
	return nil
}

// open ends the lookups, and gives d back. The next request leaves first: opening takes longer for content
// that is found, and nothing that the client sends may depend on that. It reports whether the frame is still in use.
func (d *delivery) open(c *Client) (lent bool) {
	c.router.Flush()
	calls := d.calls
	for i := range d.answers {
		a := &d.answers[i]
		own := calls[:a.calls]
		calls = calls[a.calls:]
		if a.large() && !c.takeUnopened(a.size()) {
			for _, l := range own {
				l.finish(nil, errUnopened)
			}
			continue
		}
		if a.large() {
			found := a.candidates
			lent, found.entries, found.bucket = lent || len(found.entries) > 0, slices.Clone(found.entries), bytes.Clone(found.bucket)
			go c.openLarge(slices.Clone(own), found)
			continue
		}
		for _, l := range own {
			switch {
			case a.tooLarge:
				l.tooLarge()
			case a.outOfStep:
				l.askAgain()
			default:
				l.open(&a.candidates, &d.entries)
			}
		}
	}
	clear(d.answers)
	clear(d.calls)
	clear(d.whole)
	d.answers, d.calls, d.whole = d.answers[:0], d.calls[:0], d.whole[:0]
	deliveries.Put(d)
	return lent
}

// openLarge opens a large answer, while few others are opened. Which answers
// those are depends on the whole bucket, so the timing of the rest gives nothing away.
func (c *Client) openLarge(callers []*call, found candidates) {
	defer c.unopened.Add(-found.size())
	var entries []lookup.Entry
	if len(callers) > 1 {
		found.opened = map[string][]Record{}
	}
	for _, l := range callers {
		if err := c.awaitOpener(l.deadline()); err != nil {
			l.finish(nil, err)
			continue
		}
		l.open(&found, &entries)
		<-c.largeOpeners
	}
}

// awaitOpener takes a place in largeOpeners, unless the deadline passes or the client is closed first.
func (c *Client) awaitOpener(deadline time.Time) error {
	left := time.Until(deadline)
	if left <= 0 {
		return errUnopened
	}
	select {
	case c.largeOpeners <- struct{}{}:
		return nil
	case <-time.After(left):
		return errUnopened
	case <-c.life.Done():
		return ErrClosed
	}
}

// candidates is a bucket as either protocol has it.
type candidates struct {
	format index.Format
	// Protocol 1 has entries. The others have a bucket, which was made for held. That is nil if nothing is.
	entries []lookup.Entry
	bucket  lookup.Bucket
	held    *records.Version
	// outOfStep is set in place of a bucket that the client's records could not have completed.
	outOfStep bool
	// opened, unless it is nil, keeps the records of the last hash for others who want the same.
	opened map[string][]Record
}

func (c *candidates) large() bool {
	return len(c.entries) >= largeAnswer || len(c.bucket) >= largeAnswer*lookup.NamedEntrySize
}

// size is about the memory that the bucket keeps in use.
func (c *candidates) size() int64 {
	size := len(c.bucket)
	for i := range c.entries {
		size += recordSize + len(c.entries[i].Value) + len(c.entries[i].Context)
	}
	return int64(size)
}

// of returns entries with whole records, among which are all those of key. It may use room for them.
func (c *candidates) of(key index.Key, room *[]lookup.Entry) (_ []lookup.Entry, err error) {
	if len(c.bucket) == 0 {
		return c.entries, nil
	}
	*room, err = c.bucket.AppendEntriesOf((*room)[:0], key)
	if err == nil {
		err = c.held.Resolve(*room)
	}
	return *room, err
}
