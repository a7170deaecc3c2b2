package client

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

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
	// MoreContexts says that the advertiser has this content under more than 64
	// contexts, and that only the newest were returned. See Options.AllContexts.
	MoreContexts bool
}

// An opener opens entries. It remembers opened records, because most answers
// name the same few large contexts and opening one takes microseconds. Only identical
// sealed bytes and secret make a hit, so a remembered record is never stale.
type opener struct {
	recent [1 << 13]atomic.Pointer[opened]
}

type opened struct {
	context, provider []byte // sealed
	secret            seal.ContextSecret
	records           []Record
}

const (
	// maxRemembered bounds the cost of one remembered context, and so the opener's memory.
	maxRemembered = 8 << 10
	// openWeight is how many entries take as long to copy as one does to open.
	openWeight = 8
	// maxOpened bounds the cost of one answer. Entries share records, so a small answer can open to a vast one.
	maxOpened = 256 << 20
)

// cost estimates the bytes that an entry takes once it is open.
func cost(e *lookup.Entry, records []Record) int {
	return len(e.Context) + len(e.Provider) + 128*len(records)
}

// open returns the records of the entries that have h's key, and leaves the other candidates sealed.
func (o *opener) open(format index.Format, h seal.ContentHash, key index.Key, entries []lookup.Entry) ([]Record, error) {
	var records []Record
	var done yield.Counter
	secret, spent := seal.ContextSecret(nil), 0
	for i := range entries {
		e := &entries[i]
		if e.Key != key {
			continue
		}
		var err error
		secret, err = seal.OpenValue(secret[:0], format, h, e.Value, e.Context)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
		found, err := o.records(secret, e)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
		done.Add(openWeight)
		spent += cost(e, found)
		if spent > maxOpened {
			return nil, ErrTooLarge
		}
		for _, r := range found {
			r.MoreContexts = e.More
			records = append(records, r)
		}
	}
	return records, nil
}

// records takes an entry whose context is long enough to hold a nonce.
func (o *opener) records(secret seal.ContextSecret, e *lookup.Entry) ([]Record, error) {
	slot := &o.recent[int(binary.LittleEndian.Uint16(e.Context[len(e.Context)-2:]))%len(o.recent)]
	if known := slot.Load(); known != nil && bytes.Equal(known.context, e.Context) &&
		bytes.Equal(known.provider, e.Provider) && subtle.ConstantTimeCompare(known.secret, secret) == 1 {
		return known.records, nil
	}
	c, providerSecret, err := secret.Open(e.Context)
	if err != nil {
		return nil, err
	}
	p, err := providerSecret.Open(e.Provider)
	if err != nil {
		return nil, err
	}
	records := expand(p, c)
	if cost(e, records) <= maxRemembered {
		slot.Store(&opened{bytes.Clone(e.Context), bytes.Clone(e.Provider), slices.Clone(secret), records})
	}
	return records, nil
}

// expand returns a context's own record and then those of its extended providers, as IPNI defines them.
func expand(p seal.Provider, c seal.Context) []Record {
	own := Record{Provider: p.ID, Addrs: p.Addrs, ContextID: c.ID, Metadata: c.Metadata, Advertiser: p.ID}
	records := []Record{own}
	extended := c.Extended
	if !c.Override {
		extended = slices.Concat(extended, p.Extended)
	}
	for _, e := range extended {
		r := own
		r.Provider, r.Addrs, r.Extended = e.ID, e.Addrs, true
		if len(e.Metadata) > 0 {
			r.Metadata = e.Metadata
		}
		// A list must name the provider itself, which adds nothing unless its metadata differs.
		if r.Provider != own.Provider || !bytes.Equal(r.Metadata, own.Metadata) {
			records = append(records, r)
		}
	}
	return records
}
