package main

import (
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/api"
	"github.com/hushdex/hushdex/internal/loop"
	"github.com/hushdex/hushdex/internal/process"
)

// withCatalog runs an operator's command with a client that holds the admin credential.
func withCatalog(ctx context.Context, flags *process.AdminFlags, run func(context.Context, *api.Client) error) error {
	endpoint, err := flags.Connect()
	if err != nil {
		return err
	}
	client := api.NewClient(endpoint.Loop, endpoint.Catalog)
	endpoint.Handle(loop.CatalogProtocol, client.Receive)
	err = endpoint.Run(ctx, func(ctx context.Context) error { return run(ctx, client) })
	if errors.Is(err, api.ErrUnavailable) {
		return endpoint.Explain(err)
	}
	return err
}
