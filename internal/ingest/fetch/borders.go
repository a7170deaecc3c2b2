package fetch

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/outside"
)

// A signature covers addresses and metadata joined, without their lengths. So a host can move the borders between them, and make
// port 4001 into port 40. Well-formed fields can be cut in only one way, and that way counts for an advertisement of a host.

// addressStart matches the first protocol of an address.
var addressStart = regexp.MustCompile(`/(ip6zone/[^/]+/ip6|ip4|ip6|dns|dns4|dns6|dnsaddr|unix|onion3?|garlic(32|64))/`)

// RestoreBorders takes those of an advertisement's fields from the signed bytes, unless the publisher is its provider.
// That changes nothing in a well-formed one. It must come before Verify.
func (c *Client) RestoreBorders(ad *Advertisement) {
	if ad.Provider == c.id || ad.invalid != nil {
		return
	}
	s := &ad.signed
	moved := recut(&s.Addresses, &s.Metadata, !s.IsRm && !cidOf(s.Entries).Equals(schema.NoEntries.Cid))
	if s.ExtendedProvider != nil {
		for i := range s.ExtendedProvider.Providers {
			p := &s.ExtendedProvider.Providers[i]
			moved = recut(&p.Addresses, &p.Metadata, false) || moved
		}
	}
	if moved {
		*ad = Advertisement{CID: ad.CID, Previous: ad.Previous, Block: ad.Block, signed: *s}
		ad.invalid = ad.readFields()
	}
}

// recut gives two fields their well-formed borders, if they have any, and reports whether that has moved one.
func recut(addrs *[]string, metadata *[]byte, needsMetadata bool) (moved bool) {
	given := strings.Join(*addrs, "")
	joined := given + string(*metadata)
	end := strings.IndexFunc(joined, func(r rune) bool { return r <= ' ' || r > '~' })
	switch {
	case end < 0 && !needsMetadata:
		end = len(joined)
	case end < 0 || !namesTransport([]byte(joined[end:])):
		end = len(given)
	}
	var cut []string
	text := joined[:end]
	starts := addressStart.FindAllStringIndex(text, MaxAddresses+1)
	for _, start := range slices.Backward(starts) {
		cut, text = append(cut, text[start[0]:]), text[:start[0]]
	}
	if slices.Reverse(cut); text != "" || len(cut) > MaxAddresses || slices.Equal(cut, *addrs) {
		return false
	}
	for _, addr := range cut {
		if _, err := outside.Address(addr); err != nil {
			return false
		}
	}
	*addrs, *metadata = cut, []byte(joined[end:])
	return true
}

// namesTransport reports whether metadata begins as IPNI asks: with a multicodec of the transports' range, or of that for private use.
func namesTransport(metadata []byte) bool {
	code, _ := binary.Uvarint(metadata)
	return code>>8 == 0x09 || code>>20 == 0x3
}
