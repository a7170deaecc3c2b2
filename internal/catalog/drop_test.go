package catalog

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// unplugged is a loop that never runs, and has no network.
type unplugged struct{ *loop.Loop }

func (unplugged) Send(loop.Addr, loop.Lane, []byte) {}

func TestEveryUnusableMessageIsCountedAndTheFirstIsLogged(t *testing.T) {
	var log bytes.Buffer
	c, err := Open(unplugged{loop.New()}, Config{
		Self: "a", Members: []loop.Addr{"a"}, FS: vfs.NewMem(), Ledger: ledger.New(), Log: slog.New(slog.NewTextHandler(&log, nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	messages := []loop.Message{
		{From: "worker", Role: auth.Ingest, Payload: []byte{loop.CatalogProtocol}},
		{Role: auth.Ingest},
		{Role: auth.Catalog, Payload: []byte{loop.CatalogProtocol, 9}},
		{Role: auth.Node, Payload: []byte{loop.FollowProtocol, 200}},
		{Role: auth.Node, Payload: []byte{loop.CatalogProtocol, 0, 0}},
	}
	for _, m := range messages {
		c.Receive(m)
	}
	if got := testutil.ToFloat64(c.metrics.dropped); int(got) != len(messages) || !strings.Contains(log.String(), `"dropped a message" from=worker`) {
		t.Fatalf("%v of %d were counted, and the log says:\n%s", got, len(messages), &log)
	}
}
