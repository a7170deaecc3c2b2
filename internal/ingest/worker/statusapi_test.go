package worker_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

var microsecondsInUTC = regexp.MustCompile(`"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z"`)

// expect waits until a path answers with some JSON, in which TIME stands for a time in IPNI's form and … for any text.
func (w *runningWorker) expect(method, path, body, want string) {
	w.t.Helper()
	pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(want), "…", `([^"\\]|\\.)+`) + "\n$")
	localtest.Eventually(w.t, func() error {
		code, got := w.request(method, path, body)
		if got = microsecondsInUTC.ReplaceAllString(got, "TIME"); code != http.StatusOK || !pattern.MatchString(got) {
			return fmt.Errorf("%s %s gave %d\n%swant\n%s", method, path, code, got, want)
		}
		return nil
	})
}

func batchOf(ads ...string) string {
	return string(must(json.Marshal(map[string]any{"Ads": ads})))
}

func TestIPNIsStatusAPI(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	w, p := startWorker(t, c, "w"), newProvider(t, 1)
	applied := p.publish(p.draft("a", 1))
	unsigned := p.draft("b", 2)
	must(0, unsigned.Sign(p.key))
	unsigned.Metadata = []byte("other")
	rejected := p.serve(unsigned)
	lost := p.draft("lost")
	lost.Entries = cidlink.Link{Cid: cid.NewCidV1(cid.DagJSON, hash(0))}
	blocked, unknown, content := p.publish(lost), cid.NewCidV1(cid.DagCBOR, hash(1)), cid.NewCidV1(cid.Raw, hash(1))
	last := p.publish(p.draft("c", 3))
	must(0, p.announce(w))
	w.await(blocked, wire.Waiting)

	status := func(ad cid.Cid, rest string) string { return fmt.Sprintf(`{"Ad":"%s",%s}`, ad, rest) }
	indexed := status(applied, `"Frozen":false,"Indexed":true,"IndexedTime":TIME,"State":"indexed"`)
	w.expect(http.MethodGet, "/ipni/sync/status/ad/"+applied.String(), "", indexed)
	w.expect(http.MethodPost, "/ipni/sync/status/ad",
		batchOf(applied.String(), "x", rejected.String(), blocked.String(), content.String(), unknown.String(), applied.String()),
		`{"Statuses":[`+strings.Join([]string{
			indexed,
			`{"Ad":"x","Indexed":false,"Frozen":false,"Error":"…"}`,
			status(rejected, `"Frozen":false,"Indexed":false,"SkippedTime":TIME,"SkipReason":"…","State":"skipped"`),
			status(blocked, `"Frozen":false,"Indexed":false,"State":"pending"`),
			status(content, `"Indexed":false,"Frozen":false,"Error":"…"`),
			status(unknown, `"Frozen":false,"Indexed":false,"State":"unknown"`),
			indexed,
		}, ",")+"]}")
	w.expect(http.MethodGet, "/ipni/sync/status/"+p.id.String(), "",
		fmt.Sprintf(`{"Processing":{"Ongoing":true,"Error":"…","CurrentAd":"%s","AdsProcessed":2,"AdsTotal":4,"AdsLeft":2,"ErrorCount":1}}`, blocked))

	asAdmin := c.Client(auth.Admin)
	must(0, admin.Skip(t.Context(), asAdmin, io.Discard, p.id, cid.Undef, true))
	w.await(last, wire.Acknowledged)
	w.expect(http.MethodGet, "/ipni/sync/status", "",
		fmt.Sprintf(`{"%s":{"Provider":"%[1]s","ProcessingHistory":[{"AdsProcessed":4,"AdsTotal":4,"ErrorCount":2}]}}`, p.id))

	// Without the prefix, a batch has Hushdex's own states.
	var own struct {
		Statuses []struct{ Ad, State, SkipReason string }
	}
	ads := slices.Repeat([]string{rejected.String(), last.String()}, 64)
	_, answer := w.request(http.MethodPost, "/sync/status/ad", batchOf(ads...))
	must(0, json.Unmarshal([]byte(answer), &own))
	for i, ad := range ads {
		if got := own.Statuses[i]; got.Ad != ad || got.State != []string{"rejected", "acknowledged"}[i%2] || (got.SkipReason == "") != (i%2 == 1) {
			t.Fatalf("status %d is %+v", i, got)
		}
	}

	must(asAdmin.Send(time.Now(), &operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Denied})(t.Context()))
	w.expect(http.MethodGet, "/ipni/sync/status/ad/"+applied.String(), "", status(applied, `"Frozen":true,"Indexed":false,"State":"indexed"`))
}

func TestBadBatchesOfStatuses(t *testing.T) {
	w, ad := startWorker(t, ledgertest.New(t, index.Compact), "w"), cid.NewCidV1(cid.DagJSON, hash(0)).String()
	for _, test := range []struct{ body, want string }{
		{"", "must be JSON"}, {`{"Ads":[1]}`, "must be JSON"}, {batchOf(ad) + "x", "must be JSON"},
		{"{}", "1 to 128"}, {`{"Ads":[]}`, "1 to 128"}, {batchOf(slices.Repeat([]string{ad}, 129)...), "1 to 128"},
		{batchOf(strings.Repeat("z", 1<<19)), "past the limit"},
	} {
		if code, answer := w.request(http.MethodPost, "/ipni/sync/status/ad", test.body); code != http.StatusBadRequest || !strings.Contains(answer, test.want) {
			t.Errorf("%.40s got %d %s", test.body, code, answer)
		}
	}
}
