package front

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
)

var storedMetadata = metadataPath + strings.Repeat("1", 32)

func (n *testNode) wantStatus(path string, code int) {
	n.cluster.Helper()
	if r := n.cluster.do(http.MethodGet, n.url+path, "", nil); r.StatusCode != code {
		n.cluster.Errorf("%s got %s, not %d", path, r.Status, code)
	}
}

func TestAStockLookupThatFindsProvidersFailsWhileAnyGroupIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.add(match(index.Key(bytes.Repeat([]byte{7}, index.KeySize)), 1, 1))
		n, stored := c.nodes[0], encryptedPath+"multihash/5620"+strings.Repeat("07", 32)
		n.hearsOfDown.Store(true)
		n.wantStatus(stored, http.StatusServiceUnavailable)
		n.wantStatus(encryptedPath+"multihash/5620"+strings.Repeat("08", 32), http.StatusNotFound)
		n.hearsOfDown.Store(false)
		n.wantStatus(stored, http.StatusOK)
	})
}

func TestARequestForMetadataOutwaitsRefusalsThatMayPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		front := c.start(&testNode{fronts: []index.Node{}}, false)
		refuse := func(refusing bool) {
			for _, n := range c.nodes[:3] {
				n.noLease.Store(refusing)
			}
		}
		refuse(true)
		time.AfterFunc(20*time.Second, func() { refuse(false) })
		front.wantStatus(storedMetadata, http.StatusOK)
		refuse(true)
		front.wantStatus(storedMetadata, http.StatusServiceUnavailable)
	})
}

func TestAStockLookupThatWouldMisleadFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newTestCluster(t, index.IPNI), index.Key(bytes.Repeat([]byte{7}, index.KeySize))
		marked := match(key, 1, 2)
		marked.Context = envelope.Context{EntryNonce: make([]byte, envelope.NonceSize), Metadata: []byte(envelope.MisleadsStock + "box")}.Append(nil)
		c.add(match(key, 1, 1), marked, match(key, 1, 3))
		c.nodes[0].wantStatus(encryptedPath+"multihash/5620"+strings.Repeat("07", 32), http.StatusNotImplemented)
	})
}

func TestALookupThatIsUnderWayOutwaitsItsServersOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.add(match(index.Key(bytes.Repeat([]byte{7}, index.KeySize)), 1, 1))
		refuse := func(refusing bool) {
			for _, n := range c.nodes {
				n.notReady.Store(refusing)
				n.noLease.Store(refusing)
			}
		}
		c.nodes[0].wantStatus(encryptedPath+"multihash/5620"+strings.Repeat("07", 32), http.StatusOK)
		synctest.Wait()
		refuse(true)
		time.AfterFunc(20*time.Second, func() { refuse(false) })
		c.nodes[0].wantStatus(storedMetadata, http.StatusOK)
	})
}
