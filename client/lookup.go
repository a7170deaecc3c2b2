package client

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// maxTries allows a group's three replicas, and one node outside it that can forward.
const maxTries = 4

// A call is one use of FindAsync.
//
// Privacy rests on one rule: only the opener sees hash and key. All that decides
// what is sent, when and to whom sees the query, which is the same for a whole bucket.
type call struct {
	client   *Client
	hash     seal.ContentHash
	key      index.Key
	done     func([]Record, error)
	deadline time.Time
	finished atomic.Bool
	room     [34]byte // holds the usual hash

	mu      sync.Mutex
	query   lookup.Query
	tried   [maxTries]*link
	tries   uint8
	asking  uint8 // tries that may yet answer
	resized bool
	// refusals weighs the answers that said unavailable. A replica may be cut off, and speaks
	// only for itself. Another node has tried the whole group, and counts double.
	refusals uint8
	err      error // why tries have failed
}

func newLookup(c *Client, hash []byte, done func([]Record, error)) *call {
	l := &call{client: c, done: done, deadline: time.Now().Add(c.options.Timeout)}
	l.hash = append(l.room[:0], hash...)
	l.key = l.hash.Second().Key()
	return l
}

// prefixBits returns the prefix length whose buckets come closest to the wanted size.
func (c *Client) prefixBits() uint8 {
	if c.options.Exact {
		return index.KeyBits
	}
	buckets := max(float64(c.keys.Load())/float64(c.options.Candidates), 1)
	return uint8(min(math.Ilogb(buckets*math.Sqrt2), c.options.MaxPrefixBits))
}

// cut sets the query from the index's present size. It needs mu.
func (l *call) cut() {
	bits := l.client.prefixBits()
	l.query = lookup.Query{Key: index.Bucket(l.key, int(bits)).First, Bits: bits, All: l.client.options.AllContexts}
}

func (l *call) start() {
	l.client.spare.Earn(1)
	l.mu.Lock()
	l.cut()
	sent := l.try(anyNode)
	l.mu.Unlock()
	if !sent {
		l.finish(nil, ErrOverloaded)
	}
}

// try sends the lookup to a node that it has not tried, if there is one within reach. It needs mu.
func (l *call) try(within reach) bool {
	if l.tries == maxTries {
		return false
	}
	to := l.client.routes.Load().pick(l.query.Key.Slot(), l.tried[:l.tries], within)
	if to == nil {
		return false
	}
	l.tried[l.tries] = to
	l.tries++
	l.asking++
	to.enqueue(l, l.query)
	return true
}

// hedge asks a second node while the first may still answer, and reports whether it did.
func (l *call) hedge(free bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if free {
		return l.try(soundNode)
	}
	return l.tryExtra()
}

// tryExtra tries another sound replica, at the budget's expense.
func (l *call) tryExtra() bool {
	if !l.client.spare.Available() || !l.try(soundReplica) {
		return false
	}
	l.client.spare.Spend()
	return true
}

// fail ends one try. Unless another can follow or is under way, that ends the lookup.
func (l *call) fail(from *link, err error) {
	if l.finished.Load() {
		return
	}
	c := l.client
	l.mu.Lock()
	l.asking--
	if errors.Is(err, errRefused) {
		l.refusals++
		if !slices.Contains(c.routes.Load().replicas(l.query.Key.Slot()), from) {
			l.refusals++
		}
	}
	if !errors.Is(l.err, ErrOverloaded) {
		l.err = err
	}
	switch {
	case c.life.Err() != nil:
		l.err = ErrClosed
	case errors.Is(err, ErrTooLarge):
		// The index has grown since the prefix was cut, as the refusal itself has just said.
		if !l.resized && c.prefixBits() > l.query.Bits {
			l.resized, l.tries = true, 0
			l.cut()
			l.try(anyNode)
		}
	case errors.Is(err, ErrOverloaded):
		l.tryExtra()
	case !time.Now().Before(l.deadline):
	case l.refusals > 0: // the group is within reach, so a far node can do no better
		l.try(anyReplica)
	default:
		l.try(anyNode)
	}
	last, err := l.asking == 0, l.err
	l.mu.Unlock()
	if last {
		l.finish(nil, err)
	}
}

// abandon ends a lookup that waits on a silent node, if others have found its group gone.
func (l *call) abandon() {
	l.mu.Lock()
	gone := l.refusals >= 2
	l.mu.Unlock()
	if gone {
		l.finish(nil, errRefused)
	}
}

// succeed ends the lookup with its bucket. An entry that does not open is final:
// a retry would tell a server that damages one candidate which one was wanted.
func (l *call) succeed(format index.Format, bucket []lookup.Entry) {
	if !l.finished.Load() {
		l.finish(l.client.opener.open(format, l.hash, l.key, bucket))
	}
}

func (l *call) finish(records []Record, err error) {
	if !l.finished.CompareAndSwap(false, true) {
		return
	}
	l.done(records, err)
	if c := l.client; c.pending.Add(-1) == 0 && c.life.Err() != nil {
		c.signalDrained()
	}
}
