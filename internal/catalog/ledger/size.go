package ledger

import (
	"fmt"
	"slices"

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

// fitExtension returns ad's extension, with as many of each provider's addresses as the
// limit allows. It reports whether that is within the limit, with at least one address each.
func (r *RuleSet) fitExtension(ad *Ad) (_ Extension, fits bool) {
	limit := r.extensionLimit(ad)
	fitted := ad.Extension
	for share := limit; fitted.size() > limit; share = share * 7 / 8 {
		if share == 0 {
			return fitted, false
		}
		fitted.Providers = slices.Clone(fitted.Providers)
		for i, e := range fitted.Providers {
			fitted.Providers[i] = seal.Extended{ID: e.ID, Addrs: fitAddrs(e.Addrs, share), Metadata: e.Metadata}
		}
	}
	return fitted, true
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
