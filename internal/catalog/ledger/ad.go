package ledger

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// forbids returns why the policy rejects ad when it is served under the head of publisher, or "".
// An advertisement's own signature leaves out its context ID, so only the head's signature makes it whole.
func (s *state) forbids(publisher peer.ID, ad *wire.Ad, open bool) string {
	switch {
	case !s.speaksFor(publisher, ad.Provider):
		return fmt.Sprintf("publisher %s is not allowed to publish for provider %s", publisher, ad.Provider)
	case !s.signsFor(ad.Signer, ad.Provider):
		return fmt.Sprintf("signed by %s, who is not allowed to sign for provider %s", ad.Signer, ad.Provider)
	case len(ad.ExtendedSigners) != len(ad.Extension.Providers):
		return "an extended provider is not signed"
	}
	for i, extended := range ad.Extension.Providers {
		if signer := ad.ExtendedSigners[i]; !s.signsFor(signer, extended.ID) {
			return fmt.Sprintf("extended provider %s is signed by %s, who is not allowed to sign for it", extended.ID, signer)
		}
	}
	return s.bars(ad.Provider, open)
}

// signsFor reports whether a key's signature makes an advertisement the provider's.
func (s *state) signsFor(signer, provider peer.ID) bool {
	return s.speaksFor(signer, provider) && !slices.Contains(s.policy(provider).ServeOnly, signer)
}

// speaksFor reports whether the provider's advertisements count under a publisher's head.
func (s *state) speaksFor(speaker, provider peer.ID) bool {
	return speaker == provider || slices.Contains(s.policy(provider).Publishers, speaker)
}
