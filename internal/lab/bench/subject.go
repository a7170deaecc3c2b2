package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	lookups "github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// other is the role of every process of an index that is not ours.
const other auth.Role = "other"

// outlastTerm is how long a production cluster lets lookups outlast its catalog.
const outlastTerm = 15 * time.Minute

// A subject is the index being measured.
type subject struct {
	find, ingest []string
	providers    string
	// dirs hold the entries, copies times over.
	dirs   []string
	copies int

	pids []int // of another index

	// These are for our own.
	cluster   *local.Cluster
	binary    string
	archive   string // its URL, if it has one
	outlasts  bool   // its catalog was given --outlast
	balancers []int
	scratch   string
	undo      []func() // run once the cluster has stopped
	ports     *local.Ports
	profiles  map[string]string // the address of each process's profiles, by name
}

func adopt(o Other, cores host.Cores) (*subject, error) {
	s := &subject{find: o.Find, ingest: o.Ingest, providers: o.Providers, dirs: o.Dirs, copies: 1, pids: o.PIDs}
	return s, s.pin(cores)
}

func (s *subject) pin(cores host.Cores) (err error) {
	for pid := range s.processes() {
		err = errors.Join(err, cores.Pin(pid))
	}
	return err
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
	if o.Profiles != "" || o.pprof {
		s.ports, err = local.ReservePorts(2*(o.Nodes+*o.Fronts) + 10)
		if err != nil {
			return nil, err
		}
	}
	s.binary, s.outlasts = o.Binary, o.outlast && local.HasFlag(ctx, o.Binary, auth.Catalog, "--outlast")
	if s.archive = o.Archive; s.archive == "" && (o.archived || o.Copying) {
		folder, err := filepath.Abs(filepath.Join(o.Dir, "archive"))
		if err != nil {
			return nil, err
		}
		s.archive = "file://" + folder
	}
	var prepareErr error
	o.Log.Info("starting a cluster", "binary", o.Binary, "dir", o.Dir, "cores", cores)
	ctx, cancel := context.WithTimeout(ctx, stalled)
	defer cancel()
	s.cluster, err = local.Start(ctx, local.Options{
		Binary: o.Binary, Dir: o.Dir, Nodes: o.Nodes, Fronts: cmp.Or(*o.Fronts, local.NoFronts), TLS: !o.Plain, Format: o.Format, Cores: len(cores), Log: o.Log,
		Archive: s.archive,
		Prepare: func(p *local.Process) {
			p.Argv = append([]string{"taskset", "-c", cores.String()}, p.Argv...)
			if o.oneThread && p.Role == auth.Node {
				p.Env = append(p.Env, "GOMAXPROCS=1")
			}
			if p.Role == auth.Node || p.Role == local.Front {
				p.Env = append(p.Env, "GODEBUG=gctrace=1,"+os.Getenv("GODEBUG")) // for the sampler
				if o.Nginx != "" {
					p.Argv = append(p.Argv, "--trusted-proxy", "127.0.0.1")
				}
			}
			if s.outlasts && p.Role == auth.Catalog {
				p.SetFlags("--outlast", outlastTerm.String())
			}
			if o.archived && p.Role == auth.Catalog { // or a small index would come back from the members' log
				p.SetFlags("--log-retention", "64")
			}
			if o.prepare != nil {
				prepareErr = errors.Join(prepareErr, o.prepare(p))
			}
			if s.ports != nil {
				s.profiles[p.Name] = "127.0.0.1:" + strconv.Itoa(s.ports.Base+len(s.profiles))
				p.Argv = append(p.Argv, "--pprof", s.profiles[p.Name])
			}
		},
	})
	if err := errors.Join(prepareErr, err); err != nil {
		return nil, err
	}
	if !o.Plain {
		// This way the gateways keep the client's own transport. Go reads it once, so a process can trust one cluster.
		if err := os.Setenv("SSL_CERT_FILE", s.cluster.CertificateFile()); err != nil {
			return nil, err
		}
	}
	s.find, s.ingest = s.cluster.PublicURLs(), s.cluster.URLs(auth.Ingest)
	s.providers = s.ingest[0]
	for _, node := range s.cluster.Role(auth.Node) {
		s.dirs = append(s.dirs, node.Dir)
	}
	if o.Nginx != "" {
		return s, s.balance(ctx, o.Nginx, cores)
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
	for _, undo := range s.undo {
		undo()
	}
	if s.ports != nil {
		s.ports.Release()
	}
	return os.RemoveAll(s.scratch)
}

// cached returns the bytes in the nodes' own caches.
func (s *subject) cached(ctx context.Context) (bytes float64, err error) {
	if s.cluster == nil {
		return 0, nil
	}
	scrapes, err := scrapeAll(ctx, s.cluster.Role(auth.Node))
	for _, node := range scrapes {
		bytes += node.values["hushdex_node_cache_bytes"]
	}
	return bytes, err
}

// groupOf returns the nodes that hold a hash.
func (r *rig) groupOf(ctx context.Context, h synth.Hash) ([]*local.Process, error) {
	layout, err := load.FetchLayout(ctx, r.index.cluster.URLs(auth.Node)[0]) // a front's names only fronts
	if err := cmp.Or(err, layout.Check()); err != nil {
		return nil, err
	}
	slot := seal.ContentHash(r.world.Multihash(h)).Second().Key().Slot()
	shard := layout.Shards[slices.IndexFunc(layout.Shards, func(s lookups.Shard) bool { return s.Last >= slot })]
	return slices.DeleteFunc(r.index.cluster.Role(auth.Node), func(p *local.Process) bool { return !slices.Contains(layout.Groups[shard.Group], p.URL) }), nil
}

// zone returns the nodes and fronts of one.
func (s *subject) zone(name string) []*local.Process {
	return slices.DeleteFunc(slices.Clone(s.cluster.Processes), func(p *local.Process) bool { return p.Zone != name })
}

// intact returns an error if a process of the cluster has ended.
func (s *subject) intact() error {
	if s.cluster != nil {
		for _, p := range s.cluster.Processes {
			if p.PID() == 0 {
				return fmt.Errorf("%s has ended:\n%s", p.Name, p.LogTail())
			}
		}
	}
	return nil
}

// processes returns the role of each running process, by its ID.
func (s *subject) processes() map[int]auth.Role {
	roles := map[int]auth.Role{}
	for _, pid := range s.pids {
		roles[pid] = other
	}
	for _, pid := range s.balancers {
		roles[pid] = balancer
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
