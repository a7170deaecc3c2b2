package main

import (
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// withCatalog runs an operator's command with a client that holds the admin credential.
func withCatalog(ctx context.Context, flags *process.AdminFlags, run func(context.Context, *control.Client) error) error {
	endpoint, err := flags.Connect()
	if err != nil {
		return err
	}
	return withCatalogAt(ctx, endpoint, func(ctx context.Context, client *control.Client) error {
		err := run(ctx, client)
		if err != nil && admin.HasMarked(flags.OrdersFile()) && !errors.Is(err, control.ErrUnavailable) {
			_, _ = admin.SaveOrders(ctx, client, flags.OrdersFile()) // It was refused, or done in part. If this fails too, the mark stays.
		}
		return err
	})
}

func withCatalogAt(ctx context.Context, endpoint *process.Endpoint, run func(context.Context, *control.Client) error) error {
	client := control.NewClient(endpoint.Loop, endpoint.Catalog)
	client.StampCommands("")
	endpoint.Handle(loop.CatalogProtocol, client.Receive)
	err := endpoint.Run(ctx, func(ctx context.Context) error {
		dial.AwaitAny(ctx, dial.Default, endpoint.Catalog)
		return run(ctx, client)
	})
	if errors.Is(err, control.ErrUnavailable) {
		return endpoint.Explain(err)
	}
	return err
}
