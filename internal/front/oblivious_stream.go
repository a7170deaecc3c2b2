package front

import (
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// encapsulatedStream opens a relay's stream. Each of its requests is then served as an encapsulated POST is.
func (s *Server) encapsulatedStream(r *web.Request, account *access.Account) {
	conn, reader := r.Conn, r.Reader
	if s.turnsAway(conn) {
		refusals[lookup.Unavailable].send(r.Response)
		return
	}
	s.place()
	identity, header := s.identity().Identity, http.Header{}
	identity.AddTo(header)
	streamserver.Accept(r, header, func(stream *streamserver.Stream, requests []ohttp.StreamRequest, arrived time.Time) bool {
		if !s.keepsStream(conn, identity, account) {
			return false
		}
		keys := s.keyring()
		for _, request := range requests {
			s.addEncapsulated(conn, reader, arrived, &encapsulatedLookup{keys: keys, account: account, request: request.Encapsulated, reply: streamReply{stream, request.ID}})
		}
		return true
	})
}

// A streamReply is the way back for one request of a stream.
type streamReply struct {
	stream *streamserver.Stream
	id     uint64
}

func (r streamReply) refuse(why response) { r.stream.Add(r.id, why.head.Code(), nil) }

// sendEncapsulated tells the relay if another front might do better, since the reader of a stream does not ask again.
func (r streamReply) sendEncapsulated(inner int, encapsulated []byte) {
	if inner == http.StatusServiceUnavailable {
		r.stream.Add(r.id, inner, encapsulated)
	} else {
		r.stream.Add(r.id, http.StatusOK, encapsulated)
	}
}
