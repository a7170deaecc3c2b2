package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func serve(t *testing.T, h http.HandlerFunc) *url.URL {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return must(url.Parse(server.URL))
}

func TestACached404DeniesNobody(t *testing.T) {
	for _, passesQueries := range []bool{false, true} {
		source := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch name := path.Base(r.URL.Path); {
			case name == "providers":
				fmt.Fprintf(w, `[{"AddrInfo":{"ID":%q}},{"AddrInfo":{"ID":%q}}]`, provider.String(), service.String())
			case name == provider.String() && (!passesQueries || r.URL.RawQuery == ""):
				w.Header().Set("Age", "600")
				http.NotFound(w, r)
			default:
				fmt.Fprintf(w, `{"AddrInfo":{"ID":%q}}`, name)
			}
		})
		admin := ledgertest.New(t, index.Compact).Client(auth.Admin)
		plan := must(NewPlan(t.Context(), admin, must(List(t.Context(), source)), false))
		if progress := must(plan.Progress(t.Context(), admin)); len(plan.Denials) > 0 || progress.Total() != 2 || (progress.Done == 2) != passesQueries {
			t.Errorf("past queries %v: %v are denied, and the import is at %v", passesQueries, plan.Denials, progress)
		}
	}
}

func TestAnIndexerRedirectsToNoOtherServer(t *testing.T) {
	var reached atomic.Bool
	inner := serve(t, func(http.ResponseWriter, *http.Request) { reached.Store(true) })
	source := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/providers" {
			http.Redirect(w, r, "/moved", http.StatusFound)
		} else {
			http.Redirect(w, r, inner.String(), http.StatusFound)
		}
	})
	if _, err := List(t.Context(), source); reached.Load() || err == nil || !strings.Contains(err.Error(), inner.Host) {
		t.Errorf("the other server was reached: %v; the error is %v", reached.Load(), err)
	}
}

func TestAnAdvertisementThatWasPassedOverIsNotTaken(t *testing.T) {
	source := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/index/providers":
			fmt.Fprintf(w, `[{"AddrInfo":{"ID":%q},"PassedOver":1,"Inactive":true}]`, provider.String())
		case "/index/sync/status/ad/" + adNamed("unknown").String():
			http.Error(w, "down", http.StatusServiceUnavailable)
		default:
			fmt.Fprintf(w, `{"Indexed":%v}`, r.URL.Path == "/index/sync/status/ad/"+adNamed("applied").String())
		}
	})
	p := must(List(t.Context(), source.JoinPath("index")))[0]
	for name, want := range map[string]string{"applied": "true false", "rejected": "false false", "unknown": "false true"} {
		if taken, err := p.wasTaken(t.Context(), adNamed(name)); fmt.Sprint(taken, err != nil) != want {
			t.Errorf("%s gives %v, %v", name, taken, err)
		}
	}
}
