package worker

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/proto/control"
)

func memoOf(text string) control.Memo {
	return control.Memo{Commands: []byte(text), Panels: []byte("the panel of " + text)}
}

func TestMemoOutlastsAPowerCutAndAFailedHeartbeat(t *testing.T) {
	disk := vfs.NewCrashableMem()
	w := &Worker{Config: Config{FS: disk, MemoFile: "memo", Log: slog.New(slog.DiscardHandler)}}
	memo := w.readMemo()
	for _, next := range []control.Memo{memoOf("first"), memoOf("second"), {}} {
		var err error
		if memo, err = w.keepMemo(memo, next); err != nil {
			t.Fatal(err)
		}
	}
	w.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	if got := w.readMemo(); !got.Equal(memoOf("second")) || !memo.Equal(got) {
		t.Fatalf("the disk has %q, and memory %q", got, memo)
	}
	if got, _ := w.readFile(w.MemoFile); string(got) != "second" {
		t.Errorf("the file that earlier releases read has %q", got)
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
	if _, err := w.keepMemo(control.Memo{}, memoOf("the takedown")); err != nil {
		t.Fatal(err)
	}
	failing = true
	memo, err := w.keepMemo(w.readMemo(), memoOf("another"))
	if failing = false; err == nil {
		t.Error("the read error is not reported")
	}
	if memo, err = w.keepMemo(memo, control.Memo{}); err != nil || !memo.Equal(memoOf("the takedown")) {
		t.Fatalf("the catalog is shown %q, with %v", memo, err)
	}
}

func TestADamagedPanelIsNotShownToTheCatalog(t *testing.T) {
	w := &Worker{Config: Config{FS: vfs.NewMem(), MemoFile: "memo", Log: slog.New(slog.DiscardHandler)}}
	kept := memoOf("today")
	for bit := range 8 * len(kept.Panels) {
		if _, err := w.keepMemo(w.readMemo(), kept); err != nil || !w.readMemo().Equal(kept) {
			t.Fatalf("the disk has %q, with %v", w.readMemo(), err)
		}
		stored, _ := w.readFile(w.panelsFile())
		stored[bit/8] ^= 1 << (bit % 8)
		if err := w.replaceFile(w.panelsFile(), stored); err != nil {
			t.Fatal(err)
		}
		if got := w.readMemo(); !got.Equal(control.Memo{Commands: kept.Commands}) {
			t.Fatalf("with bit %d flipped, the catalog is shown %q", bit, got)
		}
	}
}
