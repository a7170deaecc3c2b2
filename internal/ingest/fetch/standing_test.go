package fetch

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/memnet"
)

// sites are addresses in a bubble, whose handlers can be replaced. The first is the client's home.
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
	s.Follow(head)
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

		// A relay gains nothing by a new head, however long home is down, nor with another worker.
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

func TestRelayDoesNotConfirmTheWordOfAHomeThatServesNoBlock(t *testing.T) {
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

func TestAnotherAddressForksOnlyOnceThoseInUseAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, earlier := newChain(cid.DagJSON), newChain(cid.DagCBOR)
		c.extend()
		earlier.extend()
		s := newSites(t, c, 3)
		s.set(2, earlier.at(adPath))
		wantAfter := func(wait time.Duration, want bool, when string) {
			t.Helper()
			s.poll()
			time.Sleep(wait)
			if got := s.MayFork(t.Context(), earlier.head); got != want {
				t.Fatalf("%s: %v", when, got)
			}
		}
		wantAfter(time.Hour, false, "while home answers")
		s.set(0, down)
		wantAfter(10*time.Second, false, "in a short outage")
		wantAfter(time.Minute, true, "in a long one")
		s.set(0, c.at(adPath))
		if s.MayFork(t.Context(), earlier.head) {
			t.Fatal("home is back, and was not asked")
		}
		s.set(0, down)
		s.set(1, c.at(adPath))
		s.follow(c.extend())
		wantAfter(time.Minute, false, "while the address that the publisher has moved to answers")
	})
}

func TestRefusedConnectionIsNoAnswer(t *testing.T) {
	server := httptest.NewServer(status(http.StatusOK))
	server.Close()
	_, err := localNetwork(t).Client(newIdentity(1).id, addrOf(server)).Head(t.Context(), cid.Undef)
	if err == nil || Answered(err) {
		t.Fatalf("%v counts as an answer", err)
	}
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
