package fetch

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/carmirror"
)

func TestAPassing404EndsNoSearchForAnAdvertisement(t *testing.T) {
	t.Parallel()
	c := newChain(cid.DagJSON)
	wanted, root := c.extend(), c.chunks(hashes(3), 3)
	newer := c.draft()
	newer.IsRm = true
	check(newer.Sign(c.key))
	c.head = c.put(must(newer.ToNode()))

	var failing atomic.Bool
	failing.Store(true)
	mirror := t.TempDir()
	check(os.WriteFile(filepath.Join(mirror, "another.car"), nil, 0o600))
	network := NewNetwork(Options{AllowPrivate: true, CARMirrors: must(carmirror.Open(t.Context(), []string{mirror}, slog.New(slog.DiscardHandler), nil))})
	defer network.Close()
	client := network.Client(c.id, listen(t, func(w http.ResponseWriter, r *http.Request) {
		if failing.Load() && !strings.HasSuffix(r.URL.Path, "/head") {
			http.NotFound(w, r)
		} else {
			c.at(adPath)(w, r)
		}
	}))
	wantHead(t, client, c.head)
	client.RecallHead(c.head)
	search := func() (cid.Cid, error) {
		return client.searchForAd(t.Context(), root, cid.Undef, time.Now().Add(time.Minute))
	}
	await := func(what string, done func(cid.Cid, error) bool) {
		for deadline := time.Now().Add(time.Minute); !done(search()); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the search never %s", what)
			}
		}
	}
	if _, err := search(); !errors.Is(err, errSearching) {
		t.Errorf("the first 404 gives %v", err)
	}
	await("gives up on a pruned chain", func(_ cid.Cid, err error) bool { return errors.Is(err, carmirror.ErrAbsent) })
	failing.Store(false)
	await("goes on", func(ad cid.Cid, _ error) bool { return ad == wanted })
}
