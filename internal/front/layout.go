package front

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// frontsPerSpan is how many fronts a layout offers for each slot.
const frontsPerSpan = 3

// keys estimates the index's distinct keys, from which readers size their prefixes. It is 0 while unknown.
func (s *Server) keys() uint64 {
	if own := s.replica.KeyEstimate(); own > 0 {
		return own
	}
	return s.forwarder.keys.Load()
}

func (s *Server) layout() response {
	p := s.place()
	var mark []string
	if s.isCopy {
		mark = []string{lookup.CopyHeader, "1", "Access-Control-Expose-Headers", lookup.CopyHeader}
		if s.ownHosts != nil {
			mark = append(mark, lookup.KeyedHeader, "1")
		}
		if p == nil {
			return response{newHead(http.StatusServiceUnavailable, web.TextType, mark...), []byte("This copy has no index yet.\n")}
		}
	}
	// A front that is not ready may have an old list of fronts, or only itself. Any server may have missed a revocation.
	if p == nil || (s.replica.IsFront() || p.Readers.KeysOnly) && s.replica.Ready() != nil {
		return refusals[lookup.Unavailable]
	}
	layout := lookup.NewLayout(p.Map, s.keys())
	if layout.Keys == 0 {
		s.estimateOwed.Store(true)
	}
	if layout.Identity, layout.Protocol = p.identity.Identity, lookup.Protocol4; s.speaksProtocol6() {
		layout.Protocol = lookup.Protocol6
	}
	var servers []index.Node
	for _, g := range p.Groups {
		servers = append(servers, g.Nodes...)
	}
	if s.replica.IsFront() {
		if servers = s.replica.Fronts(); len(servers) == 0 {
			servers = []index.Node{{URL: s.url}}
		}
		layout.Groups, layout.Shards = frontLayout(servers, s.ownZone != "")
		layout.Away = slices.Clone(p.nodeDigests())
	}
	if s.ownZone != "" {
		layout.Zones = urlsByZone(servers)
	}
	listed := slices.Concat(layout.Groups...)
	for _, url := range s.replica.KnownURLs() {
		if !slices.Contains(listed, url) {
			layout.Away = append(layout.Away, lookup.URLDigest(url))
		}
	}
	body, _ := json.Marshal(layout) // it holds only numbers and strings
	return response{newHead(http.StatusOK, jsonType, slices.Concat(p.identity.fields(), mark)...), body}
}

func nodeDigests(m *index.Map) (digests []string) {
	for _, url := range slices.Concat(lookup.NewLayout(m, 0).Groups...) {
		digests = append(digests, lookup.URLDigest(url))
	}
	return slices.Compact(digests)
}

// urlsByZone keeps the servers' order. Those without a zone are listed together.
func urlsByZone(servers []index.Node) (zones [][]string) {
	places := map[string]int{}
	for _, n := range servers {
		name := strings.ToLower(n.Zone)
		if _, known := places[name]; !known {
			places[name], zones = len(zones), append(zones, nil)
		}
		zones[places[name]] = append(zones[places[name]], n.URL)
	}
	return zones
}

// frontLayout cuts the slots into an equal span for each front. A reader that keeps to it sends a node's lookups through few fronts, so that
// more of them share a request. Each span has a front in every zone, so that one is near, and at least frontsPerSpan in all.
// If readers keep to their zones it has two in each, so that they can while one is down.
func frontLayout(fronts []index.Node, keepToZones bool) (groups [][]string, shards []lookup.Shard) {
	zones := urlsByZone(fronts)
	for i := range fronts {
		var urls []string
		for turn := 0; len(urls) < min(frontsPerSpan, len(fronts)) || keepToZones && turn < 2; turn++ {
			for z := range zones {
				if zone := zones[(i+z)%len(zones)]; turn < len(zone) {
					urls = append(urls, zone[(i*len(zone)/len(fronts)+turn)%len(zone)])
				}
			}
		}
		groups = append(groups, urls)
		shards = append(shards, lookup.Shard{Last: index.Slot((i+1)*index.Slots/len(fronts) - 1), Group: i})
	}
	return groups, shards
}
