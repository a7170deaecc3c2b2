package publish

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/announce/httpsender"
	"github.com/multiformats/go-multiaddr"
)

const (
	pollInterval     = 100 * time.Millisecond
	announceInterval = 5 * time.Second
	requestTimeout   = 10 * time.Second
)

// A Status is what an index says about an advertisement.
type Status struct {
	Indexed bool
	// State and Reason are text from the index. Other indexers send neither.
	State, Reason string
}

// Await announces that the chain is served at addr, and returns once the index
// at ingest has acknowledged ad. If the first announce is accepted, it rides
// out errors until ctx ends. It reports each status that it sees.
func (c *Chain) Await(ctx context.Context, ingest *url.URL, addr multiaddr.Multiaddr, ad cid.Cid, report func(Status)) error {
	sender, err := httpsender.New([]*url.URL{ingest.JoinPath("announce")}, c.ID, httpsender.WithTimeout(requestTimeout))
	if err != nil {
		return err
	}
	defer sender.Close()
	send := func() error { return announce.Send(ctx, ad, []multiaddr.Multiaddr{addr}, sender) }
	if err := send(); err != nil {
		return err
	}
	announced := time.Now()
	for {
		status, err := askStatus(ctx, ingest.JoinPath("sync/status/ad", ad.String()).String())
		if err != nil {
			status = Status{State: "no status", Reason: err.Error()}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		report(status)
		switch status.State {
		case "rejected", "skipped", "superseded":
			return &NotAppliedError{status}
		case "queued", "in-progress":
		default: // the announce may have been lost, or the index may be waiting to retry
			if !status.Indexed && time.Since(announced) >= announceInterval {
				_ = send() // the status shows whether the index has heard
				announced = time.Now()
			}
		}
		if status.Indexed {
			return nil
		}
		time.Sleep(pollInterval)
	}
}

// A NotAppliedError reports an advertisement that the index has passed over for good.
type NotAppliedError struct{ Status }

func (e *NotAppliedError) Error() string {
	return fmt.Sprintf("the advertisement was %s: %q", e.State, e.Reason)
}

func askStatus(ctx context.Context, url string) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return status, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return status, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return status, fmt.Errorf("the index answered with status %d", resp.StatusCode)
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, 64<<10)).Decode(&status)
	return status, err
}
