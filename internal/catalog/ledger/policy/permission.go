package policy

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// SpeaksFor reports whether the provider's advertisements count under a publisher's head.
func SpeaksFor(s *rows.State, speaker, provider peer.ID) bool {
	return speaker == provider || slices.Contains(s.Policy(provider).Publishers, speaker)
}

// SignsFor reports whether a key's signature makes an advertisement the provider's.
func SignsFor(s *rows.State, signer, provider peer.ID) bool {
	return SpeaksFor(s, signer, provider) && !slices.Contains(s.Policy(provider).ServeOnly, signer)
}

// Forbids returns why the policy rejects ad when it is served under the head of publisher, or "".
// An advertisement's own signature leaves out its context ID, so only the head's signature makes it whole.
func Forbids(s *rows.State, publisher peer.ID, ad *wire.Ad, open bool) string {
	switch {
	case !SpeaksFor(s, publisher, ad.Provider):
		return fmt.Sprintf("publisher %s is not allowed to publish for provider %s", publisher, ad.Provider)
	case !SignsFor(s, ad.Signer, ad.Provider):
		return fmt.Sprintf("signed by %s, who is not allowed to sign for provider %s", ad.Signer, ad.Provider)
	case len(ad.ExtendedSigners) != len(ad.Extension.Providers):
		return "an extended provider is not signed"
	}
	for i, extended := range ad.Extension.Providers {
		if signer := ad.ExtendedSigners[i]; !SignsFor(s, signer, extended.ID) {
			return fmt.Sprintf("extended provider %s is signed by %s, who is not allowed to sign for it", extended.ID, signer)
		}
	}
	return Bars(s, ad.Provider, open)
}

// SpokenFor returns the providers that publisher may publish for, itself included.
func SpokenFor(s *rows.State, publisher peer.ID) []peer.ID {
	last := rows.Local[spokenFor](s)
	if len(last.providers) == 0 || last.providers[0] != publisher {
		last.providers = []peer.ID{publisher}
		s.Scan(rows.Key(rows.PermissionSpace, string(publisher)), "", func(id string, _ []byte) bool {
			last.providers = append(last.providers, peer.ID(id))
			return true
		})
	}
	return slices.Clone(last.providers)
}

// spokenFor is the last result of SpokenFor. One step or query asks up to six times, and each scan seeks in every level of the table.
type spokenFor struct{ providers []peer.ID }

// Speakers returns the publishers that may publish for provider, itself included.
func Speakers(s *rows.State, provider peer.ID) []peer.ID {
	return append([]peer.ID{provider}, s.Policy(provider).Publishers...)
}

// EverSpeakers returns the publishers that may publish for provider, or once could.
func EverSpeakers(s *rows.State, provider peer.ID) []peer.ID {
	return append(Speakers(s, provider), s.Policy(provider).Revoked...)
}

// SharingWith returns the publishers that have a provider in common with publisher, itself included. Some may repeat.
func SharingWith(s *rows.State, publisher peer.ID) (publishers []peer.ID) {
	for _, provider := range SpokenFor(s, publisher) {
		publishers = append(publishers, EverSpeakers(s, provider)...)
	}
	return publishers
}
