package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// A namingIndex speaks protocol 6 by POST, and names every provider.
type namingIndex struct {
	*fakeIndex
	sync.Mutex
	// span goes with each reply, and number names the provider. With old it refuses the protocol.
	span   lookup.Span
	number index.ProviderNumber
	old    bool
	sent   []string
}

func (x *namingIndex) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x.Lock()
	defer x.Unlock()
	body, _ := io.ReadAll(r.Body)
	var request lookup.Request
	switch {
	case r.URL.Path == lookup.LayoutPath:
		layout := x.layout
		layout.Cluster, layout.Protocol = lookup.FormatName(1), lookup.Protocol6
		_ = json.NewEncoder(w).Encode(layout) // the client may have gone
	case r.URL.Path == records.ProvidersPath:
		update, _ := records.RespondWithProviders(nil, fakeRecords{}, body)
		w.Write(update)
	case request.Parse(body) != nil || x.old && request.Protocol == lookup.Protocol6:
		w.WriteHeader(http.StatusBadRequest)
	case len(request.Queries) > 0:
		x.sent = append(x.sent, fmt.Sprint(request.Protocol))
		w.Header().Set("Content-Type", lookup.ContentType)
		w.Write(x.frame(&request))
	}
}

func (x *namingIndex) frame(request *lookup.Request) []byte {
	var preamble []byte
	held := lookup.Held{Flat: request.Protocol == lookup.Protocol6}
	if held.Flat {
		preamble = lookup.Preamble{Span: x.span, Named: true}.Append(nil)
	}
	var w lookup.BucketWriter
	w.BeginFor(nil, 0, &held)
	for _, e := range honest(request.Queries)[0].Entries {
		if held.Flat {
			e.Provider, e.ProviderNumber = nil, x.number
		}
		w.Add(&e)
	}
	frame := lookup.Reply{Bucket: w.End()}.AppendWith(lookup.BeginFrame4(nil, lookup.Header{Format: index.Compact}), preamble)
	lookup.EndFrame(frame)
	return frame
}

func TestWhatFollowsAReplyOfProtocol6IsTheSameForAHitAndAMiss(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*namingIndex)
		sent  []string
		fails bool
	}{
		"a sound reply":           {func(*namingIndex) {}, []string{"6"}, false},
		"another span":            {func(x *namingIndex) { x.span.First++ }, []string{"6", "4"}, false},
		"an older server":         {func(x *namingIndex) { x.old = true }, []string{"4"}, false},
		"a provider that is lost": {func(x *namingIndex) { x.number++ }, []string{"6"}, true},
	} {
		for _, wanted := range []int{1, stored} {
			synctest.Test(t, func(t *testing.T) {
				x := &namingIndex{fakeIndex: newFakeIndex(t), span: lookup.Span{Cluster: 1, First: 1, Ends: []lookup.EpochEnd{{Epoch: 1, Last: 1}}}, number: 1}
				client, err := New([]string{x.network.Serve(x)}, Options{Transport: struct{ http.RoundTripper }{x.network.Transport()}})
				if err != nil {
					t.Fatal(err)
				}
				defer client.Close()
				for i := range 64 {
					x.wantTruth(client, i)
				}
				time.Sleep(records.SettleTime + time.Second)
				x.Lock()
				x.sent = nil
				c.spoil(x)
				x.Unlock()
				found, err := client.Find(t.Context(), hash(wanted))
				if !c.fails || wanted == stored {
					x.check(wanted, found, err)
				} else if err == nil {
					t.Errorf("%s gave %v", name, found)
				}
				if synctest.Wait(); !slices.Equal(x.sent, c.sent) {
					t.Errorf("after %s, hash %d is answered in protocols %v, want %v", name, wanted, x.sent, c.sent)
				}
			})
		}
	}
}
