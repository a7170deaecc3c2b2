package front

import (
	"errors"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// pageRest is how long the server rests after reading records for a reader, as a multiple of the
// time that took. All the readers that download at once thus get a third of one core.
const pageRest = 2

// records answers a reader that downloads the records or follows their changes.
func (s *Server) records(r *request) response {
	granted := make(chan *turn, 1)
	s.recordsTurns.take(r.Address, r.limit, func(t *turn) { granted <- t })
	turn := <-granted
	if turn == nil {
		return refusal(lookup.Overloaded)
	}
	defer turn.restSince(time.Now(), pageRest)
	if s.connections.full() {
		return refusal(lookup.Overloaded)
	}
	own := s.replica.Records()
	if own == nil {
		return refusal(lookup.Unavailable)
	}
	defer own.Release()
	body, err := records.Respond(nil, own, r.body)
	s.shares.Charge(r.Reader, admission.RequestCost+admission.AnswerCost(0, len(body)/lookup.NamedEntrySize, len(body)), time.Now())
	switch {
	case errors.Is(err, records.ErrBadRequest):
		return failure(http.StatusBadRequest, "This is a "+err.Error()+".")
	case err != nil:
		return refusal(lookup.Unavailable)
	}
	return response{contentType: records.ContentType, body: body}
}
