package worker

import (
	"cmp"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/seal"
)

// ownForm gives Hushdex's own statuses, with all of IPNI's fields that do not conflict with them.
type ownForm struct{ worker *Worker }

func (ownForm) chain(p wire.Publisher) any      { return describeChain(p) }
func (ownForm) chains(all []wire.Publisher) any { return describeLazily(all, describeChain) }

// An AdStatus is the answer to /sync/status/ad/{cid}.
type AdStatus struct {
	ipniAd
	State     wire.State
	Reason    string    `json:",omitempty"`
	Since     time.Time `json:",omitzero"`
	Publisher peer.ID   `json:",omitempty"`
	Provider  peer.ID   `json:",omitempty"`
	Distance  uint64    `json:",omitempty"`
	Lag       uint64    `json:",omitempty"`
	Owed      bool      `json:",omitempty"`
}

func (f ownForm) ad(ad cid.Cid, s wire.AdStatus) any {
	status := AdStatus{
		State: s.State, Reason: s.Reason, Since: s.Since,
		Publisher: s.Publisher, Provider: s.Provider, Distance: s.Distance, Lag: s.Lag, Owed: s.Owed,
	}
	status.ipniAd, _ = describeForIPNI(ad, s)
	switch s.State {
	case wire.Queued, wire.InProgress:
		status.Reason = f.worker.roster.Load().Stalled
	case wire.Unknown:
		status.Reason = cmp.Or(s.Reason, "no announce or chain has named this advertisement; for a CID of content, use `hushdex find`")
	}
	return status
}

// A ProviderStatus is the answer to /providers/{id}: IPNI's, and a little more.
type ProviderStatus struct {
	model.ProviderInfo
	// State is that of the chain's newest advertisements: waiting, in-progress, unfollowed, rejected or acknowledged.
	State    wire.State
	Head     cid.Cid
	Forked   time.Time `json:",omitzero"`
	Contexts uint64
	// PassedOver is 0 only if LastAdvertisement has passed none that was rejected or skipped.
	PassedOver uint64 `json:",omitempty"`
}

func describeProvider(p wire.ProviderStatus) ProviderStatus {
	s := ProviderStatus{State: p.State(), Head: p.Progress.Head, Forked: p.Progress.Forked, Contexts: p.Contexts, PassedOver: p.PassedOver}
	s.ProviderInfo = model.ProviderInfo{
		AddrInfo:              addrInfo(p.ID, p.Addrs),
		LastAdvertisement:     p.LastAd,
		LastAdvertisementTime: timeText(p.LastAdTime),
		Lag:                   int(p.Lag),
		Publisher:             new(addrInfo(p.Publisher, p.Progress.Addrs[:min(len(p.Progress.Addrs), 1)])),
		Inactive:              p.Hidden,
		LastError:             p.Problem.Reason,
		LastErrorTime:         timeText(p.Problem.Since),
	}
	if len(p.Extended)+len(p.Contextual) > 0 {
		all := &model.ExtendedProviders{}
		all.Providers, all.Metadatas = describeExtended(p.Extended, p.ID, p.Addrs)
		for _, c := range p.Contextual {
			set := model.ContextualExtendedProviders{Override: c.Override, ContextID: string(c.ContextID)}
			set.Providers, set.Metadatas = describeExtended(c.Providers, p.ID, p.Addrs)
			all.Contextual = append(all.Contextual, set)
		}
		s.ExtendedProviders = all
	}
	return s
}

// describeExtended returns lists of equal length: go-libipni's reader panics on any other.
func describeExtended(list []seal.Extended, provider peer.ID, addrs []string) (providers []peer.AddrInfo, metadata [][]byte) {
	for _, e := range list {
		if e.Skipped(provider) {
			continue
		}
		providers, metadata = append(providers, addrInfo(e.ID, e.AddrsUnder(provider, addrs))), append(metadata, e.Metadata)
	}
	return providers, metadata
}

// A ChainStatus is the answer to /sync/status/{publisher}.
type ChainStatus struct {
	Publisher peer.ID
	// State is waiting, queued or in-progress, or else unfollowed, rejected or idle.
	State  wire.State
	Reason string    `json:",omitempty"`
	Since  time.Time `json:",omitzero"`
	// Blocked is the advertisement that the chain waits at, and Committed is the last that it has gone past.
	Blocked   cid.Cid `json:",omitzero"`
	Committed cid.Cid
	Head      cid.Cid
	Lag       uint64
	Forked    time.Time `json:",omitzero"`
	// Gap tells of advertisements that were lost with one that was skipped unread.
	Gap string `json:",omitempty"`
	// Rejected counts the chain's rejected advertisements.
	Rejected           uint64  `json:",omitempty"`
	LastRejected       cid.Cid `json:",omitzero"`
	LastRejectedReason string  `json:",omitempty"`
	ipniChain
}

func describeChain(p wire.Publisher) ChainStatus {
	problem, blocked, lag := p.Problem(), p.Blocked, p.Outstanding()
	for _, l := range p.Lists {
		blocked, lag = cmp.Or(blocked, l.Blocked), lag+l.Lag
	}
	return ChainStatus{
		Publisher: p.ID, State: p.State(), Reason: problem.Reason, Since: problem.Since,
		Blocked: blocked, Committed: p.Cursor, Head: p.Head, Lag: lag, Forked: p.Forked, Gap: p.Unread(),
		Rejected: p.Rejections.Count, LastRejected: p.Rejections.Last, LastRejectedReason: p.Rejections.Reason,
		ipniChain: describeChainForIPNI(p),
	}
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
