package fetch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	shares "github.com/hushdex/hushdex/internal/ingest/budget"
)

func failingDials(n *Network, err error) {
	n.web = n.httpClient(func(context.Context, string, string) (net.Conn, error) { return nil, err })
}

// inUseAt returns a client of a publisher that has served its chain at an address.
func inUseAt(n *Network, addr string) *Client {
	c := n.Client(newChain(cid.DagJSON).id)
	c.Recall(multiaddr.StringCast(addr))
	return c
}

func TestAnAddressThatNeverServedMakesNoFailureTheWorkersOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		noIPv6 := &Network{timeout: defaultTimeout}
		failingDials(noIPv6, syscall.EADDRNOTAVAIL)
		announced := s.candidates[1]
		to := must(announced.web())
		announced.named, announced.web = true, func() (route, error) { return route{noIPv6.web, to.root}, nil }
		if s.wantAbsence(ErrMissing); !s.MayFork(t.Context(), c.head, true) {
			t.Error("the only address that has served may not fork")
		}
		s.set(0, down)
		if _, err := s.Head(t.Context(), cid.Undef); errors.Is(err, ErrLocal) {
			t.Errorf("the publisher is not silent: %v", err)
		}
		s.network.web = noIPv6.web
		if _, err := s.network.Client(c.id, s.addrs[1]).Head(t.Context(), cid.Undef); err == nil || errors.Is(err, ErrLocal) {
			t.Errorf("one that is announced only there would never be forgotten: %v", err)
		}
	})
}

func TestOnlyAShortageIsTheWorkersOwnFailure(t *testing.T) {
	for errno, ours := range map[syscall.Errno]bool{
		syscall.EMFILE: true, syscall.ENFILE: true, syscall.EADDRNOTAVAIL: true, syscall.ENOBUFS: true, syscall.ENOMEM: true,
		syscall.ECONNREFUSED: false, syscall.EHOSTUNREACH: false,
	} {
		for _, addr := range []string{"/ip4/192.0.2.1/tcp/80/http", "/ip4/192.0.2.1/tcp/443/https"} {
			n := NewNetwork(Options{})
			failingDials(n, &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", errno)})
			_, err := inUseAt(n, addr).Head(t.Context(), cid.Undef)
			if n.Close(); errors.Is(err, ErrLocal) != ours || !errors.Is(err, ErrUnreachable) {
				t.Errorf("%v at %s: %v", errno, addr, err)
			}
		}
	}
}

func TestANameThatFailsIsThePublishersFaultOnlyIfAnotherResolves(t *testing.T) {
	for witness, ours := range map[string]bool{"": true, "gone-too.invalid": true, "localhost": false} {
		n := NewNetwork(Options{})
		failingDials(n, &net.DNSError{Err: "no such host", IsNotFound: true})
		n.names.resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }}
		if witness != "" {
			n.names.witness.Store(&witness)
		}
		_, err := inUseAt(n, "/dns4/p.invalid/tcp/80/http").Head(t.Context(), cid.Undef)
		if n.Close(); errors.Is(err, ErrLocal) != ours || !errors.Is(err, ErrUnreachable) {
			t.Errorf("with the witness %q: %v", witness, err)
		}
	}
}

func TestAnAddressThatTheWorkerCannotAskIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		short := &Network{timeout: defaultTimeout, web: &http.Client{}}
		failingDials(short, syscall.EMFILE)
		rival := s.candidates[1]
		to := must(rival.web())
		rival.web = func() (route, error) { return route{short.web, to.root}, nil }
		if s.poll(); s.MayFork(t.Context(), c.head, true) {
			t.Error("a head may replace the chain, though its rival was never asked")
		}
		s.set(0, down)
		if _, err := s.Head(t.Context(), cid.Undef); !errors.Is(err, ErrLocal) {
			t.Errorf("with one address down and one unasked: %v", err)
		}
	})
}

func TestPublishersThatHangLeaveConnectionsForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections = 16
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.network.budget = newBudget(shares.Budget{Share: fullShare, Connections: connections})
		var open atomic.Int64
		s.set(1, func(w http.ResponseWriter, r *http.Request) {
			open.Add(1)
			defer open.Add(-1)
			hang(w, r)
		})
		ctx, stop := context.WithCancel(t.Context())
		var polls sync.WaitGroup
		for range 5 * connections {
			polls.Go(func() {
				for client := s.network.Client(c.id, s.addrs[1]); ctx.Err() == nil; {
					_, _ = client.Head(ctx, cid.Undef)
				}
			})
		}
		for range 120 {
			time.Sleep(time.Second)
			if synctest.Wait(); open.Load() > connections {
				t.Errorf("%d requests are under way", open.Load())
				break
			}
		}
		began := time.Now()
		if must(s.Head(ctx, c.head)); time.Since(began) > 0 {
			t.Errorf("another publisher waited %v", time.Since(began))
		}
		stop()
		polls.Wait()
	})
}

func TestALateAnswerDoesNotWaitBehindPublishersThatHang(t *testing.T) {
	for _, name := range []string{"head", "entries"} {
		synctest.Test(t, func(t *testing.T) {
			const connections, late = 16, 1500 * time.Millisecond
			c := newChain(cid.DagJSON)
			c.extend()
			chunk := c.chunks(hashes(5), 5)
			s := newSites(t, c, 2)
			s.network.budget = newBudget(shares.Budget{Share: fullShare, Connections: connections})
			s.set(1, c.at(adPath))
			var crowd []*Client
			for i := range 5 * connections {
				crowd = append(crowd, s.network.Client(c.id, s.addrs[1]))
				must(crowd[i].Head(t.Context(), c.head))
			}
			s.set(1, hang)
			ctx, stop := context.WithCancel(t.Context())
			var polls sync.WaitGroup
			for _, client := range crowd {
				polls.Go(func() {
					for ctx.Err() == nil {
						_, _ = client.Head(ctx, cid.Undef)
					}
				})
			}
			time.Sleep(30 * time.Second)
			s.set(0, func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(late)
				c.at(adPath)(w, r)
			})
			began := time.Now()
			if name == "head" {
				must(s.Head(ctx, c.head))
			} else {
				must(s.Entries(chunk, Retry).Read(ctx, nil))
			}
			if took := time.Since(began); took > time.Second+late {
				t.Errorf("%s took %v", name, took)
			}
			stop()
			polls.Wait()
			if b := s.network.budget; b.requests.free != connections || b.secondTries.cancels.Len() > 0 {
				t.Errorf("%d connections are free, and %d second tries go on", b.requests.free, b.secondTries.cancels.Len())
			}
		})
	}
}
