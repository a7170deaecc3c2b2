package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// nameOf makes a name of a letter.
func nameOf(letter string) string { return strings.Repeat(letter, 16) }

// manyURLs plays find URLs or relays, whose states testdata/indexes.json explains.
type manyURLs struct {
	*fakeIndex
	keys   *ohttp.Keyring
	urls   []string
	states atomic.Pointer[[]string]
	// lagging is a cluster that lacks the content, whatever its name.
	lagging string
	// editLayout, if set, changes each layout that is given.
	editLayout func(*lookup.Layout)
	// sealed counts the lookups that reached an index through a relay, direct the others, and offers the requests for a pin.
	sealed, direct, offers atomic.Int64
}

func newManyURLs(t *testing.T, states string) *manyURLs {
	m := &manyURLs{fakeIndex: newFakeIndex(t)}
	m.keys, _ = ohttp.NewKeyring(auth.Secrets{auth.FirstSet: {}}, index.OHTTPKeys{})
	for i := range len(strings.Fields(states)) {
		m.urls = append(m.urls, fmt.Sprint("http://127.0.0.1:", i))
	}
	m.leadTo(states)
	return m
}

func (m *manyURLs) makeRemoteFrom(first int) {
	for i := first; i < len(m.urls); i++ {
		m.urls[i] = fmt.Sprint("http://host.invalid:", i)
	}
}

func (m *manyURLs) leadTo(states string) { m.states.Store(new(strings.Fields(states))) }

func (m *manyURLs) reader(relayed, pinned bool, expect string) *Client {
	urls, o := m.urls, Options{Transport: m, Expect: nameOf(expect)}
	if relayed {
		urls, o.Relays = nil, urls
	}
	if pinned {
		o.Pin, o.Expect = ohttp.Pin{Key: m.keys.Offered, PrefixBits: 8, Name: o.Expect}.String(), ""
	}
	c, err := New(urls, o)
	if err != nil {
		m.Fatal(err)
	}
	m.Cleanup(c.Close)
	return c
}

func (m *manyURLs) RoundTrip(r *http.Request) (*http.Response, error) {
	place, _ := strconv.Atoi(r.URL.Port())
	state := (*m.states.Load())[place%10]
	if state == "-" {
		return nil, errors.New("refused")
	} else if state == "hung" {
		<-r.Context().Done()
	} else if strings.Contains(state, "~") {
		sleep(r.Context(), 600*time.Millisecond)
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	cluster, name, _ := strings.Cut(strings.TrimRight(state, "~^*+"), ":")
	id, w, oldRelay := lookup.Identity{Cluster: nameOf(cluster), Index: nameOf(name)}, httptest.NewRecorder(), strings.Contains(state, "*")
	switch {
	case r.URL.Path == lookup.LayoutPath:
		id.AddTo(w.Header())
		if strings.Contains(state, "+") {
			w.Header().Set(lookup.CopyHeader, "1")
		}
		layout := m.layout
		layout.Identity, layout.Groups = id, [][]string{m.urls} // which vouches for none of them
		if m.editLayout != nil {
			m.editLayout(&layout)
		}
		_ = json.NewEncoder(w).Encode(layout) // a recorder takes all
	case r.URL.Path == lookup.LookupPath:
		id.AddTo(w.Header())
		m.direct.Add(1)
		body, _ := io.ReadAll(r.Body)
		m.answer(w, body, id)
	case r.Method == http.MethodOptions:
		if w.Header().Set(ohttp.RetriesHeader, "1"); !oldRelay {
			w.Header().Set(lookup.IndexHeader, id.Name())
		}
	case r.Method == http.MethodGet:
		if m.offers.Add(1); oldRelay {
			id.Index = ""
		}
		id.AddTo(w.Header())
		w.Header().Set("Content-Type", ohttp.KeysType)
		w.Header().Set(ohttp.PrefixBitsHeader, "8")
		w.Body.Write(m.keys.Offered.Keys())
	default:
		m.sealed.Add(1)
		sealed, _ := io.ReadAll(r.Body)
		message, exchange, _ := m.keys.Open(sealed)
		inner, _ := ohttp.ParseRequest(message)
		answer := httptest.NewRecorder()
		if m.answer(answer, inner.Body, id); strings.Contains(state, "^") {
			id = lookup.Identity{}
		}
		w.Header().Set("Content-Type", ohttp.ResponseType)
		w.Body.Write(exchange.AppendResponse(nil, ohttp.Response{Status: http.StatusOK, ContentType: lookup.ContentType, From: id, Body: answer.Body.Bytes()}))
	}
	return w.Result(), nil
}

func (m *manyURLs) answer(w http.ResponseWriter, body []byte, id lookup.Identity) {
	var request lookup.Request
	if err := request.Parse(body); err != nil {
		m.Error(err)
	}
	answers := honest(request.Queries)
	for i := range answers {
		if id.Name() != nameOf("a") || id.Cluster == m.lagging {
			answers[i].Entries = nil
		}
	}
	w.Header().Set("Content-Type", lookup.ContentType)
	m.send(w, answers)
}

func outcome(t *testing.T, c *Client) string {
	switch found, err := c.Find(t.Context(), hash(1)); {
	case errors.Is(err, ErrMixedIndexes):
		return "mixed-indexes"
	case errors.Is(err, ErrUnavailable):
		return "unavailable"
	case err != nil:
		return err.Error()
	case len(found) == 0:
		return "nobody"
	}
	return "found"
}

// settledOutcome lets a reader that has met another cluster fetch its layout.
func settledOutcome(t *testing.T, c *Client) string {
	outcome(t, c)
	time.Sleep(10 * time.Second)
	return outcome(t, c)
}

// The TypeScript client is tested with the same cases.
func TestAReaderKeepsOneIndexForLife(t *testing.T) {
	var table struct {
		Cases map[string]struct {
			Way, Expect                string
			Pin, FirstIsLocal, Private bool
			Steps                      []struct{ URLs, Want string }
		}
	}
	data, err := os.ReadFile("testdata/indexes.json")
	if err := errors.Join(err, json.Unmarshal(data, &table)); err != nil || len(table.Cases) == 0 {
		t.Fatal(err)
	}
	for name, test := range table.Cases {
		for _, way := range slices.DeleteFunc([]string{"index", "relay"}, func(way string) bool { return test.Way != "" && test.Way != way }) {
			synctest.Test(t, func(t *testing.T) {
				m := newManyURLs(t, test.Steps[0].URLs)
				if test.FirstIsLocal {
					m.makeRemoteFrom(1)
				}
				c := m.reader(way == "relay", test.Pin, test.Expect)
				for _, step := range test.Steps {
					m.leadTo(step.URLs)
					got := "unavailable"
					for tries := 0; tries == 0 || tries < 5 && got == "unavailable" && got != step.Want; tries++ {
						got = outcome(t, c)
						time.Sleep(10 * time.Second)
					}
					if got != step.Want || test.Private && got != "found" && m.direct.Load() > 0 {
						t.Errorf("%s, by %s, at %q: got %s after sending %d lookups, want %s", name, way, step.URLs, got, m.direct.Load(), step.Want)
					}
				}
			})
		}
	}
}

// Expected to fail: this shows a known issue, and reports when that is gone. Cluster b was restored with --same-index
// while a still runs, and lacks what a has acknowledged since. A balancer leads to each in turn.
func TestKnownIssueAReaderOfAnIndexAndItsSameIndexCopyGivesAnswersOfEach(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := newManyURLs(t, "a")
			m.lagging = nameOf("b")
			c := m.reader(relayed, relayed, "a")
			var got []string
			for _, cluster := range []string{"a", "b:a", "a"} {
				m.leadTo(cluster)
				got = append(got, settledOutcome(t, c))
			}
			if !slices.Equal(got, []string{"found", "nobody", "found"}) {
				t.Errorf("relayed %v: got %v. If the bug is gone, take it out of docs/known-issues.md and of docs/client.md", relayed, got)
			}
		})
	}
}

// An index that could stop a reader's requests, or add to them, would learn which they are.
func TestTheNameInAnEncapsulatedAnswerChangesNothingThatTheIndexSees(t *testing.T) {
	for _, expect := range []string{"", "a"} {
		synctest.Test(t, func(t *testing.T) {
			m := newManyURLs(t, "a")
			c := m.reader(true, true, expect)
			for i, state := range strings.Fields("a b a a^ b^ a^* a") {
				m.leadTo(state)
				if got := outcome(t, c); m.sealed.Load() != int64(i+1) || m.offers.Load() > 0 {
					t.Fatalf("expecting %q, at %s it got %s, after %d lookups and %d requests for a pin", expect, state, got, m.sealed.Load(), m.offers.Load())
				}
			}
		})
	}
}

func TestANameMustBeWellFormedAndAgreeWithThePin(t *testing.T) {
	pin := ohttp.Pin{Name: nameOf("a")}.String()
	for _, o := range []Options{{Expect: "a"}, {Expect: nameOf("A")}, {Expect: nameOf("b"), Pin: pin}, {Pin: pin + "a"}, {Pin: "hdx1" + pin[4:]}} {
		if c, err := New([]string{"http://index.invalid"}, o); err == nil {
			c.Close()
			t.Errorf("%+v was accepted", o)
		}
	}
}

func TestALocalServerThatIsDeadOrHungDoesNotKeepAReaderFromStarting(t *testing.T) {
	for states, limit := range map[string]time.Duration{"a a -": 100 * time.Millisecond, "a a hung": 2 * time.Second} {
		for _, expect := range []string{"", "a"} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now() // by the bubble's clock
				if got := outcome(t, newManyURLs(t, states).reader(false, false, expect)); got != "found" || time.Since(began) > limit {
					t.Errorf("at %q, expecting %q: %s after %v", states, expect, got, time.Since(began))
				}
			})
		}
	}
}
