package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// other is the role of every process of an index that is not ours.
const other auth.Role = "other"

// A subject is the index being measured.
type subject struct {
	find, ingest []string
	providers    string
	// dirs hold the entries, copies times over.
	dirs   []string
	copies int

	pids []int // of another index

	// These are for our own.
	cluster  *local.Cluster
	scratch  string
	ports    *local.Ports
	profiles map[string]string // the address of each process's profiles, by name
}

func adopt(o Other, cores host.Cores) (*subject, error) {
	for _, pid := range o.PIDs {
		if err := cores.Pin(pid); err != nil {
			return nil, err
		}
	}
	return &subject{find: o.Find, ingest: o.Ingest, providers: o.Providers, dirs: o.Dirs, copies: 1, pids: o.PIDs}, nil
}

func startCluster(ctx context.Context, o Options, cores host.Cores) (_ *subject, err error) {
	s := &subject{copies: copies, profiles: map[string]string{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.close())
		}
	}()
	s.scratch, err = os.MkdirTemp("", "hushdex-bench-")
	if err != nil {
		return nil, err
	}
	if o.Dir == "" {
		o.Dir = filepath.Join(s.scratch, "cluster")
	}
	if o.Binary == "" {
		o.Binary, err = ProductBinary(ctx, s.scratch)
		if err != nil {
			return nil, err
		}
	}
	if o.Profiles != "" {
		s.ports, err = local.ReservePorts(2*o.Nodes + 10)
		if err != nil {
			return nil, err
		}
	}
	o.Log.Info("starting a cluster", "binary", o.Binary, "dir", o.Dir, "cores", cores)
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(cores)), "[]"), " ", ",")
	ctx, cancel := context.WithTimeout(ctx, stalled)
	defer cancel()
	s.cluster, err = local.Start(ctx, local.Options{
		Binary: o.Binary, Dir: o.Dir, Nodes: o.Nodes, Format: o.Format, Log: o.Log,
		Prepare: func(p *local.Process) {
			p.Argv = append([]string{"taskset", "-c", list}, p.Argv...)
			if o.oneThread && p.Role == auth.Node {
				p.Env = append(p.Env, "GOMAXPROCS=1")
			}
			if s.ports != nil {
				s.profiles[p.Name] = "127.0.0.1:" + strconv.Itoa(s.ports.Base+len(s.profiles))
				p.Argv = append(p.Argv, "--pprof", s.profiles[p.Name])
			}
		},
	})
	if err != nil {
		return nil, err
	}
	s.find, s.ingest = s.cluster.URLs(auth.Node), s.cluster.URLs(auth.Ingest)
	s.providers = s.ingest[0]
	for _, node := range s.cluster.Role(auth.Node) {
		s.dirs = append(s.dirs, node.Dir)
	}
	return s, nil
}

// ProductBinary returns the hushdex beside this program, or builds that of the current checkout into dir.
func ProductBinary(ctx context.Context, dir string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), "hushdex")); err == nil {
		return beside, nil
	}
	binary := filepath.Join(dir, "hushdex")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/hushdex/hushdex/cmd/hushdex").CombinedOutput(); err != nil {
		return "", fmt.Errorf("hushdex is not beside this program and did not build, so run in a checkout or give --binary: %w\n%s", err, output)
	}
	return binary, nil
}

func (s *subject) close() error {
	if s.cluster != nil {
		s.cluster.Close()
	}
	if s.ports != nil {
		s.ports.Release()
	}
	return os.RemoveAll(s.scratch)
}

// processes returns the role of each running process, by its ID.
func (s *subject) processes() map[int]auth.Role {
	roles := map[int]auth.Role{}
	for _, pid := range s.pids {
		roles[pid] = other
	}
	if s.cluster != nil {
		for _, p := range s.cluster.Processes {
			if pid := p.PID(); pid != 0 {
				roles[pid] = p.Role
			}
		}
	}
	return roles
}

// A reading is what an index has used, up to one moment or between two.
type reading struct {
	at        time.Time
	elapsed   time.Duration
	usage     map[int]host.Usage // by process
	roles     map[int]auth.Role
	generator host.Usage
	disk      int64 // that all copies of the entries take, at the later moment
}

func (s *subject) read() (r reading, err error) {
	r = reading{at: time.Now(), usage: map[int]host.Usage{}, roles: s.processes()}
	for pid := range r.roles {
		r.usage[pid], err = host.Used(pid)
		if err != nil {
			return r, err
		}
	}
	r.generator, err = host.Used(os.Getpid())
	if err != nil {
		return r, err
	}
	r.disk, err = host.DiskSpace(s.dirs...)
	return r, err
}

// since leaves out what was used by processes that have ended meanwhile.
func (r reading) since(earlier reading) reading {
	used := map[int]host.Usage{}
	for pid, u := range r.usage {
		used[pid] = u.Since(earlier.usage[pid])
	}
	r.usage, r.generator, r.elapsed = used, r.generator.Since(earlier.generator), r.at.Sub(earlier.at)
	return r
}

func (r reading) total() (total host.Usage) {
	for _, u := range r.usage {
		total = total.Add(u)
	}
	return total
}

// cpuByRole returns each role's CPU seconds, divided by per.
func (r reading) cpuByRole(per float64) map[auth.Role]float64 {
	byRole := map[auth.Role]float64{}
	for pid, u := range r.usage {
		byRole[r.roles[pid]] += u.CPU.Seconds() / per
	}
	for role, cpu := range byRole {
		byRole[role] = round(cpu)
	}
	return byRole
}

// measure returns what the index uses while work runs.
func (s *subject) measure(work func() error) (reading, error) {
	before, err := s.read()
	if err != nil {
		return reading{}, err
	}
	if err := work(); err != nil {
		return reading{}, err
	}
	after, err := s.read()
	return after.since(before), err
}

// memory returns the most that one process of each role holds, in MiB.
func (s *subject) memory() (map[auth.Role]int64, error) {
	most := map[auth.Role]int64{}
	for pid, role := range s.processes() {
		n, err := host.Memory(pid)
		if err != nil {
			return nil, err
		}
		most[role] = max(most[role], n>>20)
	}
	return most, nil
}
