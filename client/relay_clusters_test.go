package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// manyRelays makes one relay look like several. Each state is a cluster. "-" is a relay that is down, and "~" marks a slow one.
type manyRelays struct {
	urls   []string
	states atomic.Pointer[[]string]
	relay  *url.URL
	next   http.RoundTripper
}

func (m *manyRelays) RoundTrip(r *http.Request) (*http.Response, error) {
	state := (*m.states.Load())[slices.Index(m.urls, r.URL.String())]
	if state == "-" {
		return nil, errors.New("refused")
	} else if strings.HasSuffix(state, "~") {
		time.Sleep(600 * time.Millisecond)
	}
	r = r.Clone(r.Context())
	r.URL = m.relay
	response, err := m.next.RoundTrip(r)
	if err == nil {
		response.Header.Set(lookup.ClusterHeader, state[:1])
	}
	return response, err
}

// The TypeScript client is tested with the same cases.
func TestAnAnswerNeedsMostRelaysToAgree(t *testing.T) {
	var cases map[string][]struct{ Relays, Soon, Want string }
	data, err := os.ReadFile("testdata/relays.json")
	if err := errors.Join(err, json.Unmarshal(data, &cases)); err != nil {
		t.Fatal(err)
	}
	wants := map[string]error{"answer": nil, "mixed-indexes": ErrMixedIndexes, "unavailable": ErrUnavailable}
	for name, steps := range cases {
		for _, content := range []int{-1, 1} {
			synctest.Test(t, func(t *testing.T) {
				g := newFakeGateway(t)
				g.onePin = true
				m := &manyRelays{next: g.network.Transport()}
				m.relay, _ = url.Parse(g.relay)
				for i := range len(strings.Fields(steps[0].Relays)) {
					m.urls = append(m.urls, fmt.Sprint("http://127.0.0.1/", i))
				}
				c := g.client(0, Options{Relays: m.urls, Transport: m})
				for _, step := range steps {
					m.states.Store(new(strings.Fields(step.Relays)))
					if step.Soon != "" {
						time.AfterFunc(time.Second, func() { m.states.Store(new(strings.Fields(step.Soon))) })
					}
					found, err := c.Find(t.Context(), hash(content))
					if (len(found) > 0) != (err == nil && content > 0) || step.Want != "" && !errors.Is(err, wants[step.Want]) {
						t.Errorf("%s, at %q: %d records, %v", name, step.Relays, len(found), err)
					}
					time.Sleep(10 * time.Second)
				}
			})
		}
	}
}
