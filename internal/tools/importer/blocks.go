package importer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// storetheindex lists the providers that its policy blocks like any other, and shows the block only by a 404 for that one provider.
// It answers so for inactive and unknown ones too, so a 404 that a cache has kept may be from before the provider joined.

// maxChecks bounds the requests for single providers that are under way, and checkAttempts the tries of each.
const maxChecks, checkAttempts = 8, 3

var errCached = errors.New("a cache has kept a 404 for it")

// markBlocked asks for each provider by itself.
func markBlocked(ctx context.Context, base *url.URL, providers []Provider) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxChecks)
	for i, p := range providers {
		if p.Inactive {
			continue
		}
		asking.Go(func() (err error) {
			u, began := base.JoinPath(p.ID.String()), time.Now()
			for attempt := 1; ; attempt++ {
				// A block makes this index deny the provider, so one 404 is not enough.
				if providers[i].Blocked, err = isBlocked(ctx, u, p.ID, began); err == nil && (!providers[i].Blocked || attempt > 1) {
					return nil
				} else if errors.Is(err, errCached) {
					providers[i].mayBeBlocked = !servedPastCaches(ctx, *u, p.ID)
					return nil
				} else if err != nil && (attempt == checkAttempts || ctx.Err() != nil) {
					return fmt.Errorf("cannot tell whether the indexer blocks a provider: %s: %w", u.Redacted(), err)
				}
				time.Sleep(time.Duration(attempt) * time.Second)
			}
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	blocked, served := func(p Provider) bool { return p.Blocked }, func(p Provider) bool { return !p.Blocked && !p.mayBeBlocked && !p.Inactive }
	if slices.ContainsFunc(providers, blocked) && !slices.ContainsFunc(providers, served) {
		return fmt.Errorf("%s/ID answers 404 for every provider, so the indexer blocks them all or does not show whom it blocks", base.Redacted())
	}
	return nil
}

// servedPastCaches asks with a query that no cache has seen. A 404 then proves nothing either, since some servers take no query.
func servedPastCaches(ctx context.Context, u url.URL, id peer.ID) bool {
	query := u.Query()
	query.Set("fresh", rand.Text())
	u.RawQuery = query.Encode()
	blocked, err := isBlocked(ctx, &u, id, time.Now())
	return !blocked && err == nil
}

// isBlocked returns errCached for a 404 from before a time.
func isBlocked(ctx context.Context, u *url.URL, id peer.ID, since time.Time) (bool, error) {
	response, err := get(ctx, u)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusNotFound && fetch.CachedBefore(response.Header, since):
		return false, errCached
	case response.StatusCode == http.StatusNotFound:
		return true, nil
	case response.StatusCode != http.StatusOK:
		return false, fmt.Errorf("status %d", response.StatusCode)
	}
	var info providerInfo // a proxy may answer 200 to anything
	if err := json.NewDecoder(io.LimitReader(response.Body, maxListSize)).Decode(&info); err != nil {
		return false, err
	}
	if p, _ := info.provider(); p.ID != id {
		return false, errors.New("the answer is not about that provider")
	}
	return false, nil
}
