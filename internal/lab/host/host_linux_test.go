package host

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

func TestSplitLeavesTheGeneratorHalf(t *testing.T) {
	for cores, want := range map[int][2]int{1: {1, 1}, 2: {1, 1}, 8: {4, 4}, 16: {6, 10}} {
		servers, generator := make(Cores, cores).Split(6)
		if got := [2]int{len(servers), len(generator)}; got != want {
			t.Errorf("%d cores split %v, want %v", cores, got, want)
		}
	}
}

func TestPin(t *testing.T) {
	allowed, err := AllowedCores()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	last := allowed[len(allowed)-1:]
	if err := last.Pin(child.Process.Pid); err != nil {
		t.Fatal(err)
	}
	p, err := procfs.NewProc(child.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	if status, err := p.NewStatus(); err != nil || !slices.Equal(status.CpusAllowedList, []uint64{uint64(last[0])}) {
		t.Errorf("runs on %v, want %v: %v", status.CpusAllowedList, last, err)
	}
}

func TestDiskSpaceCountsNestedFilesButNoHoles(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "a", "file")
	for _, err := range []error{os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 1<<20), 0o600), os.Truncate(path, 1<<30)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if n, err := DiskSpace(dir); err != nil || n < 1<<20 || n > 2<<20 {
		t.Errorf("DiskSpace = %d, %v", n, err)
	}
	if _, err := DiskSpace(filepath.Join(dir, "absent")); err == nil {
		t.Error("a missing folder counted as empty")
	}
}

func TestTrafficCountsOneEndOfTheChosenConnections(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 100_000)) }))
	defer server.Close()
	get := func(port int) Traffic {
		response, err := server.Client().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		_, readErr := io.Copy(io.Discard, response.Body)
		traffic, err := TrafficTo([]int{port})
		if err := errors.Join(readErr, err); err != nil {
			t.Fatal(err)
		}
		return traffic
	}
	port := server.Listener.Addr().(*net.TCPAddr).Port
	before := get(port)
	if n := get(port).Since(before); n < 100_000 || n > 101_000 {
		t.Errorf("a response of 100,000 bytes counts as %d", n)
	}
	if other := get(1); len(other) > 0 {
		t.Errorf("connections to another port count: %v", other)
	}
}
