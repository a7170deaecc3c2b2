package worker

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestMemoOutlastsAPowerCutAndAFailedHeartbeat(t *testing.T) {
	disk := vfs.NewCrashableMem()
	w := &Worker{Config: Config{FS: disk, MemoFile: "memo", Log: slog.New(slog.DiscardHandler)}}
	memo := w.readMemo()
	for _, next := range []string{"first", "second", ""} {
		var err error
		if memo, err = w.keepMemo(memo, []byte(next)); err != nil {
			t.Fatal(err)
		}
	}
	w.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	if got := w.readMemo(); string(got) != "second" || string(memo) != "second" {
		t.Fatalf("the disk has %q, and memory %q", got, memo)
	}
}
