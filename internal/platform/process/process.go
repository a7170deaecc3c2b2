// Package process is what every role does to start and stop: flags, logging,
// the lock on its folder, the loop, the mesh, metrics and the public listener.
package process

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// An Endpoint is a loop that talks to a cluster.
type Endpoint struct {
	Loop *loop.Loop
	Log  *slog.Logger
	// Catalog holds the mesh addresses of the catalog's members, as they were given.
	Catalog []loop.Addr
	// Credential is that of the process's role.
	Credential *mesh.Credential

	mesh     *mesh.Mesh
	handlers [256]func(loop.Message)
	running  chan struct{} // closed once handlers is complete
}

func newEndpoint(role auth.Role, credentials string, catalog []string, log *slog.Logger, reg prometheus.Registerer) (*Endpoint, error) {
	members, err := parseMembers(catalog)
	if err != nil {
		return nil, err
	}
	credential, err := mesh.LoadCredential(credentials, role)
	if err != nil {
		return nil, err
	}
	e := &Endpoint{Loop: loop.New(), Log: log, Catalog: members, Credential: credential, running: make(chan struct{})}
	e.mesh = mesh.New(credential, e.dispatch, log, reg)
	e.Loop.Network, e.Loop.Links = e.mesh, e.mesh
	return e, nil
}

// Holders describes this process's credential, and that of each server that has a connection to it. Any goroutine may call it.
func (p *Process) Holders() []auth.Holder {
	host, _, _ := net.SplitHostPort(string(p.Mesh)) // without one, operators see only the role
	return p.mesh.Holders(host)
}

// Handle runs f on the loop for each message of a protocol. The payload still
// starts with the protocol's byte. Call it before Run.
func (e *Endpoint) Handle(protocol byte, f func(loop.Message)) {
	e.HandleDirect(protocol, func(m loop.Message) { e.Loop.Deliver(func() { f(m) }) })
}

// HandleDirect is like Handle, but runs f on the goroutine of the message's connection.
func (e *Endpoint) HandleDirect(protocol byte, f func(loop.Message)) { e.handlers[protocol] = f }

func (e *Endpoint) dispatch(m loop.Message) {
	select {
	case <-e.running:
		if f := e.handlers[m.Payload[0]]; f != nil {
			f(m)
		}
	default: // a reply that came too soon is lost, as any message may be
	}
}

// Run runs the loop while f runs. If the loop halts, f's context ends and Run returns the loop's error.
func (e *Endpoint) Run(ctx context.Context, f func(context.Context) error) error {
	defer e.mesh.Close()
	close(e.running)
	ctx, cancel := context.WithCancel(ctx)
	// The loop outlives ctx, so that f can use it to stop in good order.
	looping, stop := context.WithCancel(context.WithoutCancel(ctx))
	halted := make(chan error, 1)
	go func() { halted <- e.Loop.Run(looping) }()
	go func() { // Loop.Run waits for disk jobs, and a halted process must not serve meanwhile
		<-e.Loop.Done()
		cancel()
	}()
	err := f(ctx)
	stop()
	if halt := <-halted; halt != nil {
		return halt
	}
	return err
}

// A Process is one catalog member, worker, node or front, between Start and Close.
type Process struct {
	*Endpoint
	Name string
	// Dir exists, and no other process has it.
	Dir     string
	Metrics *prometheus.Registry
	// Queue orders all the work that the public listener brings.
	Queue *admission.Scheduler
	// Mesh and URL are where others reach this process.
	Mesh loop.Addr
	URL  string
	// TLS is nil unless the public listener serves HTTPS.
	TLS *tls.Config

	role                    auth.Role
	certificate             *Certificate
	lock                    *os.File
	peers, public, profiles net.Listener
}

// Start takes the process's folder and ports. Nothing is served until Serve.
func (f *Flags) Start(ctx context.Context) (*Process, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	SurviveHangup()
	level := slog.LevelInfo
	if f.verbose {
		level = slog.LevelDebug
	}
	log := logqueue.Stderr.Logger(level)
	slog.SetDefault(log)

	p := &Process{Name: f.name, Dir: f.dir, Metrics: prometheus.NewRegistry(), role: f.role}
	p.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	measureDisk(p.Metrics, f.dir)
	promauto.With(p.Metrics).NewGauge(prometheus.GaugeOpts{Name: "hushdex_program_version", Help: "The newest cluster version that this program knows."}).Set(version.Program)
	var err error
	p.Endpoint, err = newEndpoint(f.role, f.credentials, f.catalog, log, p.Metrics)
	if err != nil {
		return nil, err
	}
	if f.tlsCert != "" {
		p.certificate, err = LoadCertificate(f.tlsCert, f.tlsKey, p.Log, p.Metrics)
		if err != nil {
			return nil, err
		}
	}
	p.lock, err = Lock(ctx, f.dir)
	if errors.Is(err, ErrChecked) {
		_, unfit := inspectFolder(f.dir, f.role)
		return nil, cmp.Or(unfit, err)
	}
	if err != nil {
		return nil, err
	}
	err = claimFolder(f.dir, f.role)
	if err == nil {
		err = p.listen(ctx, f)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	p.Queue = admission.NewScheduler(p.Metrics)
	log.Info("starting", "role", f.role, "name", p.Name, "mesh", p.Mesh, "url", p.URL)
	return p, nil
}

func (p *Process) listen(ctx context.Context, f *Flags) (err error) {
	p.peers, err = Listen(ctx, f.mesh)
	if err != nil {
		return fmt.Errorf("--mesh: %w", err)
	}
	p.public, err = Listen(ctx, f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if f.pprof != "" {
		p.profiles, err = Listen(ctx, f.pprof)
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
	}
	scheme := "http://"
	if p.certificate != nil {
		scheme, p.TLS = "https://", p.certificate.TLSConfig()
	}

	meshAddr := f.advertise
	host, _, err := net.SplitHostPort(f.advertise)
	if err != nil { // no port
		host = strings.Trim(f.advertise, "[]")
		meshAddr, err = advertised(host, f.mesh, p.peers)
		if err != nil {
			return fmt.Errorf("--mesh: %w", err)
		}
	}
	p.Mesh, p.URL = loop.Addr(meshAddr), f.publicURL()
	if p.URL == "" {
		public, err := advertised(host, f.listen, p.public)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		p.URL = scheme + public
	}
	return nil
}

// Close gives back the ports and the folder. Close the process's own files first.
func (p *Process) Close() {
	if p.Queue != nil {
		p.Queue.Close()
	}
	p.mesh.Close()
	for _, listener := range []net.Listener{p.peers, p.public, p.profiles} {
		if listener != nil {
			listener.Close()
		}
	}
	p.lock.Close()
}
