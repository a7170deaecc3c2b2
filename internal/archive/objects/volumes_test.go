package objects_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestTheBareMountPointOfAnInnerVolumeIsNeitherReadNorWritten(t *testing.T) {
	const isolated = "HUSHDEX_TEST_HAS_OWN_MOUNTS"
	if os.Getenv(isolated) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), isolated+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if out, err := child.CombinedOutput(); child.Process == nil {
			t.Skip("it may not mount a volume:", err)
		} else if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	dir := t.TempDir()
	inner := filepath.Join(dir, "table")
	check(t, os.Mkdir(inner, 0o700))
	check(t, syscall.Mount("tmpfs", inner, "tmpfs", 0, ""))
	store := open(t, "file://"+dir)
	check(t, store.Create(t.Context(), "log/1", nil))
	wantList(t, store, "table/")
	check(t, store.Create(t.Context(), "table/a/1", nil))
	check(t, os.Remove(filepath.Join(inner, ".keep"))) // as when it is emptied
	check(t, store.Create(t.Context(), "table/a/2", nil))
	check(t, syscall.Unmount(inner, 0))

	store = open(t, "file://"+dir)
	_, listErr := store.List(t.Context(), "table/")
	_, getErr := store.Get(t.Context(), "table/a/1")
	for _, err := range []error{listErr, getErr, store.Create(t.Context(), "table/b/1", nil), store.Delete(t.Context(), "table/a/1")} {
		if err == nil || !strings.Contains(err.Error(), "not mounted") {
			t.Errorf("a call gave %v", err)
		}
	}
	check(t, store.Create(t.Context(), "log/2", nil))
	check(t, os.WriteFile(filepath.Join(inner, ".keep"), nil, 0o600))
	check(t, store.Create(t.Context(), "table/b/1", nil))
}
