package test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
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
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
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

// In a busy index each reply waits for the exporter's next second, so a copy that asks for a few slots at a time runs out of its 54 s.
// Here the link keeps the replies until all the slots have been asked for.
func TestALocalCopyAsksForAllTheSlotsOfALargeAllowTogether(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, order := p.hashes(60), []string{"--dir", c.Dir}
	var slots index.Spans
	for _, hash := range hashes {
		slot := seal.ContentHash(hash).Second().Key().Slot()
		order, slots = append(order, cidOf(hash)), slots.With(index.Span{First: slot, Last: slot})
	}
	p.add("c", "m", hashes)
	p.publish()
	succeed(t, append([]string{"content", "deny"}, order...)...)
	awaitBase(t, c)
	link := startMiddleman(t, c.URLs(local.Export)...)
	copied := startCopy(t, c, "copy", link.URL)
	awaitCopy(t, copied)

	var replies atomic.Int64
	together := make(chan struct{})
	hold := func(r *http.Request, reply []byte, _ [][]byte) []byte {
		if r.URL.Path == export.SlotsPath {
			if replies.Add(1) == int64(len(slots)) {
				close(together)
			}
			select {
			case <-together:
			case <-r.Context().Done():
				replies.Store(math.MinInt64)
			}
		}
		return reply
	}
	link.tamper.Store(&hold)
	succeed(t, append([]string{"content", "allow"}, order...)...)
	localtest.Eventually(t, func() error {
		if n := replies.Load(); n < 0 {
			t.Fatalf("the copy gave up waiting before it had asked for all %d slots", len(slots))
		} else if n < int64(len(slots)) {
			return fmt.Errorf("it has asked for %d of %d slots", n, len(slots))
		}
		return nil
	})
	awaitCopy(t, copied)
	newReader(t, []string{copied.URL}).expect(hashes, p.record("c", "m"))
}

func TestALocalCopyFetchesOnlyTheSlotsOfASmallAllowedProvider(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	bad := newProvider(t, "bad", c.URLs(auth.Ingest)[0])
	hashes := bad.hashes(3)
	bad.add("c", "m", hashes)
	bad.publish()
	succeed(t, "provider", "deny", bad.id.String(), "--dir", c.Dir)
	awaitBase(t, c)
	link := startMiddleman(t, c.URLs(local.Export)...)
	copies := []*local.Process{startCopy(t, c, "copy", link.URL), startCopyOf(t, localtest.SeventhRelease.Binary(t), c, "old", c.URLs(local.Export)[0])}
	for _, each := range copies {
		awaitCopy(t, each)
		newReader(t, []string{each.URL}).expect(hashes)
	}
	succeed(t, "provider", "allow", bad.id.String(), "--dir", c.Dir)
	for _, each := range copies {
		awaitCopy(t, each)
		newReader(t, []string{each.URL}).expect(hashes, bad.record("c", "m"))
	}
	if slices.ContainsFunc(link.requests(), func(r seenRequest) bool { return strings.Contains(r.text, "/bases/000002/") }) || link.count("POST "+export.SlotsPath) == 0 {
		t.Error("the copy took a new base for three hashes")
	}
}
