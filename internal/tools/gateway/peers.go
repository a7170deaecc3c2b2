package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/address"
)

// A peerRecord is all of one provider's records, as Delegated Routing shows them.
type peerRecord struct {
	id               peer.ID
	addrs, protocols []string
	// metadata is the last that went into protocols. A provider's contexts often share it.
	metadata []byte
}

func mergePeers(records []client.Record) []peerRecord {
	var peers []peerRecord
	places := map[peer.ID]int{}
	for _, r := range records {
		i, known := places[r.Provider]
		if !known {
			places[r.Provider] = len(peers)
			peers = append(peers, peerRecord{r.Provider, r.Addrs, r.Protocols(), r.Metadata})
			continue
		}
		p := &peers[i]
		if !slices.Equal(p.addrs, r.Addrs) {
			p.addrs = union(p.addrs, r.Addrs)
		}
		if !bytes.Equal(p.metadata, r.Metadata) {
			p.protocols, p.metadata = union(p.protocols, r.Protocols()), r.Metadata
		}
	}
	return peers
}

// union changes neither list: a record's addresses are shared between lookups.
func union(a, b []string) []string {
	a = slices.Clip(a)
	for _, s := range b {
		if !slices.Contains(a, s) {
			a = append(a, s)
		}
	}
	return a
}

// filter applies filter-protocols and filter-addrs, as IPIP-484 defines them.
func filter(peers []peerRecord, protocols, addrs string) []peerRecord {
	protocols, addrs = strings.ToLower(protocols), strings.ToLower(addrs)
	kept := peers[:0]
	for _, p := range peers {
		if protocols != "" && !matches(protocols, p.protocols) {
			continue
		}
		p.addrs = respell(p.addrs)
		if addrs != "" && (len(p.addrs) > 0 || !matches(addrs, nil)) {
			p.addrs = slices.DeleteFunc(slices.Clone(p.addrs), func(a string) bool { return !admits(addrs, a) })
			if len(p.addrs) == 0 {
				continue
			}
		}
		kept = append(kept, p)
	}
	return kept
}

// matches reports whether a filter holds one of names, or "unknown" if there are none.
func matches(filter string, names []string) bool {
	for term := range strings.SplitSeq(filter, ",") {
		if slices.Contains(names, term) || term == "unknown" && len(names) == 0 {
			return true
		}
	}
	return false
}

// admits reports whether addr has none of the protocols that a filter negates,
// and one of the others if there are any.
func admits(filter, addr string) bool {
	protocols := address.Protocols(addr)
	wanted, found := false, false
	for term := range strings.SplitSeq(filter, ",") {
		name, negated := strings.CutPrefix(term, "!")
		has := slices.Contains(protocols, name)
		if negated && has {
			return false
		}
		if !negated {
			wanted, found = true, found || has
		}
	}
	return found || !wanted
}

// respell replaces /httpath, which only IPNI software knows. Other clients
// refuse a whole answer over one address that they cannot parse.
func respell(addrs []string) []string {
	old := func(addr string) bool { return strings.Contains(addr, "/httpath/") }
	if !slices.ContainsFunc(addrs, old) {
		return addrs
	}
	var kept []string
	for _, addr := range addrs {
		addr = strings.ReplaceAll(addr, "/httpath/", "/http-path/")
		if _, err := multiaddr.NewMultiaddr(addr); err == nil {
			kept = append(kept, addr)
		}
	}
	return kept
}
