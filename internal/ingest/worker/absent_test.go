package worker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOnlyAnAbsentWorkerWhoseURLHangsIsReported(t *testing.T) {
	t.Parallel()
	paused, killed := httptest.NewUnstartedServer(nil), httptest.NewServer(nil)
	defer paused.Close()
	mux := http.NewServeMux()
	mux.HandleFunc("/providers", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	cutOff := httptest.NewServer(mux)
	defer cutOff.Close()
	killed.Close()
	w := &Worker{}
	w.roster.Store(&roster{Roster: control.Roster{
		Sealing: control.Sealing{Format: index.IPNI},
		Absent:  map[string]string{"cut off": cutOff.URL, "killed": killed.URL, "never seen": "", "paused": "http://" + paused.Listener.Addr().String()},
	}})
	ctx, stop := context.WithCancel(t.Context())
	w.running.Go(func() { w.watchAbsent(ctx) })
	for w.hanging.Load() == nil {
		time.Sleep(heartbeat / 10)
	}
	if got := *w.hanging.Load(); !slices.Equal(got, []string{"cut off", "paused"}) {
		t.Errorf("it reports %q", got)
	}
	stop()
	w.running.Wait()
}
