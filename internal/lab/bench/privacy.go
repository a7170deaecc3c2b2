package bench

import (
	"cmp"
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/lab/curious"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/relay"
)

// hashesPerUpload gives the uploads about an eighth of all hashes.
const hashesPerUpload = 32

// privacy returns by how many points the better of the operator and the relay beats a blind guess at single lookups.
func privacy(ctx context.Context, r *rig) (float64, error) {
	if len(r.Other.Find) > 0 {
		return 0, errors.New("it needs a cluster of its own")
	}
	uploads := cmp.Or(r.Uploads, int(r.Hashes/hashesPerUpload))
	if err := r.startLoaded(ctx, synth.Config{Uploads: uploads, Uploaders: synth.StandardUploaders}); err != nil {
		return 0, err
	}
	if chains := r.world.Uploaders; len(chains) > 0 {
		if err := r.onAllCores(func() error { return r.loadUploads(ctx, chains, chains[0].Len()) }); err != nil {
			return 0, err
		}
	}
	if len(r.chains.Released(r.world.Stream)) > 0 {
		return 0, errors.New("the cluster in --dir has ingested more than its base")
	}
	keys, err := r.index.cluster.Keyring(ctx)
	if err != nil {
		return 0, err
	}
	transport := relay.NewTransport(r.index.cluster.TLSConfig())
	defer transport.CloseIdleConnections()
	result, err := curious.Run(ctx, curious.Options{
		Progress: r.chains.Progress(), Find: r.index.find[0], Transport: transport, Keys: keys, Sessions: sized(r, 20_000, 5000), Log: r.Log,
	})
	if err != nil {
		return 0, err
	}
	r.report["privacy"], r.report["uploads"] = result, uploads
	return result.Excess(), nil
}
