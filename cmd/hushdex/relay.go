package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/platform/proxy"
	"github.com/hushdex/hushdex/internal/tools/relay"
	"github.com/hushdex/hushdex/internal/web"
)

func init() {
	cmd := &cobra.Command{
		Use:   "relay --index URL",
		Short: "Run an Oblivious HTTP relay, which hides from an index who asks",
		Long: `Run an Oblivious HTTP relay, which hides from an index who asks.

The relay sees readers' addresses and cannot read their lookups. The index reads
the lookups and sees only the relay. That protects readers only if the relay is
run by someone other than the index's operator. Readers without a pin must also
trust the relay not to put in its own key. It needs no credential or disk.

A key for the relay, which all its readers share, is taken from HUSHDEX_TOKEN.`,
		Example: `  hushdex relay --index https://find.example --listen :443 --tls-cert cert.pem --tls-key key.pem
  hushdex find --relay https://relay.example --pin PIN CID`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	urls := flags.StringSlice("index", nil, "find `URL` of the index; give several to survive the loss of one")
	expect := flags.String("expect", "", expectUsage)
	listen := flags.String("listen", "127.0.0.1:7380", "`HOST:PORT` to serve on")
	certFile := flags.String("tls-cert", "", "PEM certificate `file`: serve HTTPS; read again when it changes, and on SIGHUP")
	keyFile := flags.String("tls-key", "", "PEM key `file` for --tls-cert")
	allowPlain := flags.Bool("allow-plain-http", false, "allow plain HTTP beyond loopback, on --listen and to --index, although whoever sees both hops knows who asked")
	recordsMiB := flags.Int("records-mib", 0, "`MiB` for the copy of the index's sealed records that gateways share; only those with as much room take it, and 0 keeps none (default: 256, or less on a machine with under 2 GiB)")
	scrapers := addMetricsAllow(cmd)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cobra.CheckErr(cmd.MarkFlagRequired("index"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cli.RefuseEmpty(cmd, "expect"); err != nil {
			return err
		}
		process.SurviveHangup()
		if _, err := proxy.FromEnvironment(); err != nil {
			return err
		}
		metrics := prometheus.NewRegistry()
		transport := relay.NewTransport(nil)
		var err error
		if transport.Authorization, err = bearer.Authorization(bearer.TokenFromEnvironment()); err != nil { // Plain HTTP is refused below.
			return err
		}
		r, err := relay.New(*urls, *expect, transport, metrics)
		if err != nil {
			return err
		}
		defer r.Close()
		r.OnStop(logStop)
		if limit, err := recordsBytes(cmd, *recordsMiB, client.GatewayRecordsBytes>>20); err != nil {
			return err
		} else if limit > 0 {
			r.ShareRecords(limit, metrics)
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
		server := relayServer(r, metrics, process.Audience{Allowed: allowed})
		address, err := net.ResolveTCPAddr("tcp", *listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		scheme := "http"
		if *certFile != "" {
			certificate, err := process.LoadCertificate(*certFile, *keyFile, logqueue.Stderr.Logger(slog.LevelInfo), metrics)
			if err != nil {
				return err
			}
			go certificate.Watch(cmd.Context())
			scheme, server.TLS = "https", certificate.TLSConfig()
		} else if !address.IP.IsLoopback() && !*allowPlain {
			return fmt.Errorf("--listen %s: %w: give --tls-cert and --tls-key, or --allow-plain-http", *listen, ohttp.ErrPlainHTTP)
		}
		listener, err := process.Listen(cmd.Context(), address.String())
		if err != nil {
			return err
		}
		defer listener.Close()
		go process.LimitGarbage(cmd.Context(), 0) //nolint:errcheck // it cannot fail
		cmd.PrintErrf("Listening on %s://%s\n", scheme, listener.Addr())
		return web.Serve(cmd.Context(), listener, server, 5*time.Second)
	}
	addServer(cmd)
}

// relayServer guards the metrics, since an index that read them would see when a reader has taken its response.
func relayServer(r *relay.Relay, metrics *prometheus.Registry, audience process.Audience) web.Config {
	operators := map[string]web.Handler{
		"/metrics": web.Standard(audience.Guard(process.MetricsHandler(metrics)), process.MetricsCost),
		"/health":  web.Standard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }), 2*web.RequestCost),
		"/ready": web.Standard(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if err := r.Ready(request.Context()); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, "ready")
		}), 2*web.RequestCost),
	}
	config := r.Web()
	readers := config.Handler
	config.Metrics, config.Handler = metrics, func(request *web.Request) {
		if get := request.Method == http.MethodGet || request.Method == http.MethodHead; get && operators[request.Path] != nil {
			operators[request.Path](request)
		} else {
			readers(request)
		}
	}
	return config
}
