package worker

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestMemoThatCannotBeReadIsNotReplaced(t *testing.T) {
	failing := false
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpOpen {
			return errorfs.ErrInjected
		}
		return nil
	}))
	w := &Worker{Config: Config{FS: disk, MemoFile: "memo", Log: slog.New(slog.DiscardHandler)}}
	if _, err := w.keepMemo(nil, []byte("the takedown")); err != nil {
		t.Fatal(err)
	}
	failing = true
	memo, err := w.keepMemo(w.readMemo(), []byte("another"))
	if failing = false; err == nil {
		t.Error("the read error is not reported")
	}
	if memo, err = w.keepMemo(memo, nil); err != nil || string(memo) != "the takedown" {
		t.Fatalf("the catalog is shown %q, with %v", memo, err)
	}
}
