package client

import (
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/stream"
)

const (
	// streamsFrom is how many requests a client makes before it opens streams. One takes a connection and a round trip of its own.
	streamsFrom = 16
	// serverSilence is longer than a server takes to refuse a lookup, and leaves time for a retry within DefaultTimeout.
	serverSilence = 3200 * time.Millisecond
)

// connect makes the router, and the pool of its streams.
func (c *Client) connect() {
	deadline := func(l route.Caller) time.Time { return l.(*call).deadline() }
	c.router = route.New(route.Config[lookup.Query]{Lag: &c.lag, Deadline: deadline, Send: func(r *request) {
		if c.requests.Load() > 0 && c.requests.Add(-1) >= 0 {
			c.post(r)
		} else {
			c.streams.Send(r)
		}
	}})
	dialer, dials := stream.DialerOf(c.options.Transport)
	config := stream.Config[lookup.Query, holding]{
		User: streamUser{c}, Router: c.router, Dial: dialer.Dial, Proxy: dialer.Proxy, TLS: dialer.TLS, Silence: serverSilence, LastStatus: lookup.Later,
		Authorization: c.authorization, Fallback: true, Admit: c.admit, Opened: c.noteStream, Watermark: &c.watermark,
	}
	c.requests.Store(math.MaxInt64)
	if dials {
		c.requests.Store(streamsFrom)
	}
	c.streams = stream.NewPool(config)
}

// A streamUser is a client as its streams see it.
type streamUser struct{ *Client }

func (u streamUser) Encode(dst []byte, queries []lookup.Query, _ time.Time) ([]byte, holding) {
	held := u.hold(len(queries))
	request := u.newRequest(queries, held)
	return request.Append(dst), held
}

func (u streamUser) Receive(frame *stream.Frame[lookup.Query, holding]) error {
	u.learn(frame.Header, frame.From.Addr, frame.Arrived)
	d := deliveries.Get().(*delivery)
	defer d.open(u.Client)
	for r, held, reply := frame.Next(); r != nil; r, held, reply = frame.Next() {
		found, err := u.candidatesIn(reply, frame.Format, held, frame.Arrived)
		if err == nil {
			err = d.add(r, reply.ID, reply.Status, found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u streamUser) Forget(holding) {}

func (u streamUser) Unsent(r *request, _ error) { u.post(r) }
