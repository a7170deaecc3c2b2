package admin

import (
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

func TestLaterChainsThatShareAProviderAreOnlyListed(t *testing.T) {
	later := newLaterChains()
	for publisher, provider := range map[peer.ID]peer.ID{"alone": "alone", "own": "own", "service": "own"} {
		step := &ledger.Advance{Publisher: publisher, Ops: make([]ledger.Op, 1), Progress: ledger.Progress{Head: cid.MustParse("bafkqaalb"), Addrs: []string{"/a"}}}
		step.Ops[0].Ad.Provider = provider
		later.take(ledger.Logged{Command: step})
	}
	chains := later.unknownTo(table.Rows{})
	if len(chains) != 3 || chains[0].Refusal != nil || chains[1].Refusal == nil || chains[2].Refusal == nil {
		t.Fatalf("the chains are %+v", chains)
	}
}
