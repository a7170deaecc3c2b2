package front

import (
	"bytes"
	"io"
	"net/http"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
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

// A relay takes seconds to find that its copy is of another log or signer, and to tell its gateways. A front that has just started cannot know that it has.
func TestNoRecordIsNamedWhileRelaysMayStillUseAnotherCopy(t *testing.T) {
	t.Parallel()
	of := func(cluster replication.ClusterID) *placement {
		return &placement{Map: new(index.Map), identity: newIdentity(cluster, 1)}
	}
	for name, c := range map[string]struct {
		old    *placement
		pauses bool
	}{"a start": {nil, true}, "a reindex": {of(2), true}, "another shard map": {of(1), false}} {
		var g relayedGateways
		if g.noteKeys(c.old, of(1)); c.pauses != (g.namesFrom.Load() > time.Now().UnixNano()) {
			t.Errorf("after %s, want a pause: %t", name, c.pauses)
		}
	}
}

func TestALookupThatIsUnderWayWhenTheKeyIsRetiredNamesTheOldSigner(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	old := front.place()
	front.gateways.namesFrom.Store(0) // which skips the pause after a start
	c.eventually("it names records", func() bool { return !front.naming().span.IsZero() })
	retired, forwarded := *old.Map, testutil.ToFloat64(front.metrics.forwarded)
	retired.OHTTP = index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 2}}}
	front.beforeState.Store(new(func() {
		if testutil.ToFloat64(front.metrics.forwarded) > forwarded {
			front.oldMap.Store(&retired)
		}
	}))
	request := ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendEncapsulatedRequest(nil, lookup.Protocol5, low)}
	response, err := ohttp.RoundTrip(t.Context(), c.client.Transport, front.url+ohttp.GatewayPath, old.keyring().Offered, request)
	if now := front.place().signer(); err != nil || response.Signer != old.signer() || now == old.signer() {
		t.Errorf("the answer names %q, while the signer went from %q to %q: %v", response.Signer, old.signer(), now, err)
	}
}

// A relay's follower would keep the old signer until the records next changed, and no answer would vouch for it.
func TestAKeyThatIsRetiredWhileADownloadWaitsSignsNothing(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	old := front.place()
	retired := *old.Map
	retired.OHTTP = index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 2}}}
	front.beforeState.Store(new(func() {
		if bytes.Contains(debug.Stack(), []byte("(*download)")) { // The server asks for its records at other times too.
			front.oldMap.Store(&retired)
		}
	}))
	signed, err := io.ReadAll(c.do(http.MethodPost, front.url+records.SignedPath, "", records.RequestAfter(lookup.Held{})).Body)
	storetest.Must(t, err)
	step, err := records.ReadStep(signed)
	storetest.Must(t, err)
	if now := front.place().signer(); step.Signer != now || now == old.signer() {
		t.Errorf("the step is signed by %q, while the signer went from %q to %q", step.Signer, old.signer(), now)
	}
}
