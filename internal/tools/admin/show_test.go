package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestOnePeersStatusDoesNotReadEveryChain(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	var ids []peer.ID
	for i := range 201 {
		hash, _ := multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1)
		ids = append(ids, peer.ID(hash))
	}
	for _, id := range ids[1:] {
		announce := &wire.Announce{Publisher: id, Ad: cid.NewCidV1(cid.DagJSON, multihash.Multihash(id)), Open: true}
		if _, err := c.Client(auth.Ingest).Send(time.Now(), announce)(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	var out strings.Builder
	before := c.BytesRead()
	if err := Show(t.Context(), c.Client(auth.Admin), &out, ids[1:2]); err != nil || !strings.Contains(out.String(), "queued") {
		t.Fatalf("%v: %s", err, &out)
	}
	if read := c.BytesRead() - before; read > 4000 {
		t.Errorf("it read %d bytes", read)
	}
	if err := Show(t.Context(), c.Client(auth.Admin), io.Discard, ids[:1]); err == nil || !strings.Contains(err.Error(), "is unknown") {
		t.Errorf("of an unknown peer: %v", err)
	}
}
