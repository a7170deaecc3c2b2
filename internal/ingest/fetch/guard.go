package fetch

import (
	"fmt"
	"net/netip"

	"github.com/hushdex/hushdex/internal/outside"
)

// A guard decides whether a resolved address may be dialed.
type guard func(netip.AddrPort) error

func anywhere(netip.AddrPort) error { return nil }

// publicOnly keeps an announce, which anyone can send, from aiming the worker
// at its own machine or network.
func publicOnly(to netip.AddrPort) error {
	if !outside.IsPublic(to.Addr()) {
		return fmt.Errorf("%s is not a public address, and so needs --allow-private", to.Addr())
	}
	return nil
}
