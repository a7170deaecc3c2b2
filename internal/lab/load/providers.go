package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// maxInterned is about a minute of the servers' versions.
const maxInterned = 512

// interned lets apps that hold the providers' records as of one mark share their memory. Each still gets its own from the index.
type interned struct {
	mu       sync.Mutex
	versions map[lookup.Mark]*records.Version
}

func (i *interned) intern(mark lookup.Mark, build func() *records.Version) *records.Version {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.versions == nil || len(i.versions) >= maxInterned {
		i.versions = map[lookup.Mark]*records.Version{}
	}
	if i.versions[mark] == nil {
		i.versions[mark] = build()
	}
	return i.versions[mark]
}

// download fetches the providers' records on the app's connection, while it has no lookup. It returns the HTTP status, or 0.
func (p *app) download(request []byte) (status int) {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	asked, body := time.Now(), []byte(nil)
	if p.conn != nil {
		x.path = records.ProvidersPath
		if response, err := p.roundTrip(x, request, asked.Add(timeout)); err == nil {
			status, body = response.Status, response.Body
		}
		x.path = ""
	}
	_ = p.held.Downloaded(body, asked, time.Now()) // after a failure, more records come whole
	return status
}

// calmRenewal is the size of a renewal once the providers have stopped changing as they do during a bulk load.
const calmRenewal = 4 << 10

// season gives the idle apps the providers' records, which apps that have been running have. It first waits,
// for a limited time, until the index treats them as it will from then on. An older index gives them none.
func (a *Apps) season(ctx context.Context) error {
	request := records.ProvidersRequest(records.MaxProvidersSize)
	if a.relayed || a.seasonFor == 0 {
		return nil
	} else if layout, err := FetchLayout(ctx, a.find); err != nil || layout.Protocol < lookup.Protocol6 {
		return err
	}
	for end := time.Now().Add(a.seasonFor); time.Now().Before(end) && ctx.Err() == nil && !a.calm(ctx); {
		time.Sleep(time.Second / 2)
	}
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	var downloads errgroup.Group
	downloads.SetLimit(dialers)
	for _, p := range a.pool.idle {
		downloads.Go(func() error {
			// A server may have closed its connection meanwhile.
			for status := p.download(request); status != http.StatusOK; status = p.download(request) {
				if time.Sleep(10 * time.Millisecond); ctx.Err() != nil || status == http.StatusUnprocessableEntity {
					return ctx.Err()
				} else if p.conn == nil {
					if err := p.arrive(); err != nil {
						return fmt.Errorf("fetch the providers' records: %w", err)
					}
				}
			}
			return nil
		})
	}
	err := downloads.Wait()
	time.Sleep(records.SettleTime)
	return err
}

// calm reports whether the index names providers, and few have changed lately.
func (a *Apps) calm(ctx context.Context) bool {
	request := lookup.Request{Protocol: lookup.Protocol6, Claim: lookup.WantsRenewal, Queries: []lookup.Query{{Bits: 96}}}
	frame, err := fetch(ctx, http.MethodPost, a.find+lookup.LookupPath, request.Append(nil))
	var replies lookup.Replies
	replies.Reset(frame)
	reply, _ := replies.Next()
	p, _, malformed := lookup.CutPreamble(reply.Bucket)
	return errors.Join(err, malformed) == nil && p.Named && len(p.Renewal) > 0 && len(p.Renewal) < calmRenewal
}
