package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// reservePorts returns the first of 100 ports that the test may use.
func reservePorts(t testing.TB) int {
	ports := must(local.ReservePorts(100))
	t.Cleanup(ports.Release)
	return ports.Base
}

// A daemon is a command that runs until it is stopped, or the test ends.
type daemon struct {
	t    testing.TB
	cmd  *exec.Cmd
	log  string
	wait func() error
}

func startDaemon(t testing.TB, argv ...string) *daemon {
	log := must(os.CreateTemp(t.TempDir(), "output"))
	defer log.Close()
	d := &daemon{t: t, cmd: exec.Command(argv[0], argv[1:]...), log: log.Name()}
	d.cmd.Dir, d.cmd.Stdout, d.cmd.Stderr = t.TempDir(), log, log
	check(d.cmd.Start())
	d.wait = sync.OnceValue(d.cmd.Wait)
	t.Cleanup(func() {
		if err := d.stop(syscall.SIGTERM); t.Failed() {
			t.Logf("%q ended with %v:\n%s", argv, err, must(os.ReadFile(d.log)))
		}
	})
	return d
}

func (d *daemon) stop(signal syscall.Signal) error {
	_ = d.cmd.Process.Signal(signal) // it may have ended
	return d.wait()
}

// await returns the first output that matches pattern.
func (d *daemon) await(pattern string) (match string) {
	d.t.Helper()
	localtest.Eventually(d.t, func() error {
		match = string(regexp.MustCompile(pattern).Find(must(os.ReadFile(d.log))))
		if match == "" {
			return fmt.Errorf("no output matches %s", pattern)
		}
		return nil
	})
	return match
}

type clusterFile struct {
	Find      []string `json:"find"`
	Front     []string `json:"front"`
	Ingest    []string `json:"ingest"`
	Processes []struct {
		Role string   `json:"role"`
		PID  int      `json:"pid"`
		Dir  string   `json:"dir"`
		Argv []string `json:"argv"`
	} `json:"processes"`
}

func awaitClusterFile(t *testing.T, dir string) (c clusterFile) {
	t.Helper()
	localtest.Eventually(t, func() error {
		data, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		if err == nil {
			check(json.Unmarshal(data, &c))
		}
		return err
	})
	return c
}

func awaitReady(t *testing.T, url string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		r, err := get(url + "/ready")
		if err == nil && r.StatusCode != http.StatusOK {
			return fmt.Errorf("%s is not ready: %s", url, r.body)
		}
		return err
	})
}

// pasteDemoLine runs the lookup that the demo prints, in a shell, and returns what it finds.
func pasteDemoLine(t *testing.T, up *daemon) string {
	t.Helper()
	line := up.await(`.*hushdex find .*\n`)
	o := answerOf(t, "sh", "-c", line)
	if o.code != 0 || !strings.Contains(o.stdout, "12D3Koo") {
		t.Fatalf("%s: %+v", line, o)
	}
	return o.stdout
}

func TestTheDemoRunsStopsAndReopens(t *testing.T) {
	t.Parallel()
	binary, dir, port := localtest.Binary(t), filepath.Join(t.TempDir(), "Ann's demo"), strconv.Itoa(reservePorts(t))
	up := startDaemon(t, binary, "up", "--dir", dir, "--demo", "--base-port", port)
	found := pasteDemoLine(t, up)
	up.await(`100%`)
	c := awaitClusterFile(t, dir)
	if len(c.Find) != local.DefaultNodes || len(c.Ingest) != 2 || len(c.Processes) != 5+local.DefaultNodes {
		t.Fatalf("cluster.json holds %+v", c)
	}
	p := newProvider(t, "", c.Ingest[0])
	hashes := p.hashes(100)
	p.add("c", "m", hashes)
	p.publish()
	check(p.publisher.Close())

	if o := hushdex(t, "up", "--dir", dir); o.code != 2 || !strings.Contains(o.stderr, "in use") {
		t.Errorf("a second up: %+v", o)
	}
	awaitClusterFile(t, dir)
	if err := up.stop(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	for _, p := range c.Processes {
		if syscall.Kill(p.PID, 0) == nil {
			t.Errorf("%q outlived up", p.Argv)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "cluster.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("cluster.json describes a stopped cluster: %v", err)
	}

	for flag, value := range map[string]string{"--nodes": "9", "--base-port": "2000", "--format": "other"} {
		if o := hushdex(t, "up", "--dir", dir, flag, value); o.code != 2 || !strings.Contains(o.stderr, flag) {
			t.Errorf("reopening with %s %s: %+v", flag, value, o)
		}
	}

	up = startDaemon(t, binary, "up", "--dir", dir, "--demo")
	c = awaitClusterFile(t, dir)
	newReader(t, c.Find).expect(hashes, p.record("c", "m"))
	if again := pasteDemoLine(t, up); again != found {
		t.Errorf("the demo's lookup gave\n%s\nand now gives\n%s", found, again)
	}

	t.Log("argv restarts each process, all having crashed")
	for _, p := range c.Processes {
		check(syscall.Kill(p.PID, syscall.SIGKILL))
	}
	up.await(fmt.Sprintf(`(?s)(not restarted.*){%d}`, len(c.Processes)))
	for _, p := range c.Processes {
		startDaemon(t, p.Argv...)
	}
	newReader(t, c.Find).expect(hashes, p.record("c", "m"))
}

func TestNoProcessOutlivesAKilledUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	t.Parallel()
	dir := t.TempDir()
	up := startDaemon(t, localtest.Binary(t), "up", "--dir", dir, "--nodes", "4", "--base-port", strconv.Itoa(reservePorts(t)))
	c := awaitClusterFile(t, dir)
	_ = up.stop(syscall.SIGKILL) // which is its error
	for _, p := range c.Processes {
		localtest.Eventually(t, func() error {
			lock, err := process.Lock(t.Context(), p.Dir)
			if err != nil {
				return err
			}
			return lock.Close()
		})
	}
}

func TestAFolderThatIsReindexedCanBeOpened(t *testing.T) {
	t.Parallel()
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	argv := []string{localtest.Binary(t), "up", "--dir", dir, "--nodes", "3", "--base-port", strconv.Itoa(reservePorts(t))}
	up := startDaemon(t, argv...)
	awaitClusterFile(t, dir)
	succeed(t, "catalog", "backup", backup, "--dir", dir)
	check(up.stop(syscall.SIGTERM))
	emptyFolders(dir, "catalog")
	emptyFolders(dir, "node")
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", filepath.Join(dir, "catalog-1"), "--reindex")

	startDaemon(t, argv...)
	localtest.Eventually(t, func() error {
		if o := hushdex(t, "catalog", "open", "--dir", dir); o.code != 0 {
			return errors.New(o.stderr)
		}
		return nil
	})
	awaitClusterFile(t, dir)
}

func TestUpRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{{"--nodes", "0"}, {"--nodes", "2"}, {"--format", "other"}, {"--base-port", "65530"}} {
		dir := filepath.Join(t.TempDir(), "cluster")
		o := hushdex(t, append([]string{"up", "--dir", dir}, args...)...)
		if _, err := os.Stat(dir); o.code != 2 || !strings.Contains(o.stderr, args[1]) || err == nil {
			t.Errorf("up %s: %+v, and its folder: %v", args, o, err)
		}
	}
}

// A site is a cluster started role by role from flags alone, as on separate machines.
type site struct {
	t           *testing.T
	credentials string
	catalog     string
	port        int // the next free one
	started     int
}

func newSite(t *testing.T) *site {
	s := &site{t: t, credentials: filepath.Join(t.TempDir(), "credentials"), port: reservePorts(t)}
	if o := hushdex(t, "credentials", "--dir", s.credentials); o.code != 0 {
		t.Fatalf("%+v", o)
	}
	s.catalog = strings.Join([]string{loopback(s.port), loopback(s.port + 2), loopback(s.port + 4)}, ",")
	for range 3 {
		s.start("catalog", "--nodes", "3")
	}
	return s
}

// start gives a process only its own role's credential, and returns the host:port of its public listener.
func (s *site) start(role string, flags ...string) (string, *daemon) {
	machine, listen := s.t.TempDir(), loopback(s.port+1)
	check(os.CopyFS(filepath.Join(machine, "credentials", role), os.DirFS(filepath.Join(s.credentials, role))))
	s.started++
	d := startDaemon(s.t, slices.Concat([]string{
		localtest.Binary(s.t), role, "--name", role + strconv.Itoa(s.started), "--dir", filepath.Join(machine, "data"),
		"--credentials", filepath.Join(machine, "credentials"), "--catalog", s.catalog, "--mesh", loopback(s.port), "--listen", listen,
	}, flags)...)
	s.port += 2
	return listen, d
}

func TestEachRoleStartsFromFlags(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var nodes []string
	var daemons []*daemon
	for _, zone := range []string{"east", "west", "north"} {
		addr, d := s.start("node", "--zone", zone)
		nodes, daemons = append(nodes, "http://"+addr), append(daemons, d)
	}
	ingest, worker := s.start("ingest", "--open", "--allow-private")
	awaitReady(t, "http://"+ingest)

	p := newProvider(t, "", "http://"+ingest)
	hashes := p.hashes(50)
	p.add("c", "m", hashes)
	p.publish()
	newReader(t, nodes).expect(hashes, p.record("c", "m"))
	for _, d := range append(daemons, worker) {
		if err := d.stop(syscall.SIGTERM); err != nil {
			t.Errorf("%q stopped with %v", d.cmd.Args, err)
		}
	}
}
