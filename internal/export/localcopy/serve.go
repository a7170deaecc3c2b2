package localcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/front"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

const stopTimeout = 2 * time.Second

// serve is a find URL, until ctx ends.
func (c *Copy) serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	queue := admission.NewScheduler(c.Metrics)
	local := serve.New(serve.ReplicaOf(c.mirror), queue, c.Metrics)
	var secret [32]byte // No relay should lead here, but the key of Oblivious HTTP must not be one that anyone can derive.
	rand.Read(secret[:])
	server := front.New(front.Config{
		Name: c.self.Name, URL: c.self.URL, Copy: true, Keyed: c.Token != "", ListenHost: c.ListenHost, Replica: loneNode{c.mirror}, Local: local, Queue: queue, Metrics: c.Metrics, Log: c.Log,
		OHTTPSecrets: auth.Secrets{auth.FirstSet: secret},
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("a copy passes no lookup on")
		},
	})
	config, own := server.Web(), web.Standard(c.ownerRoutes(), process.MetricsCost)
	lookups := config.Handler
	config.Prompt = true
	config.Metrics, config.Log, config.Handler = c.Metrics, c.Log, func(r *web.Request) {
		// The records' path gets 404, so that a reader does not fill its memory with what this machine has already.
		if r.Path == "/health" || r.Path == "/ready" || r.Path == "/metrics" || r.Path == records.Path {
			own(r)
		} else {
			lookups(r)
		}
	}
	public, ended := web.NewServer(config), make(chan error, 1)
	go func() { ended <- public.Serve(listener) }()
	var err error
	select {
	case err = <-ended:
	case <-ctx.Done():
		finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		defer cancel()
		_ = public.Shutdown(finishing) // Whoever is left is cut off.
		err = <-ended
	}
	public.Close()
	server.Close()
	queue.Close()
	local.Close()
	return err
}

func (c *Copy) ownerRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/health", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/ready", func(w http.ResponseWriter, _ *http.Request) {
		if err := c.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ready")
		}
	})
	mux.Handle("/metrics", c.Audience.Guard(process.MetricsHandler(c.Metrics)))
	return mux
}

// A loneNode is a front.Replica whose shard map has no other node, so that nothing can be forwarded.
type loneNode struct{ *replica.Mirror }

func (n loneNode) Ready() error {
	if !n.Current() {
		return replica.ErrUnavailable
	}
	return nil
}

func (loneNode) ClusterVersion() uint64         { return 0 }
func (loneNode) IsFront() bool                  { return false }
func (loneNode) Fronts() []index.Node           { return nil }
func (loneNode) KnownURLs() []string            { return nil }
func (loneNode) Suspect(index.Slot)             {}
func (loneNode) Down(index.Slot) bool           { return false }
func (loneNode) ReachesAllGroups() bool         { return true }
func (loneNode) AwaitAllGroups(done func(bool)) { done(true) }
func (loneNode) WorkerUp() bool                 { return true }
func (loneNode) AwaitWorker(done func(bool))    { done(true) }
