package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/client"
)

// A peerRecord is all of one provider's records, as Delegated Routing shows them.
type peerRecord struct {
	id        peer.ID
	addrs     []*addr
	protocols []string
	// These are the other spellings of its addresses, until addImplied.
	byName, asHTTP []*addr
	rank           rank
	// last is the record that was merged last. A provider's contexts often differ only in their IDs.
	last *client.Record
}

// peersOf merges records by provider, and applies filter-protocols and filter-addrs as IPIP-484 defines them.
// The filters must be in lower case. With implied, it adds the other spellings of each address, which may lead elsewhere.
func peersOf(records []client.Record, protocols, addrs string, implied bool) []peerRecord {
	peers := make([]peerRecord, 0, min(len(records), 8))
	places := map[peer.ID]int{}
	for i := range records {
		r := &records[i]
		place, known := places[r.Provider]
		if !known {
			place, places[r.Provider] = len(peers), len(peers)
			peers = append(peers, peerRecord{id: r.Provider})
		}
		peers[place].merge(r, protocols, addrs)
	}
	kept := peers[:0]
	for _, p := range peers {
		if !matches(protocols, p.protocols) {
			continue
		}
		if implied {
			p.addImplied()
		}
		p.byName, p.asHTTP = nil, nil
		if addrs != "" && (len(p.addrs) > 0 || !matches(addrs, nil)) {
			p.addrs = slices.DeleteFunc(p.addrs, func(a *addr) bool { return !a.passes(addrs) })
			if len(p.addrs) == 0 {
				continue
			}
		}
		slices.SortStableFunc(p.addrs, mistakenLast)
		p.last = nil // or it would keep all the records alive
		kept = append(kept, p)
	}
	clear(peers[len(kept):])
	orderPeers(kept)
	return kept
}

// merge adds r's protocols, and its addresses if they serve a protocol of the filter.
// The specification has a provider keep all its protocols' names under any filter.
func (p *peerRecord) merge(r *client.Record, filter, addrFilter string) {
	if p.last != nil && bytes.Equal(p.last.Metadata, r.Metadata) && slices.Equal(p.last.Addrs, r.Addrs) {
		return
	}
	p.last = r
	protocols := r.Protocols()
	for _, name := range protocols {
		if !slices.Contains(p.protocols, name) {
			p.protocols = append(p.protocols, name)
		}
	}
	if !matches(filter, protocols) {
		return
	}
	// A provider has one list of addresses for all its protocols. boxo uses nothing else of one that has an HTTP address.
	// So that gives way, but only to an address that the reader will get and that reaches as far.
	other := nowhere
	if !wantsHTTP(filter, protocols) {
		for _, advertised := range r.Addrs {
			if a := addrOf(advertised); !a.plainHTTP() && (addrFilter == "" || a.passes(addrFilter)) {
				other = min(other, a.reach)
			}
		}
	}
	p.addrs = slices.Grow(p.addrs, len(r.Addrs))
	for _, advertised := range r.Addrs {
		a := addrOf(advertised)
		givesWay := other != nowhere && other <= a.reach && a.plainHTTP()
		if !givesWay {
			p.addrs, p.byName, p.asHTTP = addOnce(p.addrs, a), addOnce(p.byName, a.byName), addOnce(p.asHTTP, a.asHTTP)
		}
	}
}

// addOnce appends an address that can be dialled, unless the list has it.
func addOnce(list []*addr, a *addr) []*addr {
	if a == nil || a.text == "" || slices.ContainsFunc(list, func(b *addr) bool { return a.text == b.text }) {
		return list
	}
	return append(list, a)
}

// addImplied adds the other spellings. Helia tries only the first HTTP address, so none may come before one that the provider gave.
func (p *peerRecord) addImplied() {
	for _, a := range p.byName {
		p.addrs = addOnce(p.addrs, a)
	}
	// Beside another protocol, an address that names no HTTP may be libp2p's, which Kubo would no longer dial.
	if len(p.asHTTP) > 0 && slices.Equal(p.protocols, []string{"transport-ipfs-gateway-http"}) && !slices.ContainsFunc(p.addrs, (*addr).plainHTTP) {
		p.addrs = append(p.asHTTP, p.addrs...)
	}
}

// wantsHTTP reports whether a reader has asked for every address, or one of a record's protocols may use HTTP.
func wantsHTTP(filter string, protocols []string) bool {
	return filter == "" || len(protocols) == 0 || slices.ContainsFunc(protocols, func(name string) bool {
		return name != "transport-bitswap" && name != "transport-graphsync-filecoinv1"
	})
}

// matches reports whether a filter is empty or holds one of names, or "unknown" if there are none.
func matches(filter string, names []string) bool {
	for term := range strings.SplitSeq(filter, ",") {
		if slices.Contains(names, term) || term == "unknown" && len(names) == 0 {
			return true
		}
	}
	return filter == ""
}
