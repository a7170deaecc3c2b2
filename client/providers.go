package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// A holding is the records that a request relies on: a version of the copy of all records, the providers' alone, or neither.
type holding struct {
	version   *records.Version
	providers records.Holding
}

// hold is called for each direct request. A client without a copy of the records holds the providers' once it is busy enough.
func (c *Client) hold(lookups int) holding {
	if c.records != nil || !c.cluster.Load().providers {
		return holding{version: c.held()}
	}
	h, download := c.providers.Ask(time.Now(), lookups)
	if download != nil {
		c.streams.Go(func() { c.downloadProviders(download) })
	}
	return holding{providers: h}
}

// downloadProviders may fail. That only means that more records come whole.
func (c *Client) downloadProviders(request []byte) {
	ctx, arrived, cancel := withRecordsDeadline(c.life, recordsSilence)
	defer cancel()
	asked, url := time.Now(), c.given[rand.IntN(len(c.given))]
	body, _, _ := c.fetch(ctx, http.MethodPost, url, records.ProvidersPath, records.ContentType, request, records.MaxProvidersSize+1<<10, arrived)
	_ = c.providers.Downloaded(body, asked, time.Now())
}

// candidatesIn returns the bucket of a reply of protocol 2, 4 or 6.
func (c *Client) candidatesIn(reply lookup.Reply, format index.Format, h holding, arrived time.Time) (found candidates, err error) {
	found = candidates{format: format, bucket: reply.Bucket, held: h.version}
	if h.providers.Holds() && reply.Status == lookup.OK {
		found.bucket, found.held, err = c.providers.Read(h.providers, reply.Bucket, arrived)
	}
	if errors.Is(err, records.ErrOutOfStep) {
		found.outOfStep, err = true, nil
	}
	return found, err
}

// askAgain follows an answer for another version of the providers' records, which the client has dropped.
func (l *call) askAgain() {
	if l.askedAgain {
		l.finish(nil, fmt.Errorf("%w: %w", ErrUnavailable, records.ErrOutOfStep))
		return
	}
	l.askedAgain = true
	l.send(new(routedCall), l.asked, time.Now())
}
