package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// A Record is one way to get a piece of content. Its slices are shared between
// lookups and must not be changed. They hold whatever the provider advertised.
type Record struct {
	Provider peer.ID
	// Addrs are the provider's multiaddrs, as text.
	Addrs     []string
	ContextID []byte
	// Metadata names the transfer protocols, in IPNI's encoding.
	Metadata []byte
	// Advertiser signed the advertisement. It is Provider, unless that is one of its extended providers.
	Advertiser peer.ID
	// Extended marks a record that comes from a list of extended providers.
	Extended bool
	// MoreContexts says that older contexts of the advertiser were left out, which
	// add no protocol and no provider. See Options.AllContexts.
	MoreContexts bool
}

// An opener opens entries. It remembers opened records, because opening one takes microseconds,
// and most answers name the same few providers and popular contexts.
type opener struct {
	contexts  seal.Memo[openedContext]
	providers seal.Memo[seal.Provider]
}

type openedContext struct {
	seal.Context
	providerSecret seal.ProviderSecret
}

const (
	// recordSize is about what a Record takes besides what it shares with others.
	recordSize = 128
	// openStride entries take about half a millisecond to open, and are more than any usual answer has.
	openStride = 256
	// maxYielding bounds how long an opening makes way for other goroutines. In a busy program each turn takes as long as all of theirs.
	maxYielding = 100 * time.Millisecond
	// maxOpened bounds the cost of one answer. Entries share records, so a small answer can open to a vast one.
	maxOpened = 256 << 20
)

// open returns the records of the entries that have h's key, and leaves the other candidates sealed. A zero deadline is none.
func (o *opener) open(format index.Format, h seal.ContentHash, key index.Key, entries []lookup.Entry, deadline time.Time) ([]Record, error) {
	var records []Record
	var opened int
	var yielded time.Duration
	secret, spent := seal.ContextSecret(nil), 0
	for i := range entries {
		e := &entries[i]
		if e.Key != key {
			continue
		}
		if e.IsDenied() {
			return nil, ErrDenied
		}
		if e.IsWithheld() {
			return nil, errWithheld
		}
		if records == nil {
			records = make([]Record, 0, sameKey(entries[i:]))
		}
		var err error
		secret, err = seal.OpenValue(secret[:0], format, h, e.Value, e.Context)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
		before := len(records)
		records, err = o.appendRecords(records, secret, e)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
		if opened++; opened%openStride == 0 {
			now := time.Now()
			if !deadline.IsZero() && now.After(deadline) {
				return nil, errUnopened
			}
			if yielded < maxYielding {
				yield.ToNetwork()
				yielded += time.Since(now)
			}
		}
		spent += len(e.Context) + len(e.Provider) + recordSize*(len(records)-before)
		if spent > maxOpened {
			return nil, ErrTooLarge
		}
	}
	return records, nil
}

// sameKey returns how many entries in a row have the first one's key.
func sameKey(entries []lookup.Entry) (n int) {
	for n < len(entries) && entries[n].Key == entries[0].Key {
		n++
	}
	return n
}

// appendRecords appends an entry's own record and then those of its extended providers, as IPNI defines them.
func (o *opener) appendRecords(records []Record, secret seal.ContextSecret, entry *lookup.Entry) ([]Record, error) {
	c, err := o.contexts.Open(entry.Context, secret, func() (openedContext, error) {
		c, providerSecret, err := secret.Open(entry.Context)
		return openedContext{c, providerSecret}, err
	})
	if err != nil {
		return nil, err
	}
	p, err := o.providers.Open(entry.Provider, c.providerSecret, func() (seal.Provider, error) { return c.providerSecret.Open(entry.Provider) })
	if err != nil {
		return nil, err
	}
	own := Record{Provider: p.ID, Addrs: p.Addrs, ContextID: c.ID, Metadata: c.Metadata, Advertiser: p.ID, MoreContexts: entry.More}
	records = append(records, own)
	extended := c.Extended
	if !c.Override {
		extended = slices.Concat(extended, p.Extended)
	}
	for _, e := range extended {
		if e.Skipped(p.ID) {
			continue
		}
		r := own
		r.Provider, r.Addrs, r.Extended = e.ID, e.AddrsUnder(p.ID, p.Addrs), true
		if len(e.Metadata) > 0 {
			r.Metadata = e.Metadata
		}
		// A list must name the provider itself, which adds nothing unless it has other metadata or a further address.
		if r.Provider != own.Provider || !bytes.Equal(r.Metadata, own.Metadata) ||
			slices.ContainsFunc(r.Addrs, func(addr string) bool { return !slices.Contains(own.Addrs, addr) }) {
			records = append(records, r)
		}
	}
	return records, nil
}
