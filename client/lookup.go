package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// A call is one use of FindAsync.
//
// Privacy rests on one rule: only the opener sees hash and key. The router, which decides
// what is sent, when and to whom, sees the query, which is the same for a whole bucket.
type call struct {
	client *Client
	hash   seal.ContentHash
	key    index.Key
	done   func([]Record, error)
	begun  time.Time
	all    bool
	room   [34]byte // holds the usual hash
	// mayBeDigest is set if only a provider can show that hash is a multihash.
	mayBeDigest bool
	// probe is set if the call stands for every hash.
	probe bool

	first               routedCall
	asked               lookup.Query
	resized, askedAgain bool
}

func newLookup(c *Client, hash []byte, all bool, done func([]Record, error)) *call {
	l := &call{client: c, done: done, all: all, begun: time.Now()}
	l.hash = append(l.room[:0], hash...)
	l.key = l.hash.Second().Key()
	return l
}

func (l *call) deadline() time.Time { return l.client.deadline(l.begun) }

// prefixBits returns the prefix length for the index's size, as the pin or else the index gives it.
func (c *Client) prefixBits() uint8 {
	if c.pin != nil {
		return c.prefixBitsFor(pinnedKeys(*c.pin))
	}
	return c.prefixBitsFor(float64(c.keys.Load()))
}

// pinnedKeys returns the size of index that a pin's prefix length is for.
func pinnedKeys(pin ohttp.Pin) float64 { return math.Ldexp(ohttp.PinCandidates, int(pin.PrefixBits)) }

// prefixBitsFor returns the prefix length whose buckets come closest to the wanted size.
func (c *Client) prefixBitsFor(keys float64) uint8 {
	if c.options.Exact {
		return index.KeyBits
	}
	return uint8(min(lookup.PrefixBits(keys, c.options.Candidates), c.options.MaxPrefixBits))
}

func (l *call) query(bits uint8) lookup.Query {
	return lookup.Query{Key: index.Bucket(l.key, int(bits)).First, Bits: bits, All: l.all}
}

func (l *call) start(now time.Time) { l.send(&l.first, l.query(l.client.prefixBits()), now) }

func (l *call) send(routed *routedCall, q lookup.Query, now time.Time) {
	c := l.client
	routed.Query, l.asked = q, q
	routed.Slot, routed.Deadline, routed.Caller = routed.Query.Key.Slot(), l.deadline(), l
	if c.router.Start(routed, now); c.gathering.Load() == 0 {
		c.router.Flush()
	}
}

// open ends the lookup with its bucket. An entry that does not open is final:
// a retry would tell a server that damages one candidate which one was wanted.
func (l *call) open(found *candidates, room *[]lookup.Entry) {
	l.finish(l.records(found, room))
}

func (l *call) records(found *candidates, room *[]lookup.Entry) ([]Record, error) {
	if records, shared := found.opened[string(l.hash)]; shared {
		return slices.Clone(records), nil
	}
	entries, err := found.of(l.key, room)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
	}
	records, err := l.client.opener.open(found.format, l.hash, l.key, entries, l.deadline())
	if err == nil && found.opened != nil {
		clear(found.opened) // one at a time, since each may be vast
		found.opened[string(l.hash)] = slices.Clone(records)
	}
	return records, err
}

// tooLarge asks again if the index has grown since the prefix was cut, as the refusal itself has just said.
func (l *call) tooLarge() {
	if bits := l.client.prefixBits(); !l.resized && bits > l.asked.Bits {
		l.resized = true
		l.send(new(routedCall), l.query(bits), time.Now())
	} else if l.client.pin != nil {
		l.finish(nil, errTooLargeForPin)
	} else {
		l.finish(nil, ErrTooLarge)
	}
}

// Fail implements route.Caller.
func (l *call) Fail(err error) {
	if c := l.client; c.life.Err() != nil {
		err = ErrClosed
	} else if c.relays == nil && errors.Is(err, ErrUnavailable) {
		c.askGivenURLs() // the layout may name only servers that have gone
	}
	l.finish(nil, err)
}

func (l *call) finish(records []Record, err error) {
	if mixed := l.client.stopped(); mixed != nil && !errors.Is(err, ErrClosed) {
		records, err = nil, mixed
	}
	if l.mayBeDigest && err == nil && len(records) == 0 {
		err = seal.ErrBareDigest
	}
	l.done(records, redact.Error(err))
	if c := l.client; c.pending.Add(-1) == 0 && c.life.Err() != nil {
		c.signalDrained()
	}
}
