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

// RestoreBorders takes those of an advertisement's fields from the signed bytes, unless the publisher is its provider or has signed it.
// That changes nothing in a well-formed one. It must come before Verify.
func (c *Client) RestoreBorders(ad *Advertisement) {
	if ad.Provider == c.id || ad.invalid != nil {
		return
	}
	given, s := ad.signed, &ad.signed
	if s.ExtendedProvider != nil {
		s.ExtendedProvider = &schema.ExtendedProvider{Providers: slices.Clone(s.ExtendedProvider.Providers), Override: s.ExtendedProvider.Override}
	}
	moved := recut(&s.Addresses, &s.Metadata, !s.IsRm && !cidOf(s.Entries).Equals(schema.NoEntries.Cid))
	if s.ExtendedProvider != nil {
		for i := range s.ExtendedProvider.Providers {
			p := &s.ExtendedProvider.Providers[i]
			moved = recut(&p.Addresses, &p.Metadata, false) || moved
		}
	}
	if !moved {
		return
	}
	if signer, err := signerOf(&given); err == nil && signer == c.id {
		ad.signed = given
	} else {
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
	for _, start := range slices.Backward(addressStarts(text, *addrs)) {
		cut, text = append(cut, text[start:]), text[:start]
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

// addressStarts returns where addresses begin in a text. One may also begin with /p2p, or go on with that, so there the given border counts.
func addressStarts(text string, given []string) (starts []int) {
	for _, match := range addressStart.FindAllStringIndex(text, MaxAddresses+1) {
		starts = append(starts, match[0])
	}
	at := 0
	for _, addr := range given {
		if at < len(text) && strings.HasPrefix(addr, "/p2p") {
			starts = append(starts, at)
		}
		at += len(addr)
	}
	slices.Sort(starts)
	return starts
}

// namesTransport reports whether metadata begins as IPNI asks: with a multicodec of the transports' range or of that for private use, or with HTTP's.
func namesTransport(metadata []byte) bool {
	code, _ := binary.Uvarint(metadata)
	return code>>8 == 0x09 || code>>20 == 0x3 || code == 0x01e0
}
