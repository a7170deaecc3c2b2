package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// hosts has the cluster that each leads to, with any name that it has taken over after a colon, or "" while it is down.
type hosts struct {
	sync.Map
	hidesLayout bool
}

func (h *hosts) RoundTrip(r *http.Request) (*http.Response, error) {
	value, _ := h.Load(r.URL.Host)
	w, cluster := httptest.NewRecorder(), value.(string)
	if cluster == "" {
		return nil, errors.New("connection refused")
	}
	cluster, name, _ := strings.Cut(cluster, ":")
	lookup.Identity{Cluster: cluster, Index: name}.AddTo(w.Header())
	switch {
	case r.URL.Path == lookup.LayoutPath && h.hidesLayout:
		w.WriteHeader(http.StatusNotFound)
	case r.URL.Path == lookup.LayoutPath:
		w.Body.Write(must(json.Marshal(lookup.Layout{Identity: lookup.Identity{Cluster: cluster}, Groups: [][]string{{"http://node"}}, Shards: []lookup.Shard{{Last: index.Slots - 1}}})))
	case r.Method == http.MethodPost:
		w.Header().Set("Content-Type", ohttp.ResponseType)
		fmt.Fprint(w, "answer")
	default:
		w.Header().Set("Content-Type", ohttp.KeysType)
		w.Header().Set(ohttp.PrefixBitsHeader, "9")
		w.Body.Write(ohttp.KeyConfig{}.Keys())
	}
	return w.Result(), nil
}

const nameA, nameB = "aaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbb"

func TestARelayKeepsOneIndexForLife(t *testing.T) {
	type step struct {
		first, second string
		serves        bool
	}
	const a, b = nameA, nameB
	for _, test := range []struct {
		expect string
		steps  []step
	}{
		{"", []step{{"", b, false}, {a, b, false}, {a, a, false}}},
		{"", []step{{"", a, false}, {a, a, true}, {a, "", true}, {a, b, false}, {"", b, false}, {b, b, false}, {a, a, false}}},
		{a, []step{{"", b, false}, {a, "", true}, {b, b, false}, {"", a, true}}},
	} {
		for _, hidesLayout := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				h := &hosts{hidesLayout: hidesLayout}
				r := must(New([]string{"http://first", "http://second"}, test.expect, h, nil))
				answeredAtOnce := asker(t, r)
				for _, step := range test.steps {
					h.Store("first", step.first)
					h.Store("second", step.second)
					answers := 0
					for i := range 200 { // a change shows when its URL is next used
						if time.Sleep(100 * time.Millisecond); answeredAtOnce() && i >= 100 {
							answers++
						}
					}
					err := r.Ready(t.Context())
					if step.serves != (err == nil) || step.serves && answers != 100 || !step.serves && answers != 0 {
						t.Errorf("%+v: %d of 100 were answered, and /ready says %v", step, answers, err)
					} else if step.first == a && step.second == b && !errors.Is(err, lookup.ErrMixedIndexes) {
						t.Errorf("/ready says %v", err)
					}
				}
			})
		}
	}
}

// Such a URL is ready, so only its name can keep requests away from it.
func TestANamedRelayCountsAnotherIndexsURLAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(hosts)
		r := must(New([]string{"http://first", "http://second"}, nameA, h, nil))
		answeredAtOnce := asker(t, r)
		for _, step := range [][2]string{{nameA, nameB}, {nameB, nameA}, {nameB, nameB}, {nameA, nameB}} {
			h.Store("first", step[0])
			h.Store("second", step[1])
			answers := 0
			for i := range 200 { // a change shows when its URL is next used
				if time.Sleep(time.Second); answeredAtOnce() && i >= 100 {
					answers++
				}
			}
			if reaches := r.reachesIndex(); reaches != (step[0] != step[1]) || reaches && answers != 100 {
				t.Errorf("at %v, %d of 100 were answered, and it reaches its index: %v", step, answers, reaches)
			}
		}
	})
}

func TestARelaySaysByItselfWhichIndexItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, reader := start(t, http.NotFound)
		response, err := reader.Do(must(http.NewRequestWithContext(t.Context(), http.MethodOptions, url, nil)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if name := lookup.IdentityIn(response.Header).Name(); name != "00000000000000c1" {
			t.Errorf("it names %q", name)
		}
	})
}

// A reader keeps the name of its first offer. If the index could vary that, it could later stop all readers but those of one moment.
func TestARelayOffersOneNameForLife(t *testing.T) {
	for _, expect := range []string{"", nameA} {
		synctest.Test(t, func(t *testing.T) {
			h, network := new(hosts), memnet.New(t)
			url, reader := serve(t, network, must(New([]string{"http://front"}, expect, h, nil))), network.Transport()
			for _, state := range []string{nameA, nameA + ":" + nameB, nameB + ":" + nameA} {
				h.Store("front", state)
				time.Sleep(2 * pinLifetime)
				if _, offer, err := ohttp.FetchPin(t.Context(), reader, url); err != nil || offer.From.Name() != nameA || offer.From.Cluster != state[:16] {
					t.Errorf("expecting %q, at %s it offers %+v, %v", expect, state, offer.From, err)
				}
			}
		})
	}
}

func TestAnotherIndexDoesNotMakeAPinLookStale(t *testing.T) {
	for _, cluster := range []string{nameA, nameB} {
		x := oneIndex{tally: lookup.NewTally([]string{"http://first", "http://second"}, nameA), next: wrongKey(cluster)}
		response, err := x.RoundTrip(httptest.NewRequest(http.MethodPost, "http://second"+ohttp.GatewayPath, nil))
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != (cluster == nameA) {
			t.Errorf("the refusal of index %s gives %v", cluster, err)
		}
	}
}

// wrongKey is a cluster that can open no request.
type wrongKey string

func (cluster wrongKey) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {ohttp.ProblemType}, lookup.ClusterHeader: {string(cluster)}}
	return &http.Response{StatusCode: http.StatusBadRequest, Header: header, Body: io.NopCloser(strings.NewReader(ohttp.KeyProblem))}, nil
}

func TestARelayPassesOnNothingOfAURLThatAnswersForTwoIndexesInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(hosts)
		r := must(New([]string{"http://balancer"}, "", h, nil))
		answeredAtOnce := asker(t, r)
		for _, step := range []struct {
			inTurn  string
			answers int
		}{{"a", 100}, {"aab", 2}, {"b", 0}, {"a", 0}} {
			answers := 0
			for i := range 100 {
				h.Store("balancer", string(step.inTurn[i%len(step.inTurn)]))
				if time.Sleep(time.Second); answeredAtOnce() {
					answers++
				}
			}
			if err := r.Ready(t.Context()); answers > step.answers || answers < step.answers-2 || (err == nil) != (step.answers == 100) {
				t.Errorf("%+v: %d of 100 were answered, and /ready says %v", step, answers, err)
			}
		}
	})
}

// A balancer of TCP keeps each connection to one index.
func TestARelayBehindABalancerOfTCPDoesNotSettleOnOneOfTwoIndexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(t)
		var backends []string
		for _, cluster := range []string{"a", "b"} {
			backends = append(backends, strings.TrimPrefix(network.Serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(lookup.ClusterHeader, cluster)
				w.Header().Set("Content-Type", ohttp.ResponseType)
				fmt.Fprint(w, "answer")
			})), "http://"))
		}
		var dials, inUse atomic.Int64
		dials.Store(-1) // for the stream, which these backends decline
		inUse.Store(2)
		transport := &http.Transport{DialContext: func(ctx context.Context, kind, _ string) (net.Conn, error) {
			return network.Dial(ctx, kind, backends[dials.Add(1)/2%inUse.Load()])
		}}
		defer transport.CloseIdleConnections()
		answeredAtOnce := asker(t, must(New([]string{"http://balancer"}, "", transport, nil)))
		answers := func(asks int, pause time.Duration) (n int) {
			for range asks {
				if time.Sleep(pause); answeredAtOnce() {
					n++
				}
			}
			return n
		}
		answers(1, 0)
		for range 3 { // so that it meets both
			transport.CloseIdleConnections()
			if n := answers(2, time.Second); n > 0 {
				t.Errorf("after it met a second index, %d were answered", n)
			}
		}
		if n := answers(10, time.Minute) + answers(100, time.Second); n > 0 {
			t.Errorf("later, %d were answered", n)
		}
		inUse.Store(1)
		if n := answers(100, time.Second); n > 0 {
			t.Errorf("with one index left, %d of 100 were answered", n)
		}
	})
}
