// Package local runs a cluster as separate processes on loopback: for
// `hushdex up`, for the lab and for tests.
package local

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/process"
)

const (
	workers   = 2
	maxNodes  = 3000
	maxFronts = 100
	// spareNodes is how many nodes a cluster that chose its own ports has room to add.
	spareNodes = 30
	// sparePorts, after the last process's, are for the status page and the demo's providers.
	sparePorts = 2
)

// Front is the role of a front's process. Its credential is a node's.
const Front auth.Role = "front"

// Export is the role of an exporter's process. Its credential is a node's.
const Export auth.Role = "export"

// NoExporters is the Options.Exporters that drops those that a folder remembers.
const NoExporters = -1

// NoFronts is the Options.Fronts that drops the fronts that a folder remembers.
const NoFronts = -1

var zones = [...]string{"a", "b", "c"}

// ports counts a cluster's ports. Members, workers, nodes, fronts and exporters, in that order, take two each: HTTP, then the mesh.
func (s settings) ports() int { return 2*(s.Members+workers+s.Nodes+s.Fronts+s.Exporters) + sparePorts }

// Options say what cluster to start. A folder remembers Members, Nodes, Fronts, Exporters, Format, BasePort and Archive.
type Options struct {
	// Binary is the path of the hushdex program.
	Binary string
	Dir    string
	// Members, Nodes and Format, if zero, are the folder's or the defaults.
	Members int
	Nodes   int
	Format  index.Format
	// Fronts, Exporters and Archive, if zero, are the folder's. Unlike the rest, they may differ from one Start to the next.
	Fronts    int
	Exporters int
	Archive   string
	// TLS makes nodes and fronts serve HTTPS, with a certificate that Cluster.TLSConfig trusts.
	TLS bool
	// BasePort, if zero, is the folder's or the start of any free range.
	BasePort int
	// Cores is how many the processes share, if not all of this one's.
	Cores int
	// CacheMiB, if set, returns --cache-mib for each of so many nodes and fronts.
	CacheMiB func(processes int) int64
	// Prepare, if set, may change each process's Argv and Env before it first starts.
	Prepare func(*Process)
	// Log, if set, hears of processes that end or are slow to get ready.
	Log *slog.Logger
}

// A Cluster is the processes of one folder. AddNodes and Close must not run beside another of its methods.
type Cluster struct {
	// Dir is an absolute path.
	Dir string
	// Processes holds the catalog's members, the workers, the nodes, the fronts, the exporters, and then any nodes added since Start.
	Processes []*Process

	options  Options
	settings settings
	lock     *os.File
	trust    *tls.Config
}

// Start makes or reopens a cluster, and returns once every process is ready.
// Only the wait depends on ctx: the processes run until Close.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	c := &Cluster{options: o}
	c.Dir, err = filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c.settings, err = loadSettings(o)
	if err != nil {
		return nil, err
	}
	c.lock, err = process.Lock(ctx, o.Dir)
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
		base, err := reserveForFolder(c.Dir, c.settings.ports()+2*spareNodes)
		if err != nil {
			return err
		}
		c.settings.BasePort = base
	}
	if err := process.TakeOver(ctx, "the ports", func() error { return checkFree(c.settings.BasePort, c.settings.ports()) }); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(c.path("logs"), 0o700), ensureCredentials(c.Dir)); err != nil {
		return err
	}
	if c.options.TLS {
		trust, err := WriteCertificate(c.CertificateFile(), c.KeyFile())
		if err != nil {
			return err
		}
		c.trust = trust
	}
	if err := c.grow(); err != nil {
		return err
	}
	if err := writeJSON(c.path(process.MembersFile), c.Catalog()); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	return c.describe()
}

// threads returns the GOMAXPROCS of a node or a front: its share of the cores. With a
// thread for every core, each would spend a fifth of its time waking threads that find nothing to do.
func (c *Cluster) threads(role auth.Role) int {
	cores, sharing := cmp.Or(c.options.Cores, runtime.GOMAXPROCS(0)), c.settings.Nodes
	if role == Front {
		sharing = c.settings.Fronts
	}
	return (cores + sharing - 1) / sharing
}

// grow saves the settings, and starts the processes that they call for and c lacks.
func (c *Cluster) grow() error {
	if err := writeJSON(c.path(settingsFile), c.settings); err != nil {
		return err
	}
	for _, wanted := range []struct {
		role  auth.Role
		count int
	}{{auth.Catalog, c.settings.Members}, {auth.Ingest, workers}, {auth.Node, c.settings.Nodes}, {Front, c.settings.Fronts}, {Export, c.settings.Exporters}} {
		for number := len(c.Role(wanted.role)); number < wanted.count; number++ {
			p := c.plan(wanted.role, number)
			if (wanted.role == auth.Node || wanted.role == Front) && os.Getenv("GOMAXPROCS") == "" {
				p.Env = append(p.Env, "GOMAXPROCS="+strconv.Itoa(c.threads(wanted.role)))
			}
			if c.options.Prepare != nil {
				c.options.Prepare(p)
			}
			c.Processes = append(c.Processes, p)
			if err := p.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// plan describes the next of Processes, which has the given number in its role.
func (c *Cluster) plan(role auth.Role, number int) *Process {
	i, scheme := len(c.Processes), "http://"
	p := &Process{Role: role, log: c.options.Log, probes: newProbes(c.TLSConfig())}
	var flags []string
	switch role {
	case auth.Catalog:
		flags = []string{"--format", string(c.settings.Format), "--nodes", strconv.Itoa(c.settings.Nodes)}
		if c.options.CacheMiB != nil { // which shares the machine's memory out among the nodes
			flags = append(flags, "--cache-mib", "128")
		}
	case auth.Ingest:
		flags = []string{"--open", "--allow-private"}
	case Export:
		flags = []string{"--to", (&url.URL{Scheme: "file", Path: c.ExportDir()}).String()}
	default:
		p.Zone = zones[number%len(zones)]
		flags = []string{"--zone", p.Zone}
		if size := c.options.CacheMiB; size != nil {
			flags = append(flags, "--cache-mib", strconv.FormatInt(size(c.settings.Nodes+c.settings.Fronts), 10))
		}
		if c.options.TLS {
			scheme, flags = "https://", append(flags, "--tls-cert", c.CertificateFile(), "--tls-key", c.KeyFile())
		}
	}
	if c.settings.Archive != "" && (role == auth.Catalog || role == auth.Node) {
		flags = append(flags, "--archive", c.settings.Archive)
	}
	listen := loopback(c.settings.BasePort + 2*i)
	p.Name = fmt.Sprintf("%s-%d", p.Role, number+1)
	p.Dir, p.Log = c.path(p.Name), c.path("logs", p.Name+".log")
	p.URL, p.Mesh = scheme+listen, c.meshAddr(i)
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
		Front     []string     `json:"front"`
		Export    []string     `json:"export"`
		Ingest    []string     `json:"ingest"`
		Catalog   []string     `json:"catalog"`
		Format    index.Format `json:"format"`
		Processes []entry      `json:"processes"`
	}{c.URLs(auth.Node), c.URLs(Front), c.URLs(Export), c.URLs(auth.Ingest), c.Catalog(), c.Format(), processes})
}

// Format returns the cluster's format.
func (c *Cluster) Format() index.Format { return c.settings.Format }

// ExportDir returns the folder that the exporters share.
func (c *Cluster) ExportDir() string { return c.path("export-files") }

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

// Companion describes a process that is not of the cluster but serves /ready like one, such as a relay.
// Starting and stopping it is up to the caller.
func (c *Cluster) Companion(name, url string, argv []string) *Process {
	return &Process{Name: name, Log: c.path("logs", name+".log"), URL: url, Argv: argv, log: c.options.Log, probes: newProbes(c.TLSConfig())}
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
	urls := []string{}
	for _, p := range c.Role(role) {
		urls = append(urls, p.URL)
	}
	return urls
}

// PublicURLs returns where readers go: to the fronts or, if there are none, to the nodes.
func (c *Cluster) PublicURLs() []string {
	if c.settings.Fronts > 0 {
		return c.URLs(Front)
	}
	return c.URLs(auth.Node)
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
	_ = os.Remove(c.path(process.MembersFile)) // the next Start replaces it
	for _, role := range []auth.Role{auth.Ingest, Export, Front, auth.Node, auth.Catalog} {
		var stopping sync.WaitGroup
		for _, p := range c.Role(role) {
			stopping.Go(p.Stop)
		}
		stopping.Wait()
	}
	c.lock.Close()
}
