package replication

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// EncodeCrowding returns a node's reply to any message of loop.OperatorProtocol: the providers that its
// lookups have lately found past their share of a bucket. That tells what was asked, so it never goes to the catalog.
func EncodeCrowding(providers []index.ProviderNumber) []byte {
	return codec.AppendUints([]byte{loop.OperatorProtocol}, providers)
}

// DecodeCrowding undoes EncodeCrowding.
func DecodeCrowding(payload []byte) ([]index.ProviderNumber, error) {
	r := codec.NewReader(payload[1:])
	providers := codec.List(r, codec.Uint[index.ProviderNumber])
	return providers, r.Close()
}
