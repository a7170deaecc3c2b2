package worker

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// A round can be answered by a restored catalog before the heartbeat has told of the restore.
func TestAPublisherThatTheCatalogLacksStaysIngested(t *testing.T) {
	self, network := control.Worker{Name: "w"}, fetch.NewNetwork(fetch.Options{})
	defer network.Close()
	w := New(Config{
		Self: self, Catalog: ledgertest.Conn{Catalog: ledgertest.New(t, index.Compact), Role: auth.Ingest}, Publishers: network, Open: true,
		Timing: chain.DefaultTiming, FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	late := peer.ID("late")
	w.ingested.noteRead(late, &control.Roster{})
	w.mu.Lock()
	w.assign(t.Context(), &roster{Roster: control.Roster{ClusterVersion: version.Program, Sealing: control.Sealing{Format: index.Compact}, Workers: []control.Worker{self}}}, late)
	w.mu.Unlock()
	w.running.Wait()
	_, noted := w.ingested.notes[late.String()]
	if _, followed := w.chains[late]; followed || !noted {
		t.Fatalf("it is followed: %v, and the ingested are %v", followed, w.ingested.notes)
	}
}

func TestAnEmptyIndexBetweenTwoRestoresLeavesThePublishersListed(t *testing.T) {
	w := &Worker{Config: Config{FS: vfs.NewMem(), MemoFile: "memo"}}
	w.ingested.notes = map[string]publisherNotes{}
	late := peer.ID("late")
	w.ingested.noteRead(late, &control.Roster{})
	for _, r := range []control.Roster{{Origin: 1}, {Origin: 1, Closed: true}, {Origin: 2}, {Origin: 1, Closed: true}} {
		if err := w.keepIngested(r); err != nil {
			t.Fatal(err)
		}
	}
	if names, origin := w.ingested.shown(); len(names) != 1 || names[0] != late.String() || origin != 1 {
		t.Fatalf("it lists %q for index %d", names, origin)
	}
}
