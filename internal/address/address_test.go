package address

import (
	"testing"

	"github.com/multiformats/go-multiaddr"
)

// Members must agree on what parses, whichever program they run.
func TestTheKnownProtocolsChangeOnlyWithTheRules(t *testing.T) {
	if got := len(multiaddr.Protocols); got != 38 {
		t.Fatalf("go-multiaddr now knows %d protocols: if a release has the version of the ledger's rules, raise it", got)
	}
}
