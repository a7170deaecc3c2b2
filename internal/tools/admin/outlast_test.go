package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

func TestRestoreOutlastsATermFromItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, ready := time.Now(), OutlastOldNodes(t.Context(), io.Discard)
		time.Sleep(former.Term / 2) // as a large backup is read
		if err, took := ready(table.Rows{}), time.Since(began); err != nil || took < former.Term || took > 40*time.Second {
			t.Fatalf("it took %v, with %v", took, err)
		}
	})
}

// Were the folder left empty, the members would found an empty index on it.
func TestRestoreThatIsInterruptedAsItWaitsStartsNoMember(t *testing.T) {
	var backup bytes.Buffer
	if err := raftlog.WriteBackup(&backup, catalogAt(1, 0, 5, 1)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	disk := vfs.NewMem()
	if err := Restore(disk, "catalog", bytes.NewReader(backup.Bytes()), Mode{}, nil, OutlastOldNodes(ctx, io.Discard)); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if _, err := raftlog.Open(nil, raftlog.Config{Self: "a", Peers: []loop.Addr{"a"}, FS: disk, Dir: "catalog"}, nil); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Fatal(err)
	}
	if err := Restore(disk, "catalog", &backup, Mode{}, nil, func(table.Reader) error { return nil }); err != nil {
		t.Fatal(err)
	}
}

func TestRestoreTellsOfALongerWaitThatFollows(t *testing.T) {
	for term, want := range map[time.Duration]bool{panel.DefaultOutlast: false, 15 * time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			restored := table.Rows{string(panel.Key): codec.AppendProto(nil, &panelpb.Roster{Id: 7, Outlast: int64(term)})}
			var out strings.Builder
			row, err := panel.Restore{NewCluster: true}.Row(restored, nil)
			restored[string(panel.Key)] = row
			if err = errors.Join(err, OutlastOldNodes(t.Context(), &out)(restored)); err != nil {
				t.Fatal(err)
			}
			if said := out.String(); strings.Contains(said, "catalog ended --all") != want || strings.Contains(said, "16m30s") != want {
				t.Errorf("with --outlast %v it said %q", term, said)
			}
		})
	}
}
