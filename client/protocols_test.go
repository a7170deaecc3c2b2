package client

import (
	"slices"
	"testing"
)

func TestAProtocolThatMulticodecLacksHasItsName(t *testing.T) {
	want := []string{"transport-bitswap", "transport-filecoin-piece-acl"}
	if got := (Record{Metadata: []byte{0x80, 0x12, 0xa2, 0x12, 0}}).Protocols(); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
