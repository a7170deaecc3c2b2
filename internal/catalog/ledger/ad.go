package ledger

import (
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/seal"
)

// MaxAdSize bounds an advertisement's fields in a step. The rules bound what is kept of them.
const MaxAdSize = 64 << 10

// An Ad is an advertisement whose signatures were verified. Whether those who
// signed it had the right to is for the ledger to judge.
type Ad struct {
	CID cid.Cid
	// Invalid says why the advertisement must be rejected, or is empty.
	Invalid   string
	Provider  peer.ID
	Signer    peer.ID
	Addrs     []string
	ContextID []byte
	Metadata  []byte
	// Entries is undefined if there are none.
	Entries cid.Cid
	Remove  bool
	// Extends makes Extension replace that of the context or, with no ContextID, that of the provider.
	Extends   bool
	Extension Extension
	// ExtendedSigners[i] signed for Extension.Providers[i].
	ExtendedSigners []peer.ID
	// Previous is undefined at the start of a chain.
	Previous cid.Cid
}

// An Extension is a set of extended providers.
type Extension struct {
	Providers []seal.Extended
	Override  bool
}

func (e *Extension) code(c *coder) {
	list(c, &e.Providers, (*coder).extended)
	c.flag(&e.Override)
}

// empty reports whether e has no effect. Without providers, Override still hides the provider's own set.
func (e *Extension) empty() bool { return len(e.Providers) == 0 && !e.Override }

// size is what e counts toward RuleSet.ExtendedBytes.
func (e *Extension) size() uint64 {
	if e.empty() {
		return 0
	}
	return uint64(len(encode(e)))
}

func (a *Ad) code(c *coder) {
	c.cid(&a.CID)
	text(c, &a.Invalid)
	text(c, &a.Provider)
	text(c, &a.Signer)
	list(c, &a.Addrs, text)
	c.bytes(&a.ContextID)
	c.bytes(&a.Metadata)
	c.cid(&a.Entries)
	c.flag(&a.Remove)
	c.flag(&a.Extends)
	a.Extension.code(c)
	list(c, &a.ExtendedSigners, text)
	c.cid(&a.Previous)
}

// Size returns the length of a's encoding.
func (a *Ad) Size() int { return encodedSize(a) }

// Ads is a list of advertisements.
type Ads []Ad

func (ads *Ads) code(c *coder) { list(c, (*[]Ad)(ads), record) }

// Encode returns the form in which a worker spools ads.
func (ads Ads) Encode() []byte { return encode(&ads) }

// DecodeAds decodes what Encode returned. The result aliases data.
func DecodeAds(data []byte) (ads Ads, err error) {
	err = decode(data, &ads)
	return ads, err
}

// judge returns why ad can have no effect when it is served under the head of
// publisher, or "". An advertisement's own signature leaves out its context ID,
// so only the head's signature makes it whole.
func (s *state) judge(publisher peer.ID, ad *Ad, open bool) string {
	switch flaw := s.flaw(ad); {
	case flaw != "":
		return flaw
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
	switch reason := s.bars(ad.Provider, open); {
	case reason != "":
		return reason
	case s.overtaken(ad) || s.skippedAndLeft(publisher, ad):
		return Overtaken
	}
	return ""
}

// signsFor reports whether a key's signature makes an advertisement the provider's.
func (s *state) signsFor(signer, provider peer.ID) bool {
	return s.speaksFor(signer, provider) && !slices.Contains(s.policy(provider).ServeOnly, signer)
}

// speaksFor reports whether the provider's advertisements count under a publisher's head.
func (s *state) speaksFor(speaker, provider peer.ID) bool {
	return speaker == provider || slices.Contains(s.policy(provider).Publishers, speaker)
}
