package front

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

var (
	recordsHead = newHead(http.StatusOK, records.ContentType)
	noRoom      = failure(http.StatusUnprocessableEntity, "The providers' records take more than the room given.")
)

// A download is a request for a page of the records, or for their changes.
type download struct {
	job      admission.Job
	server   *Server
	conn     *web.Conn
	account  *access.Account
	request  []byte
	response web.Response
	update   func(dst []byte, source records.Source, request []byte) ([]byte, error)
	signed   bool
}

func (s *Server) records(r *web.Request, account *access.Account) {
	s.download(r, r.Reader, &download{account: account, update: records.Respond})
}

// download queues d, which says only whose it is and how the response is made. It is no lookup, so it is not graded.
func (s *Server) download(r *web.Request, reader *admission.Reader, d *download) {
	d.server, d.conn, d.request, d.response = s, r.Conn, bytes.Clone(r.Body), r.Response
	d.job = admission.Job{Ticket: admission.Ticket{Reader: reader, Arrived: r.Arrived, Deadline: r.Arrived.Add(answerTimeout)}, Task: d}
	d.conn.Hold(exchangeSize + len(d.request))
	s.queue.Add(admission.Bulk, &d.job, nil)
}

// Run implements admission.Task.
func (d *download) Run(*admission.Pass) time.Duration {
	defer contain.Abort(d.conn)
	out := d.respond()
	d.end(out)
	if len(out.body) < 1<<10 { // a reader that follows the changes, and makes no rest worth its timer
		return 0
	}
	return serve.Cost(0, len(out.body))
}

// Refuse implements admission.Task.
func (d *download) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	d.end(refusals[lookup.Overloaded])
}

func (d *download) end(r response) {
	d.conn.Hold(-exchangeSize - len(d.request))
	r.send(d.response)
}

func (d *download) respond() response {
	if d.conn.Closed() || !d.conn.HasMemory() || !d.server.queue.Wait(patient(d.job.Ticket), web.RequestCost) {
		return refusals[lookup.Overloaded]
	}
	if d.server.replica.Ready() != nil { // It may have missed a revocation.
		return refusals[lookup.Unavailable]
	}
	own := d.server.replica.Records()
	if own == nil {
		return refusals[lookup.Unavailable]
	}
	defer own.Release()
	var body []byte
	err := contain.Call(func() (err error) {
		body, err = d.update(nil, own, d.request)
		return err
	})
	switch {
	case d.server.lapsed(d.account):
		return refusals[lookup.Unavailable]
	case errors.Is(err, records.ErrBadRequest):
		return failure(http.StatusBadRequest, "This is a "+err.Error()+".")
	case errors.Is(err, records.ErrNoRoom):
		return noRoom
	case err != nil:
		return refusals[lookup.Unavailable]
	case d.signed:
		return d.server.sign(d.request, body)
	}
	return response{recordsHead, body}
}

// patient returns a ticket for a turn at the CPU, for work that has a slot already.
func patient(t admission.Ticket) admission.Ticket {
	t.Arrived, t.Patient = time.Now(), true
	return t
}
