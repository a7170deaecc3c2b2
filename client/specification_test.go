package client

import (
	"slices"
	"testing"
)

func TestHTTPProtocolsMayHaveNoPayload(t *testing.T) {
	want := []string{"transport-ipfs-gateway-http", "transport-filecoin-piece-http", "0x300000"}
	for _, metadata := range []string{"\xa0\x12\xb0\x12", "\xa0\x12\x00\xb0\x12", "\xa0\x12\xb0\x12\x00", "\xa0\x12\x01x\xb0\x12\x00"} {
		if got := (Record{Metadata: []byte(metadata + "\x80\x80\xc0\x01\x00")}).Protocols(); !slices.Equal(got, want) {
			t.Errorf("%x: got %v", metadata, got)
		}
	}
}
