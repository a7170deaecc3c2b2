package rebuild

import (
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
)

func TestOrderOfPublishersAgreesWithEachProviders(t *testing.T) {
	for given, want := range map[string]string{"": "", "B AB": "AB", "AB B": "AB", "C BC AB": "ABC", "B A": "BA", "AB BA": "AB"} {
		var orders [][]peer.ID
		for _, word := range strings.Fields(given) {
			var order []peer.ID
			for _, letter := range word {
				order = append(order, peer.ID(letter))
			}
			orders = append(orders, order)
		}
		got := ""
		for _, id := range mergeOrders(orders) {
			got += string(id)
		}
		if got != want {
			t.Errorf("%q merges to %q, want %q", given, got, want)
		}
	}
}
