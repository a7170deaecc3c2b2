package front

import (
	"io"
	"net/http"
	"testing"

	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

func TestRecordsAreSignedOnlyOnceNoOlderFrontCanAnswer(t *testing.T) {
	t.Parallel()
	c, owner, front := newRealCluster(t)
	ask := func() http.Response {
		return c.do(http.MethodPost, front.url+records.SignedPath, "", records.RequestAfter(lookup.Held{}))
	}
	signed, err := io.ReadAll(ask().Body)
	storetest.Must(t, err)
	if step, err := records.ReadStep(signed); err != nil || !step.Complete || step.Signer != owner.place().signer() {
		t.Errorf("another server does not vouch for the step %+v: %v", step, err)
	}
	front.versionsBehind.Store(1)
	if code := ask().StatusCode; code != http.StatusServiceUnavailable {
		t.Errorf("before the cluster version has risen, the status is %d", code)
	}
}
