package lookup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// LayoutPath is where a find URL serves its Layout, as JSON.
const LayoutPath = "/hushdex/v1/layout"

// CopyHeader is on every response that a local copy gives at LayoutPath, also while it has no layout yet.
const CopyHeader = "Hushdex-Copy"

// KeyedHeader goes with CopyHeader if the copy was made with a reader's key.
const KeyedHeader = "Hushdex-Keyed"

// A Layout is what a reader needs before its first lookup: how long to make a
// prefix and whom to ask. An old one costs time, never a wrong answer, because
// any node answers any lookup in full or refuses it.
type Layout struct {
	Identity
	Format     index.Format `json:"format"`
	Keys       uint64       `json:"keys"`
	MapVersion uint64       `json:"map_version"`
	// Protocol is the highest that the index speaks, or 0 if that is 3.
	Protocol Protocol `json:"protocol,omitempty"`
	// Groups holds the find URLs of each group's replicas.
	Groups [][]string `json:"groups"`
	Shards []Shard    `json:"shards"`
	// Away has the URLDigest of each of the index's fronts and nodes that Groups lacks, such as a spare.
	Away []string `json:"away,omitempty"`
	// Zones has the URLs of Groups, zone by zone, if the operator wants readers to keep to their own.
	Zones [][]string `json:"zones,omitempty"`
}

// ZonesOf returns the URLs of every zone that has one of the given URLs.
func (l Layout) ZonesOf(given []string) map[string]bool {
	urls := map[string]bool{}
	for _, zone := range l.Zones {
		if slices.ContainsFunc(given, func(url string) bool { return slices.Contains(zone, url) }) {
			for _, url := range zone {
				urls[url] = true
			}
		}
	}
	return urls
}

// URLDigest lets a reader that has a URL recognize it, and gives others no address to ask.
func URLDigest(url string) string {
	sum := sha256.Sum256([]byte(url))
	return hex.EncodeToString(sum[:8])
}

// A Shard is the slots after those of the shard before it, up to and including Last.
type Shard struct {
	Last index.Slot `json:"last"`
	// Group is a place in Layout.Groups.
	Group int `json:"group"`
}

// NewLayout returns the public part of a shard map.
func NewLayout(m *index.Map, keys uint64) Layout {
	l := Layout{Format: m.Format, Keys: keys, MapVersion: m.Version}
	places := map[index.GroupID]int{}
	for place, g := range m.Groups {
		places[g.ID] = place
		urls := make([]string, len(g.Nodes))
		for i, n := range g.Nodes {
			urls[i] = n.URL
		}
		l.Groups = append(l.Groups, urls)
	}
	for _, s := range m.Shards {
		l.Shards = append(l.Shards, Shard{s.Last, places[s.Owner]})
	}
	return l
}

// Check returns an error unless every slot has a group with replicas.
func (l Layout) Check() error {
	next := 0
	for _, s := range l.Shards {
		if int(s.Last) < next || s.Group < 0 || s.Group >= len(l.Groups) || len(l.Groups[s.Group]) == 0 {
			return errors.New("a shard is out of order or has no replicas")
		}
		next = int(s.Last) + 1
	}
	if next != index.Slots {
		return errors.New("the shards do not cover every slot")
	}
	return nil
}

// PrefixBits returns the prefix length whose buckets come closest to holding a number of candidates.
func PrefixBits(keys float64, candidates int) int {
	return math.Ilogb(max(keys/float64(candidates), 1) * math.Sqrt2)
}

// Preferred returns which of a group's n replicas to ask first for a slot. If
// everyone keeps to it, each replica needs only a third of its data in memory.
// Runs of 64 slots keep what a replica reads together on its disk. Past 128
// groups they are shorter, so that each group still has eight to share out.
func Preferred(slot index.Slot, n, groups int) int {
	shift := min(max(13-bits.Len(uint(groups-1)), 0), 6)
	return int(slot>>shift) % n
}

// MaxLayoutSize is five times the layout of 1,000 nodes with a shard for every slot.
const MaxLayoutSize = 8 << 20
