package wire

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// MaxAdSize bounds an advertisement's fields in a step. The rules bound what is kept of them.
const MaxAdSize = 64 << 10

// An Ad is an advertisement whose signatures were verified. Whether those who
// signed it had permission is for the ledger to judge.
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

func (a *Ad) Code(c *coding.Coder) {
	c.CID(&a.CID)
	coding.Text(c, &a.Invalid)
	coding.Text(c, &a.Provider)
	coding.Text(c, &a.Signer)
	coding.List(c, &a.Addrs, coding.Text)
	c.Bytes(&a.ContextID)
	c.Bytes(&a.Metadata)
	c.CID(&a.Entries)
	c.Flag(&a.Remove)
	c.Flag(&a.Extends)
	a.Extension.Code(c)
	coding.List(c, &a.ExtendedSigners, coding.Text)
	c.CID(&a.Previous)
}

// Size returns the length of a's encoding.
func (a *Ad) Size() int { return coding.Size(a) }

// InheritMetadata gives a's metadata to the other peers in a provider's own list that have none, as the IPNI specification says.
// It does not if the list would then be past its limit, which would cost addresses or the advertisement.
// They then follow each context's metadata, as those in a context's list always do.
func (a *Ad) InheritMetadata() {
	e := a.Extension
	e.Providers = slices.Clone(e.Providers)
	for i, p := range e.Providers {
		if len(p.Metadata) == 0 && p.ID != a.Provider {
			e.Providers[i].Metadata = a.Metadata
		}
	}
	if len(a.ContextID) == 0 && e.Size() <= NewestRules().ProviderExtension {
		a.Extension = e
	}
}

// Fit drops surplus addresses if a is past MaxAdSize, and reports whether it is then within it. The rules keep fewer still.
func (a *Ad) Fit() bool {
	if a.Size() <= MaxAdSize {
		return true
	}
	a.Addrs = FitAddrs(a.Addrs, MaxAdSize/4)
	a.Extension, _ = a.Extension.fit(MaxAdSize / 2)
	return a.Size() <= MaxAdSize
}

// Ads is a list of advertisements.
type Ads []Ad

func (ads *Ads) Code(c *coding.Coder) { coding.List(c, (*[]Ad)(ads), coding.Record) }

// Encode returns the form in which a worker spools ads.
func (ads Ads) Encode() []byte { return coding.Encode(&ads) }

// DecodeAds decodes what Encode returned. The result aliases data.
func DecodeAds(data []byte) (ads Ads, err error) {
	err = coding.Decode(data, &ads)
	return ads, err
}
