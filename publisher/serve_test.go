package publisher

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/multiformats/go-multihash"
)

func TestTheHeadIsServedToAPOSTToo(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	ad, answer := must(p.Publish(t.Context(), uploading(0)))[0].Ad(), httptest.NewRecorder()
	p.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/"+must(p.chain.PathFor(p.index))+ipnisync.IPNIPath+"/head", nil))
	if signed, err := head.Decode(answer.Body); err != nil || signed.Head.String() != ad.String() {
		t.Errorf("status %d, %v", answer.Code, err)
	}
}

func TestOnlySoundBlocksMayBeCached(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	sound, damaged := must(p.Publish(t.Context(), uploading(0)))[0].Ad(), must(p.Publish(t.Context(), uploading(1)))[0].Ad()
	must(0, os.WriteFile(p.chain.blockPath(damaged), []byte("damaged"), 0o600))
	inlined := must(cid.V1Builder{Codec: cid.Raw, MhType: multihash.IDENTITY}.Sum([]byte("<html>")))
	for id, want := range map[cid.Cid]struct {
		status        int
		caching, body string
	}{
		sound:                            {http.StatusOK, cachedForGood, string(must(p.chain.get(sound)))},
		inlined:                          {http.StatusOK, cachedForGood, "<html>"},
		damaged:                          {http.StatusOK, "no-store", "damaged"},
		cid.NewCidV1(cid.Raw, hashOf(9)): {http.StatusNotFound, "no-store", "404 page not found\n"},
	} {
		answer := httptest.NewRecorder()
		p.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, ipnisync.IPNIPath+"/"+id.String(), nil))
		if answer.Code != want.status || answer.Header().Get("Cache-Control") != want.caching || answer.Body.String() != want.body {
			t.Errorf("%s: status %d, %v, %.20q", id, answer.Code, answer.Header(), answer.Body)
		}
	}
}
