package test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func (m *middleman) count(prefix string) int {
	return len(slices.DeleteFunc(m.requests(), func(r seenRequest) bool { return !strings.HasPrefix(r.text, prefix) }))
}

func (m *middleman) awaitMore(t *testing.T, prefix string, more int) {
	t.Helper()
	want := m.count(prefix) + more
	localtest.Eventually(t, func() error {
		if have := m.count(prefix); have < want {
			return fmt.Errorf("%d of %d requests of %q have come", have, want, prefix)
		}
		return nil
	})
}

func TestALocalCopyThatLacksASlotShowsOnlyItsLastWholeState(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(20)
	p.add("c", "m", hashes)
	p.publish()
	succeed(t, "content", "deny", cidOf(hashes[0]), "--dir", c.Dir)
	awaitBase(t, c)

	var clock atomic.Int64
	link, listener := startMiddleman(t, c.URLs(local.Export)...), must(net.Listen("tcp", "127.0.0.1:0"))
	copied := must(localcopy.Open(t.Context(), localcopy.Options{
		From: link.URL, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Now: func() time.Duration { return time.Duration(clock.Add(1)) },
	}))
	t.Cleanup(func() { copied.Close() })
	inBackground(t, func(ctx context.Context) { check(copied.Run(ctx, listener)) })
	localtest.Eventually(t, copied.Ready)
	r := newReader(t, []string{"http://" + listener.Addr().String()})

	failRepairs := func(r *http.Request, reply []byte, _ [][]byte) []byte {
		if r.URL.Path == export.SlotsPath {
			return nil
		}
		return reply
	}
	link.tamper.Store(&failRepairs)
	succeed(t, "content", "allow", cidOf(hashes[0]), "--dir", c.Dir)
	localtest.Eventually(t, func() error {
		if link.count("POST "+export.SlotsPath) == 0 {
			return errors.New("the copy has begun no repair")
		}
		return nil
	})
	if err := copied.Ready(); err != nil {
		t.Fatalf("a repair that has just begun stops lookups: %v", err)
	}
	r.expectDenied(hashes[0])
	r.expect(hashes[1:], p.record("c", "m"))

	clock.Add(int64(localcopy.MaxAge))
	link.awaitMore(t, "POST "+export.HeadPath, 3)
	if records, err := r.clients[0].Find(t.Context(), hashes[1]); !errors.Is(err, client.ErrUnavailable) || copied.Lag() < localcopy.MaxAge {
		t.Fatalf("a copy that lacks a slot gives %d records and %v, with a lag of %v", len(records), err, copied.Lag())
	}
	link.tamper.Store(nil)
	localtest.Eventually(t, copied.Ready)
	r.expect(hashes, p.record("c", "m"))
}

func TestALocalCopyTakesAnAllowedProviderFromABase(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	ingest := c.URLs(auth.Ingest)[0]
	good, bad := newProvider(t, "good", ingest), newProvider(t, "bad", ingest)
	hashes := bad.hashes(100)
	bad.add("c", "m", hashes)
	bad.publish()
	succeed(t, "provider", "deny", bad.id.String(), "--dir", c.Dir)
	awaitBase(t, c)
	link := startMiddleman(t, c.URLs(local.Export)...)
	p := startCopy(t, c, "copy", link.URL)
	old := startCopyOf(t, localtest.SeventhRelease.Binary(t), c, "old", c.URLs(local.Export)[0])
	upgraded := startCopyOf(t, localtest.SeventhRelease.Binary(t), c, "upgraded", c.URLs(local.Export)[0])
	for _, each := range []*local.Process{p, old, upgraded} {
		awaitCopy(t, each)
		newReader(t, []string{each.URL}).expect(hashes)
	}
	p.Stop()
	upgraded.Stop()

	succeed(t, "provider", "allow", bad.id.String(), "--dir", c.Dir)
	awaitLog(t, c.Role(local.Export)[0], `"the base is complete" base=2`)
	later := good.hashes(1)
	good.add("c", "m", later)
	good.publish()
	check(p.Start())
	for _, each := range []*local.Process{p, old, startCopy(t, c, "upgraded", link.URL)} {
		awaitCopy(t, each)
		r := newReader(t, []string{each.URL})
		r.expect(hashes, bad.record("c", "m"))
		r.expect(later, good.record("c", "m"))
	}
	if n := link.count("POST " + export.SlotsPath); n > 0 {
		t.Errorf("copies had the exporter read %d parts from the nodes", n)
	}
}
