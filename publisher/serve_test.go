package publisher

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
)

func TestTheHeadIsServedToAPOSTToo(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	ad, answer := must(p.Publish(t.Context(), uploading(0)))[0].Ad(), httptest.NewRecorder()
	p.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/"+must(p.chain.PathFor(p.index))+ipnisync.IPNIPath+"/head", nil))
	if signed, err := head.Decode(answer.Body); err != nil || signed.Head.String() != ad.String() {
		t.Errorf("status %d, %v", answer.Code, err)
	}
}
