package web

import (
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// A round gives the jobs of all requests that are read together one pass, so that what they send and read goes out together too.
type round struct {
	queue  *admission.Scheduler
	jobs   []*admission.Job
	passes admission.Rounds
}

// End implements socket.Round.
func (r *round) End(found time.Time, busy bool) (due bool) {
	p := r.passes.Begin(time.Now(), busy)
	r.queue.SubmitRound(p, found, r.jobs)
	p.End()
	clear(r.jobs)
	r.jobs = r.jobs[:0]
	return r.passes.Due()
}

// Submit gives the queue a job for the CPU, with the others of its round. Only a Handler or a Receiver may call it, for its own connection.
func (c *Conn) Submit(job *admission.Job) {
	c.queued = true
	job.Handshake, c.shook, c.welcomed = c.shook, 0, c.welcomed+c.shook
	if r, ok := c.socket.Round().(*round); ok {
		r.jobs = append(r.jobs, job)
	} else {
		c.server.config.Queue.Submit(job)
	}
}
