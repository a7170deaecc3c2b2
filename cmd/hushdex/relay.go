package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/relay"
)

func init() {
	cmd := &cobra.Command{
		Use:   "relay --index URL",
		Short: "Run an Oblivious HTTP relay, which hides from an index who asks",
		Long: `Run an Oblivious HTTP relay, which hides from an index who asks.

The relay sees readers' addresses and cannot read their lookups. The index reads
the lookups and sees only the relay. That protects readers only if the relay is
run by someone other than the index's operator. It needs no credential or disk.`,
		Example: `  hushdex relay --index https://find.example --listen :443 --tls-cert cert.pem --tls-key key.pem
  hushdex find --relay https://relay.example CID`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	urls := flags.StringSlice("index", nil, "find `URL` of the index; give several to survive the loss of one")
	listen := flags.String("listen", "127.0.0.1:7380", "`HOST:PORT` to serve on")
	certFile := flags.String("tls-cert", "", "PEM certificate `file`: serve HTTPS; read again when it changes, and on SIGHUP")
	keyFile := flags.String("tls-key", "", "PEM key `file` for --tls-cert")
	allowPlain := flags.Bool("allow-plain-http", false, "allow plain HTTP beyond loopback, on --listen and to --index, although whoever sees both hops knows who asked")
	scrapers := addMetricsAllow(cmd)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cobra.CheckErr(cmd.MarkFlagRequired("index"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		process.SurviveHangup()
		metrics := prometheus.NewRegistry()
		r, err := relay.New(*urls, relay.NewTransport(nil), metrics)
		if err != nil {
			return err
		}
		for _, url := range *urls {
			if err := ohttp.CheckHop(url); err != nil && !*allowPlain {
				return fmt.Errorf("--index %w: use https, or give --allow-plain-http", err)
			}
		}
		allowed, err := parseNetworks(*scrapers)
		if err != nil {
			return fmt.Errorf("--metrics-allow: %w", err)
		}
		// The server's own messages would name readers' addresses.
		server := process.NewHTTPServer(relayRoutes(r, metrics, process.Audience{Allowed: allowed}), slog.New(slog.DiscardHandler))
		listener, err := process.Listen(cmd.Context(), *listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		scheme := "http"
		if *certFile != "" {
			certificate, err := process.LoadCertificate(*certFile, *keyFile, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), metrics)
			if err != nil {
				return err
			}
			go certificate.Watch(cmd.Context())
			server.TLSConfig = certificate.TLSConfig()
			server.TLSConfig.NextProtos = []string{"h2", "http/1.1"}
			// Small first records would each take a system call, and a sealed response is of no use until it is whole.
			server.TLSConfig.DynamicRecordSizingDisabled = true
			scheme, listener = "https", tls.NewListener(listener, server.TLSConfig)
		} else if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() && !*allowPlain {
			return fmt.Errorf("--listen %s: %w: give --tls-cert and --tls-key, or --allow-plain-http", *listen, ohttp.ErrPlainHTTP)
		}
		cmd.PrintErrf("Listening on %s://%s\n", scheme, listener.Addr())
		return serveUntilDone(cmd.Context(), server, listener)
	}
	root.AddCommand(cmd)
}

// relayRoutes guards the metrics, since an index that read them would see when a reader has taken its response.
func relayRoutes(r *relay.Relay, metrics *prometheus.Registry, audience process.Audience) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", r)
	mux.Handle("GET /metrics", audience.Guard(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4})))
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, request *http.Request) {
		if err := r.Ready(request.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

// serveUntilDone serves until ctx ends, and then gives the requests under way a moment to finish.
func serveUntilDone(ctx context.Context, server *http.Server, listener net.Listener) error {
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	finishing, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if server.Shutdown(finishing) != nil {
		return server.Close()
	}
	return nil
}
