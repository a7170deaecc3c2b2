package rules6

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/seal"
)

// Addresses and extended providers go into every answer that names their provider, so they are
// bounded. Surplus addresses are dropped from the end of a list, which costs no one any content.

// fitAddrs returns the longest start of addrs that takes at most limit bytes, and never none of them.
func fitAddrs(addrs []string, limit uint64) []string {
	var size uint64
	for i, addr := range addrs {
		size += uint64(len(addr))
		if size > limit && i > 0 {
			return addrs[:i]
		}
	}
	return addrs
}

// within returns e with at most share bytes of each provider's addresses, or else with one.
func (e Extension) within(share uint64) Extension {
	e.Providers = slices.Clone(e.Providers)
	for i, p := range e.Providers {
		e.Providers[i] = seal.Extended{ID: p.ID, Addrs: fitAddrs(p.Addrs, share), Metadata: p.Metadata}
	}
	return e
}

// fit returns e with as many of each provider's addresses as limit
// allows. It reports whether that is within limit, with at least one address each.
func (e Extension) fit(limit uint64) (_ Extension, fits bool) {
	if e.size() <= limit {
		return e, true
	}
	if least := e.within(0); least.size() > limit {
		return least, false
	}
	for share := limit; e.size() > limit; share = share * 7 / 8 {
		e = e.within(share)
	}
	return e, true
}

func (r *RuleSet) fitExtension(ad *Ad) (_ Extension, fits bool) {
	e := ad.Extension
	e.Providers, _ = dialableExtended(e.Providers)
	return e.fit(r.extensionLimit(ad))
}

// dialableExtended returns a copy of extended with only its dialable addresses, and reports whether those are fewer.
// Release 92966d8 stored the others too.
func dialableExtended(extended []seal.Extended) (kept []seal.Extended, dropped bool) {
	kept = slices.Clone(extended)
	for i, e := range extended {
		kept[i].Addrs = address.Dialable(e.Addrs)
		dropped = dropped || len(kept[i].Addrs) < len(e.Addrs)
	}
	return kept, dropped
}

// Fit drops surplus addresses if a is past MaxAdSize, and reports whether it is then within it. The rules keep fewer still.
func (a *Ad) Fit() bool {
	if a.Size() <= MaxAdSize {
		return true
	}
	a.Addrs = fitAddrs(a.Addrs, MaxAdSize/4)
	a.Extension, _ = a.Extension.fit(MaxAdSize / 2)
	return a.Size() <= MaxAdSize
}

func (r *RuleSet) extensionLimit(ad *Ad) uint64 {
	if len(ad.ContextID) > 0 {
		return r.ContextExtension
	}
	return r.ProviderExtension
}

// flaw returns why ad must be rejected whoever serves it, or "".
func (s *state) flaw(ad *Ad) string {
	if ad.Invalid != "" || !ad.Extends {
		return ad.Invalid
	}
	if _, fits := s.rules().fitExtension(ad); !fits {
		return fmt.Sprintf("its %d extended providers are past the limit of %d bytes, even with one address each",
			len(ad.Extension.Providers), s.rules().extensionLimit(ad))
	}
	return ""
}
