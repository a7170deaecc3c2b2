package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/records"
)

// recordsTimeout lets a page of records cross a slow link.
const recordsTimeout = 30 * time.Second

// followRecords keeps the client's copy of the records up to date until it is closed. It keeps to
// one given URL for as long as that serves it. A failure only means that more records come whole.
func (c *Client) followRecords() {
	at := rand.IntN(len(c.given))
	c.records.Follow(c.life, func(ctx context.Context, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, recordsTimeout)
		defer cancel()
		url := c.given[at%len(c.given)]
		update, _, err := c.fetch(ctx, http.MethodPost, url, records.Path, records.ContentType, request, records.MaxResponseSize)
		return update, err
	}, func(error) { at++ })
}

// RecordsHeld returns the size of the client's copy of the index's records, and whether it has them all. See Options.RecordsBytes.
func (c *Client) RecordsHeld() (bytes int, complete bool) {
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
