package worker

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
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
	for w.absentURLs.Load() == nil {
		time.Sleep(heartbeat / 10)
	}
	if got := w.absentURLs.Load().hanging; !slices.Equal(got, []string{"cut off", "paused"}) {
		t.Errorf("it reports %q", got)
	}
	stop()
	w.running.Wait()
}

func TestTheURLsOfOtherRunningWorkersAreTriedToo(t *testing.T) {
	t.Parallel()
	silent, sound := httptest.NewUnstartedServer(nil), httptest.NewServer(http.NotFoundHandler())
	defer silent.Close()
	defer sound.Close()
	w := &Worker{Config: Config{Self: control.Worker{Name: "self", URL: sound.URL}}}
	w.roster.Store(&roster{Roster: control.Roster{
		Sealing: control.Sealing{Format: index.IPNI},
		Workers: []control.Worker{w.Self, {Name: "silent", URL: "http://" + silent.Listener.Addr().String()}, {Name: "sound", URL: sound.URL}},
	}})
	ctx, stop := context.WithCancel(t.Context())
	w.running.Go(func() { w.watchRunning(ctx) })
	for len(w.joining().Reached) == 0 {
		time.Sleep(heartbeat / 10)
	}
	if j := w.joining(); !slices.Equal(j.Unreached, []string{"silent"}) || !maps.Equal(j.Reached, map[string]string{"self": sound.URL, "sound": sound.URL}) {
		t.Errorf("it has reached %v, and not %v", j.Reached, j.Unreached)
	}
	stop()
	w.running.Wait()
}

func TestAURLWhoseListOfProvidersStopsHalfWayIsReported(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.HandleFunc("/providers", func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	lossy := httptest.NewServer(mux)
	defer lossy.Close()
	w := &Worker{}
	w.roster.Store(&roster{Roster: control.Roster{ClusterVersion: version.Program, Sealing: control.Sealing{Format: index.IPNI}, Stuck: map[string]string{"lossy": lossy.URL}}})
	ctx, stop := context.WithCancel(t.Context())
	w.running.Go(func() { w.watchRunning(ctx) })
	for w.runningURLs.Load() == nil {
		time.Sleep(heartbeat / 10)
	}
	if j := w.joining(); !slices.Equal(j.Unreached, []string{"lossy"}) || !slices.Equal(j.Stalled, j.Unreached) {
		t.Errorf("it reports %v as unreached, and %v as stalled", j.Unreached, j.Stalled)
	}
	stop()
	w.running.Wait()
}

func TestNoRunningWorkerIsAskedForProvidersBeforeTheRise(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.HandleFunc("/providers", func(http.ResponseWriter, *http.Request) { t.Error("an old worker would have read the whole list") })
	old := httptest.NewServer(mux)
	defer old.Close()
	w := &Worker{}
	w.roster.Store(&roster{Roster: control.Roster{Sealing: control.Sealing{Format: index.IPNI}, Workers: []control.Worker{{Name: "old", URL: old.URL}}}})
	ctx, stop := context.WithCancel(t.Context())
	w.running.Go(func() { w.watchRunning(ctx) })
	for w.runningURLs.Load() == nil {
		time.Sleep(heartbeat / 10)
	}
	if j := w.joining(); j.Reached["old"] != old.URL {
		t.Errorf("it has reached %v", j.Reached)
	}
	stop()
	w.running.Wait()
}
