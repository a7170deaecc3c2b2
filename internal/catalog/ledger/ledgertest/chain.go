package ledgertest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// A Chain sends a provider's advertisements one to a step.
type Chain struct {
	*Catalog
	Steps uint64
	// SpeaksFor is the provider of its advertisements, unless that is its publisher.
	SpeaksFor peer.ID
}

// Apply sends an advertisement with some hashes.
func (c *Chain) Apply(ad wire.Ad, hashes ...[]byte) error {
	for _, e := range ad.Extension.Providers {
		ad.Extends, ad.ExtendedSigners = true, append(ad.ExtendedSigners, e.ID)
	}
	if len(hashes) == 0 {
		return c.Commit(wire.Op{Ad: ad})
	}
	sealer, _ := c.Sealer().Entries(Provider, ad.ContextID)
	var entries []string
	for _, hash := range hashes {
		entries = append(entries, string(sealer.Append(nil, hash)))
	}
	slices.Sort(entries)
	ad.Entries = Name(fmt.Sprint("entries ", c.Steps))
	return c.Commit(wire.Op{Ad: ad, Run: 1}, index.Run{ValueSize: sealer.ValueSize(), Data: []byte(strings.Join(entries, ""))})
}

// Commit sends an op as the chain's next advertisement.
func (c *Chain) Commit(op wire.Op, runs ...index.Run) error {
	op.Ad.CID, op.Ad.Previous, op.Ad.Provider, op.Ad.Signer = Name(c.Steps+1), Name(c.Steps), cmp.Or(c.SpeaksFor, Provider), Provider
	worker := c.Client(auth.Ingest)
	publisher, err := worker.Publisher(context.Background(), Provider, true)
	if err != nil {
		return err
	}
	step := Advance(c.Steps, op)
	step.From, step.Sealing, step.Visible = publisher.Token, wire.Fingerprint(c.Sealer()), index.Position(c.Steps)
	_, err = worker.Send(time.Unix(1.8e9, 0), step, runs...)(context.Background())
	if err == nil {
		c.Steps++
	}
	return err
}
