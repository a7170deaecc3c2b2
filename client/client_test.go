package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/metadata"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

type responder = func(x *fakeIndex, w http.ResponseWriter, r *http.Request, queries []lookup.Query)

func refuse(why lookup.Status) responder {
	return func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
		x.send(w, refused(q, why))
	}
}

// lie changes honest answers.
func lie(change func([]lookup.Answer) []lookup.Answer) responder {
	return func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
		x.send(w, change(honest(q)))
	}
}

func raw(code int, contentType, body string) responder {
	return func(_ *fakeIndex, w http.ResponseWriter, _ *http.Request, _ []lookup.Query) {
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(code)
		fmt.Fprint(w, body)
	}
}

// faults are ways for a node to fail, with the error that a reader gets if all nodes fail so.
var faults = map[string]struct {
	respond responder
	want    error
}{
	"overloaded":   {refuse(lookup.Overloaded), ErrOverloaded},
	"unavailable":  {refuse(lookup.Unavailable), ErrUnavailable},
	"frozen":       {func(_ *fakeIndex, _ http.ResponseWriter, r *http.Request, _ []lookup.Query) { <-r.Context().Done() }, ErrUnavailable},
	"proxy's 404":  {raw(404, "text/html", "not found"), ErrUnavailable},
	"proxy's 429":  {raw(429, "text/html", ""), ErrOverloaded},
	"empty body":   {raw(200, lookup.ContentType, ""), ErrUnavailable},
	"cut short":    {raw(200, lookup.ContentType, "\x00\x00\x01\x00\x01"), ErrUnavailable},
	"vast frame":   {raw(200, lookup.ContentType, "\xff\xff\xff\xff"), ErrUnavailable},
	"garbage":      {raw(200, lookup.ContentType, "\x00\x00\x00\x02\x01\x09"), ErrBadAnswer},
	"no answer":    {lie(func([]lookup.Answer) []lookup.Answer { return nil }), ErrUnavailable},
	"stray answer": {lie(func([]lookup.Answer) []lookup.Answer { return []lookup.Answer{{ID: 999}} }), ErrBadAnswer},
}

// fail makes the given nodes respond so.
func (x *fakeIndex) fail(respond responder, nodes ...int) {
	x.change(func() {
		x.respond = func(w http.ResponseWriter, r *http.Request, node int, queries []lookup.Query) {
			if slices.Contains(nodes, node) {
				respond(x, w, r, queries)
			} else {
				x.send(w, honest(queries))
			}
		}
	})
}

func TestFailuresAreNeverEmptyAnswers(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			overBoth(t, func(t *testing.T, x *fakeIndex) {
				x.fail(fault.respond, 0, 1, 2)
				if records, err := x.client(0, Options{Timeout: 2 * time.Second}).Find(t.Context(), hash(1)); !errors.Is(err, fault.want) {
					t.Errorf("all nodes fail: %v, %v", records, err)
				}
				x.fail(fault.respond, 0, 2)
				c := x.client(0, Options{})
				for i := stored - 10; i < stored+10; i++ {
					x.wantTruth(c, i)
				}
			})
		})
	}
}

func TestConcurrentLookupsShareRequests(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		c := x.client(0, Options{})
		var lookups sync.WaitGroup
		x.change(func() { // so the index answers none until all are under way
			for i := range 2 * stored {
				lookups.Add(1)
				c.FindAsync(hash(i), func(records []Record, err error) {
					x.check(i, records, err)
					lookups.Done()
				})
			}
		})
		lookups.Wait()
		if requests := len(x.take()); requests > stored {
			t.Errorf("%d requests for %d lookups", requests, 2*stored)
		}
	})
}

func TestPrefixLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			claimed uint64
			options Options
			bits    uint8
		}{
			{0, Options{}, 0},
			{stored, Options{}, 8},
			{stored, Options{Candidates: 256}, 4},
			{stored, Options{Exact: true}, 96},
			{60e9, Options{}, 32},
			{1<<64 - 1, Options{}, 32},
			{1<<64 - 1, Options{MaxPrefixBits: 10}, 10},
			{1<<64 - 1, Options{Pin: "hdx1.36." + strings.Repeat("A", 44)}, 36},
			{1<<64 - 1, Options{Pin: "hdx1.36." + strings.Repeat("A", 44), MaxPrefixBits: 32}, 32},
		} {
			x := newFakeIndex(t)
			x.layout.Keys = test.claimed
			x.wantTruth(x.client(0, test.options), 1)
			if bits := x.take()[0].queries[0].Bits; bits != test.bits {
				t.Errorf("%+v: a prefix of %d bits", test, bits)
			}
		}
	})
}

func TestPrefixFollowsAGrowingIndex(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		x.layout.Keys = 1
		x.fail(func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
			x.change(func() { x.layout.Keys = stored })
			if len(q) > 0 && q[0].Bits < 8 {
				x.send(w, refused(q, lookup.TooLarge))
			} else {
				x.send(w, honest(q))
			}
		}, 0, 1, 2)
		x.wantTruth(x.client(0, Options{}), 1)
		x.take()
		if _, err := x.client(0, Options{MaxPrefixBits: 7}).Find(t.Context(), hash(1)); !errors.Is(err, ErrTooLarge) {
			t.Errorf("with a cap that is too short: %v", err)
		}
		for _, r := range x.take() {
			if bits := r.queries[0].Bits; bits > 7 {
				t.Errorf("past the cap, it asked for %d bits", bits)
			}
		}
	})
}

// marking puts a marker in place of the entries of hash 0.
func marking(marker func(index.Key) lookup.Entry) responder {
	return lie(func(answers []lookup.Answer) []lookup.Answer {
		for _, a := range answers {
			if i := slices.IndexFunc(a.Entries, func(e lookup.Entry) bool { return e.Key == key(0) }); i >= 0 {
				a.Entries[i] = marker(key(0))
			}
		}
		return answers
	})
}

func TestAMarkedKeyFailsNoOtherLookup(t *testing.T) {
	neighbour, absent := 1, stored
	for key(neighbour)[0] != key(0)[0] {
		neighbour++
	}
	for key(absent)[0] != key(0)[0] {
		absent++
	}
	for want, marker := range map[error]func(index.Key) lookup.Entry{ErrTooLarge: lookup.Withheld, ErrDenied: lookup.Denied} {
		overBoth(t, func(t *testing.T, x *fakeIndex) {
			x.fail(marking(marker), 0, 1, 2)
			c := x.client(0, Options{})
			x.wantTruth(c, neighbour)
			x.wantTruth(c, absent)
			if records, err := c.Find(t.Context(), hash(0)); !errors.Is(err, want) {
				t.Errorf("got %v, %v, want %v", records, err, want)
			}
		})
	}
}

// inMemory reaches a fake index without connections, and so without streams.
type inMemory struct{ *fakeIndex }

func (m inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	m.serve(w, r, slices.Index(m.urls, "http://"+r.URL.Host))
	return w.Result(), r.Context().Err()
}

func TestTrafficIsTheSameForAWholeBucket(t *testing.T) {
	// Hash 0, another stored hash of its bucket, and one of its bucket that is not stored.
	wanted := []int{0}
	for i := 1; len(wanted) < 3; i++ {
		if key(i)[0] == key(0)[0] && (len(wanted) == 1 || i >= stored) {
			wanted = append(wanted, i)
		}
	}
	touchHashZero := func(change func(*lookup.Entry)) responder {
		return lie(func(answers []lookup.Answer) []lookup.Answer {
			for _, a := range answers {
				change(&a.Entries[slices.IndexFunc(a.Entries, func(e lookup.Entry) bool { return e.Key == key(0) })])
			}
			return answers
		})
	}
	servers := map[string]responder{
		"honest":             touchHashZero(func(*lookup.Entry) {}),
		"damages one":        touchHashZero(func(e *lookup.Entry) { e.Value = make([]byte, 16) }),
		"says one has more":  touchHashZero(func(e *lookup.Entry) { e.More = true }),
		"names one not held": touchHashZero(func(e *lookup.Entry) { e.Generation = 99 }),
		"bucket is too full": refuse(lookup.TooLarge),
		"withholds one":      marking(lookup.Withheld),
		"denies one":         marking(lookup.Denied),
	}
	for name, fault := range faults {
		servers[name] = fault.respond
	}
	for name, respond := range servers {
		for _, recordsBytes := range []int{0, 700, 1 << 20} { // none, some and all
			spoilt := name == "damages one" || name == "names one not held" && recordsBytes > 0
			traffic := map[carrier][][]seenRequest{}
			for _, i := range wanted {
				for _, carrier := range []carrier{posts, streams} {
					over(t, carrier, func(t *testing.T, x *fakeIndex) {
						x.fail(respond, 0, 1, 2)
						x.upgradeTakes = time.Millisecond / 7 // or a new stream would race with the POSTs that stand in for it
						c := x.client(0, Options{RecordsBytes: recordsBytes})
						time.Sleep(time.Second / 3)
						if size, complete := c.RecordsHeld(); (size > 0) != (recordsBytes > 0) || complete != (recordsBytes > 700) {
							t.Errorf("with room for %d bytes it holds %d, and complete is %v", recordsBytes, size, complete)
						}
						for range 2 { // the second shows what the first has done to the connections
							switch records, err := c.Find(t.Context(), hash(i)); {
							case spoilt && i == 0:
								if !errors.Is(err, ErrBadAnswer) {
									t.Errorf("%s: the spoilt hash gave %v", name, err)
								}
							case spoilt || name == "honest":
								x.check(i, records, err)
							}
							time.Sleep(10 * time.Second)
						}
						traffic[carrier] = append(traffic[carrier], x.take())
					})
				}
			}
			for carrier, seen := range traffic {
				if len(seen[0]) == 0 || !reflect.DeepEqual(seen[0], seen[1]) || !reflect.DeepEqual(seen[0], seen[2]) {
					t.Errorf("%s, by %s: the traffic differs: %v", name, carrier, seen)
				}
			}
		}
	}
}

func TestAnyShareOfTheRecordsGivesTheSameAnswers(t *testing.T) {
	for _, options := range []Options{{RecordsBytes: 1}, {RecordsBytes: 700}, {RecordsBytes: 1 << 20}, {RecordsBytes: 1 << 20, Candidates: 2048}, {Candidates: 2048}} {
		overBoth(t, func(t *testing.T, x *fakeIndex) {
			c := x.client(0, options)
			var answered atomic.Int64
			synctest.Wait()
			for i := stored - 50; i < stored+10; i++ {
				c.FindAsync(hash(i), func(records []Record, err error) { x.check(i, records, err); answered.Add(1) })
			}
			if time.Sleep(time.Second); answered.Load() != 60 {
				t.Errorf("%d lookups ended", answered.Load())
			}
		})
	}
}

func TestFrozenReplicaCostsOneHedgeAndIsUsedAgainLater(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		preferred := lookup.Preferred(index.Bucket(key(1), 8).First.Slot(), 3, 1)
		c := x.client(0, Options{})
		took := func() time.Duration {
			start := time.Now()
			x.wantTruth(c, 1)
			return time.Since(start)
		}
		lone := took()
		thawed := make(chan struct{})
		x.fail(func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
			<-thawed
			x.send(w, honest(q))
		}, preferred)
		if hedged, later := took(), took(); lone != 0 || hedged != 10*time.Millisecond || later != 0 {
			t.Errorf("on the simulated clock, lookups took %v, then %v, then %v", lone, hedged, later)
		}
		x.fail(nil)
		time.Sleep(time.Second)
		close(thawed)
		time.Sleep(time.Second)
		took()
		synctest.Wait()
		x.take()
		took()
		if x.take()[0].node != preferred {
			t.Error("the replica is still passed over")
		}
	})
}

func TestReplicaThatIsBehindIsPassedOver(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		preferred := lookup.Preferred(index.Bucket(key(1), 8).First.Slot(), 3, 1)
		x.fail(func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
			w.Header().Set(lookup.BehindHeader, "1")
			x.send(w, honest(q))
		}, preferred)
		c := x.client(0, Options{})
		for i := range 20 {
			x.wantTruth(c, 1)
			time.Sleep(100 * time.Millisecond)
			if asked := x.take()[0].node == preferred; asked != (i%10 == 0) {
				t.Errorf("lookup %d: asked is %v", i, asked)
			}
		}
	})
}

func TestHotKeyIsSharedAndSpread(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		x.fail(stall(time.Millisecond), 0, 1, 2)
		c := x.client(0, Options{})
		var answered atomic.Int64
		for range 3000 {
			c.FindAsync(hash(1), func(records []Record, err error) { x.check(1, records, err); answered.Add(1) })
		}
		time.Sleep(time.Second)
		if answered.Load() != 3000 {
			t.Errorf("%d lookups ended", answered.Load())
		}
		var requests [3]int
		for _, r := range x.take() {
			requests[r.node]++
			if len(r.queries) != 1 {
				t.Errorf("%d queries for one bucket in a request", len(r.queries))
			}
		}
		// A request holds 256 lookups at most, and each replica's first holds one.
		if slices.Min(requests[:]) < 3 {
			t.Errorf("the replicas got %v requests", requests)
		}
	})
}

func TestWhichNodesAreAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			given   int
			options Options
			change  func(*fakeIndex)
			want    []int
		}{
			"a node's URL":    {want: []int{0, 1, 2}},
			"a load balancer": {given: 3, want: []int{3}},
			"only given":      {options: Options{OnlyGivenURLs: true}, want: []int{0}},
			"a path is named": {change: func(x *fakeIndex) { x.layout.Groups = [][]string{{x.urls[0], x.urls[1] + "/admin?"}} }, want: []int{0}},
		} {
			x := newFakeIndex(t)
			if test.change != nil {
				test.change(x)
			}
			c := x.client(test.given, test.options)
			for i := range 40 {
				x.wantTruth(c, i)
			}
			var asked []int
			for _, r := range x.take() {
				asked = append(asked, r.node)
			}
			slices.Sort(asked)
			if !slices.Equal(slices.Compact(asked), test.want) {
				t.Errorf("%s: asked %v", name, asked)
			}
		}
	})
}

func TestNewMapIsFollowed(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		c := x.client(0, Options{})
		x.wantTruth(c, 1)
		x.change(func() { x.layout.MapVersion, x.layout.Groups = 2, [][]string{x.urls[3:]} })
		for range 2 {
			time.Sleep(2 * refreshEvery)
			x.take()
			x.wantTruth(c, 1)
		}
		if node := x.take()[0].node; node != 3 {
			t.Errorf("asked node %d", node)
		}
	})
}

func TestCloseAndCancel(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		x.fail(faults["frozen"].respond, 0, 1, 2)
		c := x.client(0, Options{Timeout: time.Hour})
		var closed error
		c.FindAsync(hash(1), func(_ []Record, err error) { closed = err })
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, canceled := c.Find(ctx, hash(1))
		c.Close()
		if _, late := c.Find(t.Context(), hash(1)); !errors.Is(canceled, context.DeadlineExceeded) || !errors.Is(closed, ErrClosed) || !errors.Is(late, ErrClosed) {
			t.Errorf("got %v, %v and %v", canceled, closed, late)
		}
	})
}

func TestOpenerFollowsRecordsAndExtendedProviders(t *testing.T) {
	chain, contextual := seal.Extended{ID: "chain", Addrs: []string{"a"}}, seal.Extended{ID: "contextual", Addrs: []string{"b"}, Metadata: []byte("its own")}
	p := seal.Provider{ID: "main", Extended: []seal.Extended{{ID: "main"}, chain, {ID: "no address"}}}
	moved := p
	moved.Addrs = []string{"new"}
	for _, format := range []index.Format{index.IPNI, index.Compact} {
		var o opener
		for _, test := range []struct {
			p    seal.Provider
			c    seal.Context
			want string
		}{
			{p, seal.Context{Metadata: []byte("m")}, "main[] m;chain[a] m;"},
			{moved, seal.Context{Metadata: []byte("m")}, "main[new] m;chain[a] m;"},
			{p, seal.Context{Metadata: []byte("n"), Extended: []seal.Extended{contextual}}, "main[] n;contextual[b] its own;chain[a] n;"},
			{p, seal.Context{Metadata: []byte("n"), Extended: []seal.Extended{contextual}, Override: true}, "main[] n;contextual[b] its own;"},
		} {
			e := entry(format, 1, test.p, test.c)
			records, err := o.open(format, seal.ContentHash(hash(1)), key(1), []lookup.Entry{e}, time.Time{})
			var got strings.Builder
			for i, r := range records {
				if r.Advertiser == peer.ID("main") && r.Extended == (i > 0) {
					fmt.Fprintf(&got, "%s%v %s;", string(r.Provider), r.Addrs, r.Metadata)
				}
			}
			if err != nil || got.String() != test.want {
				t.Errorf("got %q, %v, want %q", got.String(), err, test.want)
			}
			// A server that moves an entry to another key must not get past the remembered record.
			e.Key = key(2)
			if _, err := o.open(format, seal.ContentHash(hash(2)), key(2), []lookup.Entry{e}, time.Time{}); !errors.Is(err, ErrBadAnswer) {
				t.Errorf("a moved entry gave %v", err)
			}
		}
	}
}

func threeProtocols(t testing.TB) []byte {
	all := metadata.Default.New(&metadata.Bitswap{}, &metadata.GraphsyncFilecoinV1{PieceCID: cid.NewCidV1(cid.Raw, hash(1))}, &metadata.IpfsGatewayHttp{})
	encoded, err := all.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestProtocols(t *testing.T) {
	want := []string{"transport-bitswap", "transport-graphsync-filecoinv1", "transport-ipfs-gateway-http", "0x300000"}
	if got := (Record{Metadata: append(threeProtocols(t), 0x80, 0x80, 0xc0, 1, 1, 'x')}).Protocols(); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func FuzzProtocols(f *testing.F) {
	f.Add(threeProtocols(f))
	f.Fuzz(func(t *testing.T, metadata []byte) {
		defer fuzzing.Bound(t, len(metadata))()
		if names := (Record{Metadata: metadata}).Protocols(); len(names) > len(metadata) {
			t.Errorf("%d protocols in %d bytes", len(names), len(metadata))
		}
	})
}

// replay answers every request with the same bytes.
type replay struct{ layout, frames []byte }

func (p replay) RoundTrip(r *http.Request) (*http.Response, error) {
	body := p.frames
	if r.URL.Path == lookup.LayoutPath {
		body = p.layout
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {lookup.ContentType}}, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func FuzzLyingServer(f *testing.F) {
	var frames bytes.Buffer
	new(fakeIndex).send(&frames, honest([]lookup.Query{{Key: key(1), Bits: 11}}))
	f.Add([]byte(`{"keys":9,"groups":[["http://a","http://b"]],"shards":[{"last":65535,"group":0}]}`), frames.Bytes())
	f.Fuzz(func(t *testing.T, layout, frames []byte) {
		defer fuzzing.Bound(t, len(layout)+len(frames))()
		c, _ := New([]string{"http://a"}, Options{Transport: replay{layout, frames}})
		defer c.Close()
		records, _ := c.Find(t.Context(), hash(1))
		for _, r := range records {
			if r.Provider != provider.ID || string(r.ContextID) != "1" {
				t.Errorf("forged %+v", r)
			}
		}
	})
}

func TestClientPullsInNoServerCode(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for dependency := range strings.FieldsSeq(string(out)) {
		own, ours := strings.CutPrefix(dependency, "github.com/hushdex/hushdex/internal/")
		heavy := slices.ContainsFunc([]string{"pebble", "raft", "prometheus", "fasthttp", "go-libipni", "libp2p/p2p", "cobra"},
			func(name string) bool { return strings.Contains(dependency, name) })
		if heavy || ours && !slices.Contains([]string{"access/bearer", "platform/codec", "platform/yield", "index/envelope", "index", "seal", "proto/lookup", "records", "records/shared", "route", "ohttp", "ohttp/x25519", "stream", "platform/dial", "platform/proxy", "platform/socket", "platform/spacing", "platform/race", "platform/redact"}, own) {
			t.Errorf("the client imports %s", dependency)
		}
	}
}

func stall(d time.Duration) responder {
	return func(x *fakeIndex, w http.ResponseWriter, _ *http.Request, q []lookup.Query) {
		time.Sleep(d)
		x.send(w, honest(q))
	}
}

func TestNoRefusalEndsTheWaitForASlowReplica(t *testing.T) {
	for refuser := range 4 {
		overBoth(t, func(t *testing.T, x *fakeIndex) {
			x.layout.Groups = append(x.layout.Groups, x.urls[3:])
			x.respond = func(w http.ResponseWriter, r *http.Request, node int, q []lookup.Query) {
				if node == refuser {
					refuse(lookup.Unavailable)(x, w, r, q)
				} else {
					stall(2*time.Second)(x, w, r, q)
				}
			}
			c := x.client(0, Options{})
			x.wantTruth(c, 1)
		})
	}
}

func TestAStallTakesFewConnections(t *testing.T) {
	overBoth(t, func(t *testing.T, x *fakeIndex) {
		x.fail(stall(2*time.Second), 3)
		c := x.client(3, Options{})
		var answered atomic.Int64
		for i := range 1000 {
			c.FindAsync(hash(i), func(records []Record, err error) { x.check(i, records, err); answered.Add(1) })
			time.Sleep(time.Millisecond)
		}
		if n := len(x.take()); n > 16 {
			t.Errorf("%d requests at once", n)
		}
		if time.Sleep(DefaultTimeout); answered.Load() != 1000 {
			t.Errorf("%d lookups ended", answered.Load())
		}
	})
}
