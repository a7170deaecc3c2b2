package test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// newCgroup makes a version 1 group inside the test's own, with one limit, and returns the file by which a process joins it.
func newCgroup(t *testing.T, controller, limit string, value int) string {
	groups, _ := must(procfs.Self()).Cgroups()
	i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, controller) })
	if i < 0 {
		t.Skip("this machine has no cgroup v1")
	}
	dir, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller, groups[i].Path), "hushdex-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.Remove(dir) })
	check(os.WriteFile(filepath.Join(dir, limit), fmt.Append(nil, value), 0))
	return filepath.Join(dir, "cgroup.procs")
}

func TestANodeRefusesACgroupInWhichALoadWouldKillIt(t *testing.T) {
	if race.Enabled || runtime.GOOS != "linux" {
		t.Skip("this needs Linux, and the race detector's own memory has no bound")
	}
	t.Parallel()
	files, _ := settingsFiles(t)
	join := fmt.Sprintf(`echo $$ >%s; exec "$@"`, newCgroup(t, "memory", "memory.limit_in_bytes", 384<<20))
	if o := run(t, "sh", "-ec", join, "sh", localtest.Binary(t), "node", "--config", files["node"], "--check"); o.code != 2 || !strings.Contains(o.stderr, "at least 512 MiB") {
		t.Errorf("%+v", o)
	}
}

func TestServersSizeThemselvesToTheirCgroup(t *testing.T) {
	if race.Enabled || runtime.GOOS != "linux" {
		t.Skip("this needs Linux, and the race detector's own memory has no bound")
	}
	t.Parallel()
	const memory, cores = 512 << 20, 2
	port := reservePorts(t)
	for server, cacheMiB := range map[string]int{"catalog": 128, "ingest": 0, "node": 128, "front": 128, "gateway": 0} {
		t.Run(server, func(t *testing.T) {
			files, _ := settingsFiles(t)
			join := fmt.Sprintf(`echo $$ >%s; echo $$ >%s; exec "$@"`, newCgroup(t, "memory", "memory.limit_in_bytes", memory), newCgroup(t, "cpu", "cpu.cfs_quota_us", cores*100_000))
			port++
			argv := []string{"env", "-u", "GOMAXPROCS", "-u", "GOMEMLIMIT", "sh", "-ec", join, "sh", localtest.Binary(t), server, "--config", files[server], "--listen", loopback(port)}
			if cacheMiB > 0 {
				argv = append(argv, "--cache-mib", "4096")
			}
			startDaemon(t, argv...)
			url := "http://" + loopback(port)
			localtest.Eventually(t, func() error {
				if _, err := get(url + "/health"); err != nil {
					return err
				}
				heap, threads := metric(url, "go_gc_gomemlimit_bytes"), metric(url, "go_sched_gomaxprocs_threads")
				offHeap := int64(cacheMiB) << 20
				if server == "catalog" {
					offHeap = raftlog.OffHeap(offHeap)
				}
				if want := float64((memory - offHeap) / 5 * 4); heap != want || threads > cores {
					return fmt.Errorf("a heap of %v bytes, want %v, and %v threads", heap, want, threads)
				}
				return nil
			})
			// Asking for huge pages reserves more than the limit, which Go may then clear.
			if reserved := metric(url, "go_memstats_sys_bytes"); reserved > memory {
				t.Errorf("the heap has taken %v bytes", reserved)
			}
		})
	}
}
