package fetch

import (
	"errors"
	"net/http"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
)

// behindBlindCache serves c's present head to every GET, whatever its query, and passes other requests on.
func (c *chain) behindBlindCache(origin http.HandlerFunc) http.HandlerFunc {
	cache := c.frozen()
	return func(w http.ResponseWriter, r *http.Request) {
		map[bool]http.HandlerFunc{true: cache, false: origin}[r.Method == http.MethodGet](w, r)
	}
}

func TestAHeadPassesACacheThatIgnoresQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		s.set(0, c.behindBlindCache(c.at(adPath)))
		wantHead(t, s.Client, c.extend())
	})
}

func TestAPOSTFollowsNoRedirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		s.set(0, c.behindBlindCache(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/elsewhere" {
				t.Error("it has followed one")
			}
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		}))
		wantHead(t, s.Client, c.head)
	})
}

func TestAServerThatFailsQueriesIsToldFromACacheWhoseServerIsDown(t *testing.T) {
	isHead := func(r *http.Request) bool { return path.Base(r.URL.Path) == "head" }
	for name, tc := range map[string]struct {
		fails  func(*http.Request) bool
		cached error
	}{
		"fails queries":        {func(r *http.Request) bool { return r.URL.RawQuery != "" }, ErrRefused},
		"is behind a copy":     {func(r *http.Request) bool { return r.URL.RawQuery != "" || r.Method != http.MethodGet }, ErrUnreachable},
		"is down":              {func(r *http.Request) bool { return r.URL.RawQuery != "" || !isHead(r) }, ErrUnreachable},
		"cannot read its head": {func(r *http.Request) bool { return r.URL.RawQuery != "" && isHead(r) }, ErrUnreachable},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newChain(cid.DagJSON)
			c.extend()
			s := newSites(t, c, 1)
			s.set(0, func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet && !tc.fails(r) {
					w.WriteHeader(http.StatusMethodNotAllowed)
				} else if tc.fails(r) {
					w.WriteHeader(http.StatusInternalServerError)
				} else {
					c.at(adPath)(w, r)
				}
			})
			s.poll()
			time.Sleep(defaultTimeout)
			if wantHead(t, s.Client, c.head); !errors.Is(s.Uncached(c.head), tc.cached) {
				t.Errorf("a server that %s gives %v, want %v", name, s.Uncached(c.head), tc.cached)
			}
		})
	}
}

func TestACacheThatIgnoresQueriesProvesNothingWhileItsServerIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		s.set(0, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && path.Base(r.URL.Path) == "head" {
				c.at(adPath)(w, r)
			} else {
				w.WriteHeader(http.StatusBadGateway)
			}
		})
		wantHead(t, s.Client, c.head)
		wantKind(t, s.Uncached(c.head), ErrUnreachable)
	})
}

func TestAServerThatHasJustReturnedGetsAnotherPOST(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 1)
		before, after := c.behindBlindCache(status(http.StatusBadGateway)), c.behindBlindCache(c.at(adPath))
		s.set(0, func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) != "head" {
				s.set(0, after)
			}
			before(w, r)
		})
		wantHead(t, s.Client, c.extend())
	})
}

func TestAnOldCopyIsKnownByItsAgeUntilItExpiresOrAPOSTPassesIt(t *testing.T) {
	for _, takesPOST := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newChain(cid.DagJSON)
			c.extend()
			s := newSites(t, c, 1)
			s.set(0, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					w.Header().Set("Age", "60")
				} else if !takesPOST {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				c.at(adPath)(w, r)
			})
			for _, old := range []bool{!takesPOST, false} {
				if wantHead(t, s.Client, c.head); errors.Is(s.Uncached(c.head), ErrCachedEarlier) != old {
					t.Errorf("with takesPOST %v, it gives %v", takesPOST, s.Uncached(c.head))
				}
				time.Sleep(2 * time.Minute)
			}
		})
	}
}
