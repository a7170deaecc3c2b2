package front

import (
	"errors"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

var (
	unauthorizedHead = newHead(http.StatusUnauthorized, web.TextType, "WWW-Authenticate", access.Challenge)
	noKey            = response{unauthorizedHead, []byte("This index answers only readers with a key. Send its token as `Authorization: Bearer`.\n")}
	unknownKey       = response{unauthorizedHead, []byte("This index does not know that key. It may have been revoked.\n")}
	notForPages      = failure(http.StatusForbidden, "This copy has a reader's key, so it answers only web pages of its own machine, and to no public host name but that of its --url or --listen.")
)

// letIn finds out whose request it is, or answers it and returns false. The account is nil for one that is not counted.
//
// The list of readers comes with the shard map, which may be old until the server has been ready, so it takes no request before then.
// Only in a cluster that had no list does it pass lookups on, which nodes refuse if one has since taken access away.
func (s *Server) letIn(r *web.Request) (_ *access.Account, ok bool) {
	if s.ownHosts != nil && r.FromElsewhere(s.ownHosts...) {
		reject(r, notForPages)
		return nil, false
	}
	authorization := r.Header("authorization")
	public := r.Method == http.MethodOptions || r.Method == http.MethodGet && r.Path == ohttp.GatewayPath && authorization == ""
	if public || s.isCopy || r.Conn.Peer() {
		return nil, true
	}
	if !s.knowsReaders() {
		if p := s.place(); p != nil && !p.Readers.IsZero() || access.HasToken(authorization) {
			reject(r, refusals[lookup.Unavailable])
			return nil, false
		}
	}
	s.place()
	account, err := s.accounts.Identify(authorization)
	switch {
	case err == nil:
		if account.HasFloor() {
			r.Conn.Guarantee(account)
		}
		return account, true
	case s.replica.Ready() != nil: // Its list may be old.
		reject(r, refusals[lookup.Unavailable])
	case errors.Is(err, access.ErrNoKey):
		reject(r, noKey)
	default:
		reject(r, unknownKey)
	}
	return nil, false
}

// lapsed reports whether an account, which may be nil, has ended since it let a request in. It must be asked after the answer has been read.
// Whatever allowed that reading, be it this server's lease or a node's check of its map, then covers the list too.
func (s *Server) lapsed(account *access.Account) bool {
	if account == nil {
		return false
	}
	s.place()
	return account.Ended()
}

// knowsReaders reports whether the server has been ready since it started, and so has had the list that was then in force.
func (s *Server) knowsReaders() bool {
	if !s.wasReady.Load() && s.replica.Ready() == nil && s.place() != nil { // in this order, or the map could be from before
		s.wasReady.Store(true)
	}
	return s.wasReady.Load()
}

// noteReady first takes any new map, since the server may have become ready only by getting that.
func (s *Server) noteReady(at time.Time) {
	s.knowsReaders()
	s.place()
	s.placing.Lock()
	defer s.placing.Unlock()
	s.readyAt = at
}

// grade charges some lookups to their account, which may be nil, and moves them to its share if they are within its floor.
// It returns how many are past its cap.
func grade(account *access.Account, t *admission.Ticket, lookups int, size access.Size) int {
	if account == nil {
		return 0
	}
	overCap, assured := account.Admit(lookups, size, t.Reader.Parent, t.Arrived)
	if assured {
		t.Reader, t.Spare, t.Patient = account.Reader(), false, t.Patient && !t.Spare
	}
	return overCap
}

// sizeOf returns that of a lookup with a prefix of so many bits.
func (s *Server) sizeOf(bits uint8) access.Size {
	keys := s.keys()
	return access.Size{Wide: forward.Wide(bits, keys), Extra: max(int(min(keys>>bits, lookup.MaxCandidates))/entriesPerLookup-1, 0)}
}

// entriesPerLookup is what one lookup of a floor or a cap pays for: twice the most keys that a default prefix is meant for.
const entriesPerLookup = 64

// surcharge makes a large answer take more of its reader's floor, which would otherwise put up to 60 times its worth of work before all others.
// Past serve.LargeAt, the work no longer goes first.
func (x *exchange) surcharge(r *result) {
	entries := max(int(min(x.Queries[r.ID].ExpectedKeys(x.server.keys()), serve.LargeAt)), min(r.Bucket.LeastEntries(), serve.LargeAt))
	if extra := entries/entriesPerLookup - 1; extra > 0 {
		x.account.Surcharge(extra)
	}
}

// lapsed reports whether the reader may have lost access. Of a peer's readers, only the map that let them in is known.
func (x *exchange) lapsed(now time.Time) bool {
	if !x.conn.Peer() {
		return x.server.lapsed(x.account)
	}
	x.server.place()
	return x.server.accounts.Outdated(x.mapVersion, now)
}
