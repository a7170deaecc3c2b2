package front

import (
	"errors"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

var (
	unauthorizedHead = newHead(http.StatusUnauthorized, web.TextType, "WWW-Authenticate", access.Challenge)
	noKey            = response{unauthorizedHead, []byte("This index answers only readers with a key. Send its token as `Authorization: Bearer`.\n")}
	unknownKey       = response{unauthorizedHead, []byte("This index does not know that key. It may have been revoked.\n")}
)

// letIn finds out whose request it is, or answers it and returns false. The account is nil for one that is not counted.
//
// The list of readers comes with the shard map, which may be old until the server has been ready, so it takes no request before then.
// Only in a cluster that had no list does it pass lookups on, which nodes refuse if one has since taken access away.
func (s *Server) letIn(r *web.Request) (_ *access.Account, ok bool) {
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
	case errors.Is(err, access.ErrNoKey):
		reject(r, noKey)
	default:
		reject(r, unknownKey)
	}
	return nil, false
}

// knowsReaders reports whether the server has been ready since it started, and so has had the list that was then in force.
func (s *Server) knowsReaders() bool {
	if !s.wasReady.Load() && s.replica.Ready() == nil && s.place() != nil { // in this order, or the map could be from before
		s.wasReady.Store(true)
	}
	return s.wasReady.Load()
}

// grade counts some lookups toward their account, which may be nil, and moves them to its share if they are within its floor.
func grade(account *access.Account, t *admission.Ticket, lookups int, usualSize bool) (overCap bool) {
	if account == nil {
		return false
	}
	switch account.Admit(lookups, usualSize, t.Reader.Parent, t.Arrived) {
	case access.Assured:
		t.Reader, t.Spare, t.Patient = account.Reader(), false, t.Patient && !t.Spare
	case access.OverCap:
		return true
	case access.Ordinary:
	}
	return false
}

// outdated reports whether the exchange was let in by a shard map from before somebody lost access.
func (x *exchange) outdated(now time.Time) bool {
	if x.conn.Peer() {
		return x.server.accounts.Outdated(x.mapVersion, now)
	}
	x.server.place()
	return x.server.accounts.Outdated(x.place.Version, now)
}
