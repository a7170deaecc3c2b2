package fetch

import (
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/memnet"
)

// sites are addresses in a bubble, whose handlers can be replaced. The first is the client's primary.
type sites struct {
	*Client
	t        *testing.T
	addrs    []multiaddr.Multiaddr
	handlers sync.Map
}

func newSites(t *testing.T, c *chain, count int) *sites {
	wires, n, s := memnet.New(t), NewNetwork(Options{}), &sites{t: t}
	n.web = n.httpClient(wires.Dial)
	for i := range count {
		s.set(i, down)
		s.addrs = append(s.addrs, must(maurl.FromURL(must(url.Parse(wires.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			h, _ := s.handlers.Load(i)
			h.(http.HandlerFunc)(w, r)
		})))))))
	}
	t.Cleanup(n.Close)
	s.Client = n.Client(c.id, s.addrs...)
	s.set(0, c.at(adPath))
	s.follow(c.head)
	return s
}

func down(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func (s *sites) set(i int, h http.HandlerFunc) { s.handlers.Store(i, h) }

func (s *sites) poll() {
	_, _ = s.Head(s.t.Context(), cid.Undef)
	s.OtherHeads(s.t.Context(), cid.Undef)
}

func (s *sites) follow(head cid.Cid) {
	s.poll()
	s.Follow(head, head != s.followed)
}

// wantAbsence checks how a block is reported that no address has.
func (s *sites) wantAbsence(kind error) {
	s.t.Helper()
	_, err := s.Advertisement(s.t.Context(), linkFor(false))
	wantKind(s.t, err, kind)
}

// frozen serves c with its present head.
func (c *chain) frozen() http.HandlerFunc {
	head := c.signedHead()
	return func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "head" {
			_, _ = w.Write(head)
		} else {
			c.at(adPath)(w, r)
		}
	}
}

func TestOnlyAnAddressThatSpeaksForThePublisherSaysWhatIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.wantAbsence(ErrMissing)

		// A relay gains nothing by a new head, however long the primary is down, nor with another worker.
		c.extend()
		s.set(0, down)
		s.set(1, c.frozen())
		for range 2 {
			s.follow(c.head)
			s.wantAbsence(ErrRefused)
			time.Sleep(24 * time.Hour)
		}
		next := &sites{t: t, Client: s.network.Client(c.id, s.addrs[1])}
		next.Recall(s.Addrs()...)
		next.follow(c.head)
		next.wantAbsence(ErrRefused)

		s.set(0, c.frozen())
		s.follow(c.head)
		s.wantAbsence(ErrMissing)

		// The publisher moves. The copy that it leaves behind no longer speaks, and the new address does in time.
		s.set(1, c.at(adPath))
		for range 2 {
			s.follow(c.extend())
			s.wantAbsence(ErrRefused)
			time.Sleep(40 * time.Minute)
		}
		s.follow(c.extend())
		s.wantAbsence(ErrMissing)
	})
}

func TestRelayDoesNotConfirmTheWordOfAPrimaryThatServesNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.set(0, status(http.StatusNotFound))
		s.set(1, c.at(adPath))
		must(s.Advertisement(t.Context(), c.head))
		s.wantAbsence(ErrRefused)
	})
}

func TestAnAddressOnAListedMachineForksOnlyOnceThoseInUseAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, earlier := newChain(cid.DagJSON), newChain(cid.DagCBOR)
		c.extend()
		earlier.extend()
		s := newSites(t, c, 3)
		s.set(2, earlier.at(adPath))
		s.candidates[2].hostNamed = true
		wantAfter := func(wait time.Duration, want bool, when string) {
			t.Helper()
			s.poll()
			time.Sleep(wait)
			if got := s.MayFork(t.Context(), earlier.head, true); got != want {
				t.Fatalf("%s: %v", when, got)
			}
		}
		wantAfter(time.Hour, false, "while the primary answers")
		s.set(0, down)
		wantAfter(10*time.Second, false, "in a short outage")
		wantAfter(time.Minute, true, "in a long one")
		s.set(0, c.at(adPath))
		if s.MayFork(t.Context(), earlier.head, true) {
			t.Fatal("the primary is back, and was not asked")
		}
		s.set(0, down)
		s.set(1, c.at(adPath))
		s.follow(c.extend())
		wantAfter(time.Minute, false, "while the address that the publisher has moved to answers")
	})
}

func TestOnlyTheBlockItselfIsPastALimit(t *testing.T) {
	c := newChain(cid.DagJSON)
	block := make([]byte, MaxNodeSize+1)
	id := c.putBytes(block)
	_, err := c.serve(t).Advertisement(t.Context(), id)
	wantKind(t, err, ErrLimit)
	block[0]++
	_, err = c.serve(t).Advertisement(t.Context(), id)
	if wantKind(t, err, ErrCorrupt); !strings.Contains(err.Error(), "1048576 bytes") {
		t.Fatal(err)
	}
}

func TestOnlyTheVerySiteThatIsListedIsAuthenticated(t *testing.T) {
	const plain, named = "/ip4/192.0.2.1/tcp/443/https", "/ip4/192.0.2.1/tcp/443/tls/sni/a.example/http"
	for _, tc := range []struct {
		listed, announced string
		want              bool
	}{
		{plain, "/ip4/192.0.2.1/tcp/443/tls/http", true},
		{named, named, true},
		{"/dns4/a.example/tcp/443/https", "/dns/a.example/tcp/443/tls/sni/a.example/http", true},
		{plain, named, false},
		{named, plain, false},
		{named, "/ip4/192.0.2.1/tcp/443/tls/sni/b.example/http", false},
		{named, "/ip4/192.0.2.2/tcp/443/tls/sni/a.example/http", false},
		{plain, "/ip4/192.0.2.1/tcp/443/tls/sni/bücher.example/http", false},
	} {
		if sameServer(multiaddr.StringCast(tc.listed), multiaddr.StringCast(tc.announced)) != tc.want {
			t.Errorf("%+v", tc)
		}
	}
}

func TestSNIThatIsNotASCIIDoesNotChangeWhoIsDialed(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	addr := strings.Replace(listen(t, c.at(adPath)).String(), "/http", "/sni/１２７.0.0.２/http", 1)
	wantHead(t, localNetwork(t).Client(c.id, multiaddr.StringCast(addr)), c.head)
}

func TestAuthenticatedAddressThatIsNotPrimaryForksOnlyIfAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leftover := newChain(cid.DagJSON), newChain(cid.DagCBOR)
		c.extend()
		leftover.extend()
		s := newSites(t, c, 2)
		s.candidates[1].named = true
		s.set(1, leftover.at(adPath))
		s.set(0, down)
		for range 2 {
			if wantHead(t, s.Client, leftover.head); s.MayFork(t.Context(), leftover.head, false) || !s.MayFork(t.Context(), leftover.head, true) {
				t.Fatal("the announce does not decide")
			}
			time.Sleep(time.Hour)
		}
	})
}

func TestCopyOfTheLastHeadDoesNotKeepAPublisherFromMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, moved := newChain(cid.DagJSON), newChain(cid.DagCBOR)
		c.extend()
		moved.extend()
		s := newSites(t, c, 3)
		s.set(0, down)
		s.set(1, c.frozen())
		s.follow(c.head)
		s.set(2, moved.at(adPath))
		next := &sites{t: t, Client: s.network.Client(c.id, s.addrs...)}
		next.Recall(s.Addrs()...)
		for _, worker := range []*sites{s, next} {
			worker.candidates[2].hostNamed = true
			worker.poll()
			worker.Follow(c.head, false)
			time.Sleep(time.Minute)
			if worker.poll(); !worker.MayFork(t.Context(), moved.head, true) {
				t.Fatal("the copy holds the chain")
			}
			worker.Follow(moved.head, true)
			wantHead(t, worker.Client, moved.head)
		}
	})
}

func after(wait time.Duration, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(wait):
			h(w, r)
		case <-r.Context().Done():
		}
	}
}

func TestSlowPrimaryIsHeardAgainAfterAnOutage(t *testing.T) {
	for _, slowness := range []time.Duration{2500 * time.Millisecond, 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newChain(cid.DagJSON)
			old := c.extend()
			s := newSites(t, c, 2)
			s.set(0, down)
			s.set(1, c.frozen())
			s.follow(old)
			s.set(0, after(slowness, c.at(adPath)))
			c.extend()
			for range 10 {
				s.follow(old)
				time.Sleep(time.Second)
			}
			wantHead(t, s.Client, c.head)
		})
	}
}

func TestPrimaryIsAskedForABlockBeforeAStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		old, replay := c.extend(), c.frozen()
		c.extend()
		s := newSites(t, c, 2)
		s.set(1, replay)
		s.poll()
		s.set(1, after(9*time.Second, replay))
		began := time.Now()
		s.Walk(old)
		if must(s.Advertisement(t.Context(), old)); time.Since(began) > 0 {
			t.Fatalf("it took %v", time.Since(began))
		}
	})
}

func TestChunkFarPastItsLimitIsStillChecked(t *testing.T) {
	c := newChain(cid.DagCBOR)
	c.extend()
	block := make([]byte, 5*MaxChunkSize)
	id := c.putBytes(block)
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, c, 1)
		_, err := s.Entries(id, Once).Read(t.Context(), nil)
		wantKind(t, err, ErrLimit)
		_, err = s.block(t.Context(), request{link: id, limit: MaxNodeSize, effort: Once}) // as for a node of a HAMT
		wantKind(t, err, ErrLimit)
		block[len(block)-1]++
		_, err = s.Entries(id, Once).Read(t.Context(), nil)
		wantKind(t, err, ErrCorrupt)
	})
}

func TestSilenceAloneLetsNoAddressFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, other := newChain(cid.DagJSON), newChain(cid.DagCBOR)
		c.extend()
		s := newSites(t, c, 2)
		s.set(0, down)
		s.set(1, other.at(adPath))
		for range 3 { // however long the branch goes on
			other.extend()
			s.poll()
			time.Sleep(24 * time.Hour)
			if s.MayFork(t.Context(), other.head, true) {
				t.Fatal("silence alone lets it fork")
			}
		}
		s.listing = listing{other.head, []multiaddr.Multiaddr{s.addrs[1][:1].Encapsulate(multiaddr.StringCast("/udp/1/quic-v1"))}}
		if s.poll(); !s.MayFork(t.Context(), other.head, true) {
			t.Fatal("the machine that the head lists may not fork")
		}
		s.set(0, c.at(adPath))
		if s.MayFork(t.Context(), other.head, true) {
			t.Fatal("it may while the primary answers")
		}
	})
}

func TestASharedMachineIsNotThePublishers(t *testing.T) {
	for _, tc := range []struct {
		listed, announced string
		want              bool
	}{
		{"/ip4/192.0.2.1/tcp/4001", "/ip4/192.0.2.1/tcp/3104/http", true},
		{"/dns4/a.example/tcp/4001", "/dns/a.example/tcp/443/https", true},
		{"/ip6/2001:db8::1/tcp/4001", "/ip6/2001:db8::1/tcp/80/http", true},
		{"/ip4/192.0.2.1/tcp/4001", "/ip4/192.0.2.2/tcp/3104/http", false},
		{"/ip4/192.0.2.1/tcp/4001/p2p-circuit", "/ip4/192.0.2.1/tcp/3104/http", false},
		{"/dns4/a.example/tcp/443/https", "/dns4/a.example/tcp/443/https/http-path/stranger", false},
		{"/ip4/192.0.2.1/tcp/443/https", "/ip4/192.0.2.1/tcp/443/tls/sni/b.example/http", false},
		{"/ip4/192.0.2.1/tcp/443/tls/sni/a.example/http", "/ip4/192.0.2.1/tcp/443/https", false},
	} {
		if sameHost(multiaddr.StringCast(tc.listed), multiaddr.StringCast(tc.announced)) != tc.want {
			t.Errorf("%+v", tc)
		}
	}
}

func TestListedAddressTakesOverFromARelayThatCameFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.noteListing(&Advertisement{CID: c.head, Provider: c.id, Addrs: s.addrs[1:]})
		s.set(1, c.at(adPath))
		s.follow(c.head)
		if got := s.Addrs(); len(got) != 1 || !got[0].Equal(s.addrs[1]) {
			t.Fatalf("the addresses in use are %v", got)
		}
	})
}

func TestCopiesGiveWayOnlyToOneThatServesMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, maxCopies+2)
		want := func(addrs ...multiaddr.Multiaddr) {
			t.Helper()
			s.follow(c.head)
			if got := s.Copies(); !slices.EqualFunc(got, addrs, multiaddr.Multiaddr.Equal) {
				t.Fatalf("the copies are %v, want %v", got, addrs)
			}
		}
		for i := 1; i < len(s.addrs); i++ {
			s.set(i, c.at(adPath))
			want(s.addrs[1 : 1+min(i, maxCopies)]...)
		}
		s.set(1, down)
		want(s.addrs[2:]...)
		s.set(2, down)
		want(s.addrs[2:]...)
	})
}

func TestPrimaryForksOnlyIfNoOtherAddressHasEverServed(t *testing.T) {
	for _, other := range []string{"never serves", "serves, and was not asked yet", "has served while the chain was busy"} {
		synctest.Test(t, func(t *testing.T) {
			c, earlier := newChain(cid.DagJSON), newChain(cid.DagCBOR)
			c.extend()
			earlier.extend()
			s := newSites(t, c, 2)
			s.Client = s.network.Client(c.id, s.addrs[0])
			s.follow(c.head)
			if other != "never serves" {
				s.set(1, after(5*time.Second, c.at(adPath)))
			}
			if s.Offer(s.addrs[1]); other == "has served while the chain was busy" {
				wantHead(t, s.Client, c.head)
				s.Follow(c.head, false)
				time.Sleep(time.Minute)
				s.set(1, down)
			}
			s.set(0, earlier.at(adPath))
			for _, head := range []cid.Cid{earlier.head, cid.Undef} {
				if wantHead(t, s.Client, head); s.MayFork(t.Context(), head, true) != (other == "never serves") {
					t.Fatalf("wrong about head %s, where the other address %s", head, other)
				}
				next := s.network.Client(c.id)
				next.Recall(s.Addrs()...)
				next.RecallManyAddrs(s.ManyAddrs())
				s.Client = next
				s.set(0, status(http.StatusNoContent))
			}
		})
	}
}

func TestAHeadSaysWhetherItPassedCaches(t *testing.T) {
	c := newChain(cid.DagJSON)
	old, cache := c.extend(), c.frozen()
	c.extend()
	for _, tc := range []struct {
		withQuery http.HandlerFunc
		head      cid.Cid
		cached    error
	}{
		{c.at(adPath), c.head, nil},
		{status(http.StatusBadRequest), old, ErrRefused},
		{status(http.StatusInternalServerError), old, ErrUnreachable},
		{down, old, ErrUnreachable},
		{func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Age", "60"); cache(w, r) }, old, ErrRefused},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSites(t, c, 1)
			s.set(0, func(w http.ResponseWriter, r *http.Request) {
				map[bool]http.HandlerFunc{true: cache, false: tc.withQuery}[r.URL.RawQuery == ""](w, r)
			})
			if wantHead(t, s.Client, tc.head); !errors.Is(s.Uncached(tc.head), tc.cached) {
				t.Errorf("got %v, want %v", s.Uncached(tc.head), tc.cached)
			}
			if must(s.Head(t.Context(), old)); !errors.Is(s.Uncached(old), ErrUnreachable) {
				t.Errorf("an expected head gives %v", s.Uncached(old))
			}
		})
	}
}

func TestASlowAddressIsHeardBesideAStalePrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s, old := newSites(t, c, 2), c.signedHead()
		s.set(0, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(old) })
		c.extend()
		s.set(1, after(3*time.Second, c.at(adPath)))
		s.poll()
		time.Sleep(time.Minute)
		if heads := s.OtherHeads(t.Context(), cid.Undef); !slices.Contains(heads, c.head) {
			t.Fatalf("the other heads are %v", heads)
		}
		s.set(1, after(time.Minute, c.at(adPath)))
		s.Walk(c.head)
		_, _ = s.Advertisement(t.Context(), c.head)
		time.Sleep(time.Minute)
		must(s.Advertisement(t.Context(), c.head))
	})
}

func TestAnAddressInUseThatHangsIsNotHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.set(0, c.frozen())
		s.set(1, c.at(adPath))
		s.follow(c.extend())
		s.set(1, hang)
		for _, want := range []bool{false, true} {
			if s.poll(); s.AllHeard() != want {
				t.Fatalf("AllHeard is not %v", want)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAHeadPassesCachesBehindARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		var next atomic.Int64
		s.set(0, func(w http.ResponseWriter, r *http.Request) {
			if time.Now().UnixMilli() < next.Load() {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			next.Store(time.Now().UnixMilli() + 500)
			c.at(adPath)(w, r)
		})
		if wantHead(t, s.Client, c.head); s.Uncached(c.head) != nil {
			t.Fatal(s.Uncached(c.head))
		}
	})
}

func TestSlowCopiesAreHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 3)
		s.RecallCopies(s.addrs[1:]...)
		s.set(1, after(3*time.Second, c.at(adPath)))
		s.set(2, after(7*time.Second, c.at(adPath)))
		for range 20 {
			s.poll()
		}
		if !s.AllHeard() {
			t.Fatal("they are not")
		}
	})
}

func TestASlowServerBehindAQuickCacheIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s, cache := newSites(t, c, 2), c.frozen()
		s.set(0, cache)
		s.set(1, func(w http.ResponseWriter, r *http.Request) {
			map[bool]http.HandlerFunc{true: cache, false: after(3*time.Second, c.at(adPath))}[r.URL.RawQuery == ""](w, r)
		})
		c.extend()
		s.poll()
		time.Sleep(time.Minute)
		if heads := s.OtherHeads(t.Context(), cid.Undef); !slices.Contains(heads, c.head) || s.Uncached(c.head) != nil {
			t.Fatalf("the other heads are %v", heads)
		}
	})
}
