package synth

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sort"
	"time"

	"github.com/ipni/go-libipni/announce/message"
)

const (
	requestTimeout = 5 * time.Second
	// The pause between polls of a status is a twentieth of the wait so far, within these.
	shortestPoll = 5 * time.Millisecond
	longestPoll  = 500 * time.Millisecond
)

// follow announces each new head of p until it is accepted, and then never again,
// as Curio does. It polls for acknowledgements while any is due.
func (s *Publishers) follow(ctx context.Context, p *publisher) {
	var announced *Ad
	for ctx.Err() == nil {
		s.mu.Lock()
		done, pending := p.acknowledged, p.pending
		s.mu.Unlock()
		var poll <-chan time.Time
		if len(pending) > 0 {
			newest := p.provider.Chain[done+len(pending)-1]
			if newest != announced && s.announce(ctx, p, newest) == nil {
				announced = newest
			}
			if n := s.countIndexed(ctx, p, done, len(pending)); n > 0 {
				s.acknowledge(p, done+n)
			}
			poll = time.After(min(max(time.Since(pending[0])/20, shortestPoll), longestPoll))
		}
		select {
		case <-poll:
		case <-p.wake:
		case <-ctx.Done():
		}
	}
}

func (s *Publishers) announce(ctx context.Context, p *publisher, ad *Ad) error {
	var body bytes.Buffer
	if err := (&message.Message{Cid: s.CID(ad), Addrs: [][]byte{p.addr.Bytes()}}).MarshalCBOR(&body); err != nil {
		return err
	}
	return s.ask(ctx, s.options.Ingest, &p.via, http.MethodPut, "/announce", body.Bytes(), nil)
}

// countIndexed returns how many of the n advertisements from first on are
// acknowledged. By chain order, one that is vouches for all before it.
func (s *Publishers) countIndexed(ctx context.Context, p *publisher, first, n int) int {
	missing := func(i int) bool {
		var status struct{ Indexed bool }
		path := "/sync/status/ad/" + p.cid(first+i).String()
		return s.ask(ctx, s.options.Status, &p.via, http.MethodGet, path, nil, &status) != nil || !status.Indexed
	}
	if missing(0) {
		return 0
	}
	return 1 + sort.Search(n-1, func(i int) bool { return missing(i + 1) })
}

// ask tries each of urls once until one succeeds. It starts at number via, and leaves
// that at the one that worked, so that a worker which hangs costs one time-out.
func (s *Publishers) ask(ctx context.Context, urls []string, via *int, method, path string, body []byte, reply any) (err error) {
	for range urls {
		if err = call(ctx, s.client, method, urls[*via%len(urls)]+path, body, reply); err == nil {
			return nil
		}
		*via++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastErr = err
	return err
}

// call makes one request, and decodes its JSON answer into reply unless that is nil.
func call(ctx context.Context, client *http.Client, method, url string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return fmt.Errorf("%s %s: %w", method, url, err)
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNoContent:
		return fmt.Errorf("%s %s: %s: %.200q", method, url, response.Status, answer)
	case reply == nil:
		return nil
	}
	return json.Unmarshal(answer, reply)
}
