package load

import (
	"encoding/hex"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/lab/check"
)

// A plainReader asks a running `hushdex gateway`. It uses IPNI's path, since Delegated Routing leaves out the contexts, which the checker needs.
type plainReader struct {
	*lookupQueue
	gateway *endpoint
}

// NewPlainReader returns a reader that sends each hash in the clear to a gateway's URL.
func NewPlainReader(url string) (Reader, error) {
	gateway, err := newEndpoint(url)
	if err != nil {
		return nil, err
	}
	r := &plainReader{gateway: gateway}
	r.lookupQueue = newLookupQueue(r.complete)
	return r, nil
}

func (r *plainReader) complete(l ipniLookup) (answer check.Answer, err error) {
	var found struct {
		MultihashResults []struct {
			ProviderResults []struct {
				ContextID, Metadata []byte
				Provider            struct {
					ID    peer.ID
					Addrs []string
				}
			}
		}
	}
	_, err = r.gateway.get(l.deadline, "/multihash/", hex.EncodeToString(l.hash), &found)
	for _, result := range found.MultihashResults {
		for _, p := range result.ProviderResults {
			answer.Records = append(answer.Records, check.Record{Provider: p.Provider.ID, ContextID: p.ContextID, Metadata: p.Metadata, Addrs: p.Provider.Addrs})
		}
	}
	return answer, err
}

func (r *plainReader) Close() {
	r.lookupQueue.Close()
	r.gateway.client.CloseIdleConnections()
}
