package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/records"
)

// An update of the records is given up after recordsSilence without a byte. recordsTimeout lets the largest cross a link of 128 kbit/s.
const recordsSilence, recordsTimeout = 30 * time.Second, 15 * time.Minute

// withRecordsDeadline returns the context for one update, and a function to call whenever some of that arrives.
func withRecordsDeadline(ctx context.Context, patience time.Duration) (_ context.Context, arrived, cancel func()) {
	ctx, end := context.WithTimeout(ctx, recordsTimeout)
	silence := time.AfterFunc(patience, end)
	return ctx, func() { silence.Reset(patience) }, func() { silence.Stop(); end() }
}

// followRecords keeps the client's copy of the records up to date until it is closed. It keeps to
// one given URL for as long as that serves it. A failure only means that more records come whole.
func (c *Client) followRecords() {
	at := rand.IntN(len(c.given))
	c.records.Follow(c.life, func(ctx context.Context, request []byte) ([]byte, error) {
		ctx, arrived, cancel := withRecordsDeadline(ctx, recordsSilence)
		defer cancel()
		url := c.given[at%len(c.given)]
		update, _, err := c.fetch(ctx, http.MethodPost, url, records.Path, records.ContentType, request, records.MaxResponseSize, arrived)
		return update, err
	}, func(error) { at++ })
}

// RecordsHeld returns the size of the client's copy of the index's records, and whether it has them all. See Options.RecordsBytes.
// With Options.SharedRecordsBytes, it returns the size of all the relays' copies, and whether lookups use any.
func (c *Client) RecordsHeld() (bytes int, complete bool) {
	if c.records == nil && c.relays != nil {
		return c.relays.sharedRecordsHeld()
	}
	v := c.held()
	return v.Size(), v.Complete() && (c.relays == nil || c.records.HoldsAll())
}

// held returns the present version of the copy, or nil.
func (c *Client) held() *records.Version {
	if c.records == nil {
		return nil
	}
	return c.records.Current()
}
