// Package local runs a cluster as separate processes on loopback: for
// `hushdex up`, for the lab and for tests.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/process"
)

const (
	workers  = 2
	maxNodes = 3000
	// spareNodes is how many nodes a cluster that chose its own ports has room to add.
	spareNodes = 30
	// sparePorts, after the last node's, are for the status page and the demo's providers.
	sparePorts = 2
)

var zones = [...]string{"a", "b", "c"}

// ports counts a cluster's ports. Members, workers and nodes, in that order, take two each: HTTP, then the mesh.
func (s settings) ports() int { return 2*(s.Members+workers+s.Nodes) + sparePorts }

// Options say what cluster to start. A folder remembers Members, Nodes, Format and BasePort.
type Options struct {
	// Binary is the path of the hushdex program.
	Binary string
	Dir    string
	// Members, Nodes and Format, if zero, are the folder's or the defaults.
	Members int
	Nodes   int
	Format  index.Format
	// BasePort, if zero, is the folder's or the start of any free range.
	BasePort int
	// Prepare, if set, may change each process's Argv and Env before it first starts.
	Prepare func(*Process)
	// Log, if set, hears of processes that end or are slow to get ready.
	Log *slog.Logger
}

// A Cluster is the processes of one folder. AddNodes and Close must not run beside another of its methods.
type Cluster struct {
	// Dir is an absolute path.
	Dir string
	// Processes holds the catalog's members, then the workers, then the nodes.
	Processes []*Process

	options  Options
	settings settings
	lock     *os.File
	ports    *Ports
}

// Start makes or reopens a cluster, and returns once every process is ready.
// Only the wait depends on ctx: the processes run until Close.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	c := &Cluster{options: o, ports: new(Ports)}
	c.Dir, err = filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c.settings, err = loadSettings(o)
	if err != nil {
		return nil, err
	}
	c.lock, err = process.Lock(o.Dir)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := os.Remove(c.path(process.ClusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.settings.BasePort == 0 {
		ports, err := ReservePorts(c.settings.ports() + 2*spareNodes)
		if err != nil {
			return err
		}
		c.ports, c.settings.BasePort = ports, ports.Base
	}
	if err := checkFree(c.settings.BasePort, c.settings.ports()); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(c.path("logs"), 0o700), ensureCredentials(c.Dir)); err != nil {
		return err
	}
	if err := c.grow(); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	return c.describe()
}

// grow saves the settings, and starts the processes that they call for and c lacks.
func (c *Cluster) grow() error {
	if err := writeJSON(c.path(settingsFile), c.settings); err != nil {
		return err
	}
	for i := len(c.Processes); i < c.settings.Members+workers+c.settings.Nodes; i++ {
		p := c.plan(i)
		if c.options.Prepare != nil {
			c.options.Prepare(p)
		}
		c.Processes = append(c.Processes, p)
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

// plan describes the process with index i in Processes.
func (c *Cluster) plan(i int) *Process {
	p := &Process{log: c.options.Log}
	members := c.settings.Members
	var number int
	var flags []string
	switch {
	case i < members:
		p.Role, number = auth.Catalog, i
		flags = []string{"--format", string(c.settings.Format), "--nodes", strconv.Itoa(c.settings.Nodes)}
	case i < members+workers:
		p.Role, number = auth.Ingest, i-members
		flags = []string{"--open", "--allow-private"}
	default:
		p.Role, number = auth.Node, i-members-workers
		p.Zone = zones[number%len(zones)]
		flags = []string{"--zone", p.Zone}
	}
	listen := loopback(c.settings.BasePort + 2*i)
	p.Name = fmt.Sprintf("%s-%d", p.Role, number+1)
	p.Dir, p.Log = c.path(p.Name), c.path("logs", p.Name+".log")
	p.URL, p.Mesh = "http://"+listen, c.meshAddr(i)
	p.Argv = append([]string{
		c.options.Binary, string(p.Role), "--name", p.Name, "--dir", p.Dir, "--credentials", c.Credentials(),
		"--catalog", strings.Join(c.Catalog(), ","), "--mesh", p.Mesh, "--listen", listen,
	}, flags...)
	return p
}

func (c *Cluster) meshAddr(i int) string { return loopback(c.settings.BasePort + 2*i + 1) }

func (c *Cluster) path(names ...string) string { return filepath.Join(c.Dir, filepath.Join(names...)) }

// describe writes the file from which scripts and operators' commands learn of the cluster.
func (c *Cluster) describe() error {
	type entry struct {
		Role auth.Role `json:"role"`
		Name string    `json:"name"`
		PID  int       `json:"pid"`
		Dir  string    `json:"dir"`
		Log  string    `json:"log"`
		URL  string    `json:"url"`
		Argv []string  `json:"argv"`
	}
	var processes []entry
	for _, p := range c.Processes {
		processes = append(processes, entry{p.Role, p.Name, p.PID(), p.Dir, p.Log, p.URL, p.Argv})
	}
	return writeJSON(c.path(process.ClusterFile), struct {
		Find      []string     `json:"find"`
		Ingest    []string     `json:"ingest"`
		Catalog   []string     `json:"catalog"`
		Format    index.Format `json:"format"`
		Processes []entry      `json:"processes"`
	}{c.URLs(auth.Node), c.URLs(auth.Ingest), c.Catalog(), c.Format(), processes})
}

// Format returns the cluster's format.
func (c *Cluster) Format() index.Format { return c.settings.Format }

// Credentials returns the folder that holds every role's credential.
func (c *Cluster) Credentials() string { return c.path(process.CredentialsFolder) }

// Catalog returns the mesh addresses of the catalog's members.
func (c *Cluster) Catalog() []string {
	addrs := make([]string, c.settings.Members)
	for i := range addrs {
		addrs[i] = c.meshAddr(i)
	}
	return addrs
}

// SpareAddr returns the loopback address of spare port 0 or 1.
func (c *Cluster) SpareAddr(i int) string {
	return loopback(c.settings.BasePort + c.settings.ports() - sparePorts + i)
}

// Admin returns what an operator's command needs to reach the cluster.
func (c *Cluster) Admin() *process.AdminFlags {
	return &process.AdminFlags{Catalog: c.Catalog(), Credentials: c.Credentials()}
}

// Role returns the processes of one role.
func (c *Cluster) Role(role auth.Role) []*Process {
	var chosen []*Process
	for _, p := range c.Processes {
		if p.Role == role {
			chosen = append(chosen, p)
		}
	}
	return chosen
}

// URLs returns where the processes of one role serve HTTP.
func (c *Cluster) URLs(role auth.Role) []string {
	var urls []string
	for _, p := range c.Role(role) {
		urls = append(urls, p.URL)
	}
	return urls
}

// WaitReady returns once every process has been ready. It fails if one is not running.
func (c *Cluster) WaitReady(ctx context.Context) error {
	// One that ends can keep an earlier one from ever getting ready, so watch them all.
	watching, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan *Process, len(c.Processes))
	for _, p := range c.Processes {
		go func() {
			select {
			case <-p.signal():
				ended <- p
				stop()
			case <-watching.Done():
			}
		}()
	}
	for _, p := range c.Processes {
		if err := p.WaitReady(watching); err != nil {
			if len(ended) > 0 {
				return (<-ended).notRunning()
			}
			return err
		}
	}
	return nil
}

// AddNodes starts n more nodes, which belong to no group yet. It does not wait until they are ready.
func (c *Cluster) AddNodes(n int) ([]*Process, error) {
	before := len(c.Processes)
	c.settings.Nodes += n
	if err := c.grow(); err != nil {
		return nil, err
	}
	return c.Processes[before:], c.describe()
}

// Close stops every process: the catalog last, so that nodes can hand back their leases.
func (c *Cluster) Close() {
	_ = os.Remove(c.path(process.ClusterFile)) // the next Start reports one that will not go
	for _, role := range []auth.Role{auth.Ingest, auth.Node, auth.Catalog} {
		var stopping sync.WaitGroup
		for _, p := range c.Role(role) {
			stopping.Go(p.Stop)
		}
		stopping.Wait()
	}
	c.ports.Release()
	c.lock.Close()
}
