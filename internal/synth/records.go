package synth

import (
	"fmt"
	"strings"
)

// The sizes of Config.RealRecords are those of Filecoin's providers, in bytes.
const (
	realMetadata = 85
	// A provider's size is that of its ID and addresses. One in largeProviderEvery is large, and no whale is.
	realProvider, largeProvider = 200, 1500
	largeProviderEvery          = 10
	// realAddress is about the length of one address.
	realAddress = 50
)

// ownProtocols is the protocol bitswap, then the code of one from the range for private use. Its length and its bytes follow.
const ownProtocols = "\x80\x12\x80\x80\xc0\x01"

// newMetadata returns metadata whose last 8 bytes differ for each seed. The rest is the same throughout a world.
func (w *World) newMetadata(seed uint64) []byte {
	payload := 8
	if w.Config.RealRecords {
		payload = realMetadata - len(ownProtocols) - 1
	}
	metadata := append([]byte(ownProtocols), byte(payload))
	return appendNoise(append(metadata, make([]byte, payload-8)...), seed, 1)
}

// addAddresses gives p new addresses from its next advertisement on. The names
// are under .example, so they never resolve.
func (p *Provider) addAddresses() {
	address := func(prefix string) string {
		return fmt.Sprintf("/dns4/%sv%d.%x.example/tcp/4001", prefix, len(p.Addresses), string(p.ID[len(p.ID)-4:]))
	}
	addrs := []string{address("")}
	if p.arena.world.Config.RealRecords {
		left := realProvider
		if p.Number%largeProviderEvery == largeProviderEvery-1 {
			left = largeProvider
		}
		left -= len(p.ID) + len(addrs[0])
		for more := left / realAddress; more > 0; more-- {
			label, size := fmt.Sprintf("h%d.", more), left/more
			addrs = append(addrs, address(strings.Repeat("x", size-len(addrs[0])-len(label))+label))
			left -= size
		}
	}
	p.Addresses = append(p.Addresses, Addresses{len(p.Chain), addrs})
}
