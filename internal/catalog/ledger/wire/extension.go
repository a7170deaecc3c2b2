package wire

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/seal"
)

// An Extension is a set of extended providers.
type Extension struct {
	Providers []seal.Extended
	Override  bool
}

func (e *Extension) Code(c *coding.Coder) {
	coding.List(c, &e.Providers, (*coding.Coder).Extended)
	c.Flag(&e.Override)
}

// Empty reports whether e has no effect. Without providers, Override still hides the provider's own set.
func (e *Extension) Empty() bool { return len(e.Providers) == 0 && !e.Override }

// Size is what e counts toward RuleSet.ExtendedBytes.
func (e *Extension) Size() uint64 {
	if e.Empty() {
		return 0
	}
	return uint64(len(coding.Encode(e)))
}

// within returns e with at most share bytes of each provider's addresses, or else with one.
func (e Extension) within(share uint64) Extension {
	e.Providers = slices.Clone(e.Providers)
	for i, p := range e.Providers {
		e.Providers[i] = seal.Extended{ID: p.ID, Addrs: FitAddrs(p.Addrs, share), Metadata: p.Metadata}
	}
	return e
}

// fit returns e with as many of each provider's addresses as limit
// allows. It reports whether that is within limit, with at least one address each.
func (e Extension) fit(limit uint64) (_ Extension, fits bool) {
	if e.Size() <= limit {
		return e, true
	}
	if least := e.within(0); least.Size() > limit {
		return least, false
	}
	for share := limit; e.Size() > limit; share = share * 7 / 8 {
		e = e.within(share)
	}
	return e, true
}

// Addresses and extended providers go into every answer that names their provider, so they are
// bounded. Surplus addresses are dropped from the end of a list, which costs no one any content.

// FitAddrs returns the longest start of addrs that takes at most limit bytes, and never none of them.
func FitAddrs(addrs []string, limit uint64) []string {
	var size uint64
	for i, addr := range addrs {
		size += uint64(len(addr))
		if size > limit && i > 0 {
			return addrs[:i]
		}
	}
	return addrs
}

// DialableExtended returns a copy of extended with only its dialable addresses, and reports whether those are fewer.
// Release 92966d8 stored the others too.
func DialableExtended(extended []seal.Extended) (kept []seal.Extended, dropped bool) {
	kept = slices.Clone(extended)
	for i, e := range extended {
		kept[i].Addrs = address.Dialable(e.Addrs)
		dropped = dropped || len(kept[i].Addrs) < len(e.Addrs)
	}
	return kept, dropped
}

// FitExtension returns an advertisement's extended providers as they are kept, and reports whether they are within their limit.
func (r *RuleSet) FitExtension(ad *Ad) (_ Extension, fits bool) {
	e := ad.Extension
	e.Providers, _ = DialableExtended(e.Providers)
	return e.fit(r.extensionLimit(ad))
}

func (r *RuleSet) extensionLimit(ad *Ad) uint64 {
	if len(ad.ContextID) > 0 {
		return r.ContextExtension
	}
	return r.ProviderExtension
}

// Flaw returns why ad must be rejected whoever serves it, or "".
func (r *RuleSet) Flaw(ad *Ad) string {
	if ad.Invalid != "" || !ad.Extends {
		return ad.Invalid
	}
	if _, fits := r.FitExtension(ad); !fits {
		return fmt.Sprintf("its %d extended providers are past the limit of %d bytes, even with one address each", len(ad.Extension.Providers), r.extensionLimit(ad))
	}
	return ""
}
