package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/web"
)

// stopTimeout bounds draining, and then finishing the requests under way.
const stopTimeout = 5 * time.Second

// A Service is what one role adds to a process. Any field may be nil.
type Service struct {
	// Handler answers on the public listener, except for /health, /ready and /metrics.
	Handler http.Handler
	// Public adds to the public server's configuration. Its Handler, if set, takes the place of the one above, and also answers the cluster's nodes and fronts.
	Public web.Config
	// MetricsFor, unless it is nil, is who may read /metrics.
	MetricsFor *Audience
	// Ready says why the process cannot do its job now, or returns nil. Any goroutine may call it.
	Ready func() error
	// Work runs beside the loop until its context ends. An error stops the process.
	Work func(context.Context) error
	// Checks is told of every request for /ready.
	Checks *Checks
	// Linger runs first when the process is told to stop. /ready fails from then on, and all else is served.
	Linger func(context.Context)
	// Drain runs next, while everything else still works.
	Drain func(context.Context)
	// ClusterVersion has the folder closed to earlier releases after the rise. Any goroutine may call it.
	ClusterVersion func() uint64
}

// Serve runs the process until ctx ends or something fails. It stops in this
// order: Linger, Drain, the public listener, Work, the loop, the mesh.
func (p *Process) Serve(ctx context.Context, s Service) error {
	// Only a failure ends alive, so that Drain can tell one from being told to stop.
	return p.Run(context.WithoutCancel(ctx), func(alive context.Context) error {
		public := p.newServer(ctx, s)
		if s.Public.Handler != nil {
			p.mesh.ServeLookups = public.ServePeer
		}
		p.mesh.Listen(p.peers)
		tasks, alive := errgroup.WithContext(alive)
		working, stopWork := context.WithCancel(alive)
		if s.Work != nil {
			tasks.Go(func() error {
				if err := s.Work(working); working.Err() == nil {
					return err
				}
				return nil
			})
		}
		if s.ClusterVersion != nil {
			go p.markOnceRisen(working, s.ClusterVersion)
		}
		if p.certificate != nil {
			tasks.Go(func() error {
				p.certificate.Watch(working)
				return nil
			})
		}
		tasks.Go(func() error { return public.Serve(p.public) })
		if p.profiles != nil {
			tasks.Go(func() error {
				return web.ServeStandard(working, p.profiles, RefuseLookups("a URL for profiles", profileRoutes()))
			})
		}

		select {
		case <-alive.Done():
		case <-ctx.Done():
			p.Log.Info("stopping")
			if s.Linger != nil {
				s.Linger(alive)
			}
			if s.Drain != nil {
				draining, cancel := context.WithTimeout(alive, stopTimeout)
				s.Drain(draining)
				cancel()
			}
		}
		finishing, cancel := context.WithTimeout(alive, stopTimeout)
		defer cancel()
		if public.Shutdown(finishing) != nil {
			public.Close()
		}
		stopWork()
		return tasks.Wait()
	})
}

func (p *Process) newServer(ctx context.Context, s Service) *web.Server {
	config, routes := s.Public, p.routes(ctx, s)
	metrics, others := web.Standard(routes, MetricsCost), web.Standard(routes, 2*web.RequestCost)
	config.Queue, config.TLS, config.Metrics, config.Log = p.Queue, p.TLS, p.Metrics, p.Log
	config.Handler = func(r *web.Request) {
		switch {
		case r.Path == "/metrics":
			metrics(r)
		case r.Path == "/health" || r.Path == "/ready" || s.Public.Handler == nil:
			others(r)
		default:
			s.Public.Handler(r)
		}
	}
	return web.NewServer(config)
}

// routes adds the operator's paths to a service's own. The process is not ready once ctx ends.
func (p *Process) routes(ctx context.Context, s Service) http.Handler {
	metrics := MetricsHandler(p.Metrics)
	if s.MetricsFor != nil {
		metrics = s.MetricsFor.Guard(metrics)
	}
	if s.Handler == nil {
		s.Handler = RefuseLookups("a URL for operators", http.NotFoundHandler())
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/health":
			fmt.Fprintln(w, "ok")
		case "/ready":
			var err error
			if ctx.Err() != nil {
				err = errors.New("stopping")
			} else if s.Ready != nil {
				err = s.Ready()
			}
			if s.Checks != nil {
				s.Checks.noteRequest(r, err == nil)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ready")
		case "/metrics":
			metrics.ServeHTTP(w, r)
		default:
			s.Handler.ServeHTTP(w, r)
		}
	})
}

func profileRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
