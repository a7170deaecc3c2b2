package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
)

// resignGrace is how long a stopping node stays up after handing back its lease. Meanwhile
// it is not ready and forwards every lookup, so that load balancers and clients can turn away.
const resignGrace = 200 * time.Millisecond

func init() {
	addNodeCommand(&cobra.Command{
		Use:   "node",
		Short: "Run a node, which holds sealed entries and answers lookups",
		Long: `Run a node. It joins the cluster under its --name: in its old place if the
shard map has that name, even with an empty --dir, and otherwise as a spare.`,
	}, false)
}

// addNodeCommand adds a command that runs a node or a front.
func addNodeCommand(command *cobra.Command, front bool) {
	command.Args = cobra.NoArgs
	common := process.AddFlags(command.Flags(), auth.Node)
	zone := command.Flags().String("zone", "", "the failure zone of this machine; a group takes its nodes from different zones")
	command.RunE = func(cmd *cobra.Command, _ []string) error { return runNode(cmd.Context(), common, *zone, front) }
	root.AddCommand(command)
}

func runNode(ctx context.Context, common *process.Flags, zone string, front bool) error {
	p, err := common.Start()
	if err != nil {
		return err
	}
	defer p.Close()
	shards, err := replica.Open(p.Loop, replica.Config{
		Node:  index.Node{Name: p.Name, Zone: zone, Mesh: string(p.Mesh), URL: p.URL},
		Front: front, Catalog: p.Catalog, FS: vfs.Default, Dir: p.Dir, OpenStore: filestore.Open, Log: p.Log, Metrics: p.Metrics,
	})
	if err != nil {
		return err
	}
	server := serve.New(serve.Config{Name: p.Name, Replica: shards, Network: p.Loop, Metrics: p.Metrics, Log: p.Log})
	p.Handle(loop.FollowProtocol, shards.Receive)
	p.HandleDirect(loop.ForwardProtocol, server.Receive)
	public := func(operator http.Handler) process.Server { return server.NewHTTPServer(operator) }
	err = p.Serve(ctx, process.Service{NewServer: public, Ready: shards.Ready, Drain: func(ctx context.Context) {
		p.Loop.Post(shards.Resign)
		awaitUnlisted(ctx, shards)
		time.Sleep(resignGrace)
	}})
	server.Close()
	return errors.Join(err, shards.Close())
}
