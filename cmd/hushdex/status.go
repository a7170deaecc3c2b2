package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the catalog, the groups and nodes, and each provider's lag and last error",
		Long: `Show the catalog, the groups and nodes, and each provider's lag and last error.

Exits with 0 if the cluster is healthy, 1 if it has a problem, and 2 if the
catalog does not answer or has no leader. A provider that waits is not the cluster's problem.`,
		Example: `  hushdex status --dir demo
  hushdex status --catalog a:7421,b:7421,c:7421 --credentials /etc/hushdex --listen 127.0.0.1:7430`,
		Args: cobra.NoArgs,
	}
	cluster := process.AddAdminFlags(cmd.Flags())
	asJSON := cmd.Flags().Bool("json", false, "print JSON, for programs")
	listen := cmd.Flags().String("listen", "", "serve a page with charts on this loopback `host:port`, until stopped")
	cmd.MarkFlagsMutuallyExclusive("json", "listen")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out := cmd.OutOrStdout()
		if *listen != "" {
			listener, err := status.Listen(*listen)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "http://%s/\n", listener.Addr())
			return serveStatus(cmd.Context(), cluster, listener)
		}
		return withStatus(cmd.Context(), cluster, func(ctx context.Context, gather gatherer) error {
			report, err := gather(ctx)
			if err != nil {
				return err
			}
			if *asJSON {
				err = json.NewEncoder(out).Encode(report)
			} else {
				err = report.WriteText(out)
			}
			switch {
			case err != nil:
				return err
			case report.Leader == "":
				return fmt.Errorf("%w: it has no leader", control.ErrUnavailable)
			case len(report.Problems) > 0:
				return exitCode(1)
			}
			return nil
		})
	}
	root.AddCommand(cmd)
}

func serveStatus(ctx context.Context, cluster *process.AdminFlags, listener net.Listener) error {
	return withStatus(ctx, cluster, func(ctx context.Context, gather gatherer) error { return status.Serve(ctx, listener, gather) })
}

type gatherer = func(context.Context) (status.Report, error)

func withStatus(ctx context.Context, cluster *process.AdminFlags, run func(context.Context, gatherer) error) error {
	endpoint, err := cluster.Connect()
	if err != nil {
		return err
	}
	nodes, examiner := &status.Nodes{Send: endpoint.Loop.Send}, new(status.Examiner)
	endpoint.HandleDirect(loop.OperatorProtocol, nodes.Receive)
	return withCatalogAt(ctx, endpoint, func(ctx context.Context, catalog *control.Client) error {
		return run(ctx, func(ctx context.Context) (status.Report, error) { return status.Gather(ctx, catalog, nodes, examiner) })
	})
}
