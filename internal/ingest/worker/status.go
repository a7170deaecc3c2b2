package worker

import (
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/seal"
)

// An AdStatus is the answer to /sync/status/ad/{cid}. Ad and Indexed are IPNI's.
type AdStatus struct {
	Ad        string
	Indexed   bool
	State     ledger.State
	Reason    string    `json:",omitempty"`
	Since     time.Time `json:",omitzero"`
	Publisher peer.ID   `json:",omitempty"`
	Provider  peer.ID   `json:",omitempty"`
	Distance  uint64    `json:",omitempty"`
	Lag       uint64    `json:",omitempty"`
}

func describeAd(ad cid.Cid, s ledger.AdStatus) AdStatus {
	return AdStatus{ad.String(), s.State == ledger.Acknowledged, s.State, s.Reason, s.Since, s.Publisher, s.Provider, s.Distance, s.Lag}
}

// A ProviderStatus is the answer to /providers/{id}: IPNI's, and a little more.
type ProviderStatus struct {
	model.ProviderInfo
	// State is that of the chain's newest advertisements: waiting, in-progress or acknowledged.
	State    ledger.State
	Head     cid.Cid
	Forked   time.Time `json:",omitzero"`
	Contexts uint64
}

func describeProvider(p ledger.ProviderStatus) ProviderStatus {
	s := ProviderStatus{State: p.State(), Head: p.Progress.Head, Forked: p.Progress.Forked, Contexts: p.Contexts}
	s.ProviderInfo = model.ProviderInfo{
		AddrInfo:              addrInfo(p.ID, p.Addrs),
		LastAdvertisement:     p.LastAd,
		LastAdvertisementTime: timeText(p.LastAdTime),
		Lag:                   int(p.Lag),
		Publisher:             new(addrInfo(p.Publisher, p.Progress.Addrs[:min(len(p.Progress.Addrs), 1)])),
		Inactive:              p.Hidden,
		LastError:             p.Progress.Waiting,
		LastErrorTime:         timeText(p.Progress.WaitingSince),
	}
	if len(p.Extended)+len(p.Contextual) > 0 {
		all := &model.ExtendedProviders{}
		all.Providers, all.Metadatas = describeExtended(p.Extended)
		for _, c := range p.Contextual {
			set := model.ContextualExtendedProviders{Override: c.Override, ContextID: string(c.ContextID)}
			set.Providers, set.Metadatas = describeExtended(c.Providers)
			all.Contextual = append(all.Contextual, set)
		}
		s.ExtendedProviders = all
	}
	return s
}

// describeExtended returns lists of equal length: go-libipni's reader panics on any other.
func describeExtended(list []seal.Extended) (providers []peer.AddrInfo, metadata [][]byte) {
	for _, e := range list {
		providers, metadata = append(providers, addrInfo(e.ID, e.Addrs)), append(metadata, e.Metadata)
	}
	return providers, metadata
}

// A ChainStatus is the answer to /sync/status/{publisher}.
type ChainStatus struct {
	Publisher peer.ID
	// State is waiting, queued or in-progress, or else idle.
	State  ledger.State
	Reason string    `json:",omitempty"`
	Since  time.Time `json:",omitzero"`
	// Blocked is the advertisement that the chain waits at, and Committed is the last that it has gone past.
	Blocked   cid.Cid `json:",omitzero"`
	Committed cid.Cid
	Head      cid.Cid
	Lag       uint64
	Forked    time.Time `json:",omitzero"`
}

func describeChain(p ledger.Publisher) ChainStatus {
	return ChainStatus{p.ID, p.State(), p.Waiting, p.WaitingSince, p.Blocked, p.Cursor, p.Head, p.Lag, p.Forked}
}

func describeAll[T, U any](items []T, describe func(T) U) []U {
	described := make([]U, len(items))
	for i, item := range items {
		described[i] = describe(item)
	}
	return described
}

func addrInfo(id peer.ID, addrs []string) peer.AddrInfo {
	info := peer.AddrInfo{ID: id}
	for _, text := range addrs {
		if addr, err := multiaddr.NewMultiaddr(text); err == nil {
			info.Addrs = append(info.Addrs, addr)
		}
	}
	return info
}

// timeText keeps fractions of a second, so that times which differ also read as different.
func timeText(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Format("2006-01-02T15:04:05.000000Z07:00")
}
