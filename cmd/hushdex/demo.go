package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// demoWorld takes seconds to index on two cores. Its seed is fixed, so that a reopened demo finds its own chains.
var demoWorld = synth.Config{Seed: 1, Hashes: 200_000, Providers: 24}

// runDemo indexes synthetic providers, says what to try, and serves their chains until ctx ends.
func runDemo(ctx context.Context, out io.Writer, cluster *local.Cluster, binary string) error {
	command, err := pastable(binary, cluster.Dir)
	if err != nil {
		return err
	}
	world := synth.New(demoWorld)
	publishers, err := synth.Start(world, synth.Options{Listen: cluster.SpareAddr(1), Ingest: cluster.URLs(auth.Ingest)})
	if err != nil {
		return err
	}
	defer publishers.Close()
	if err := publishers.Resume(ctx); err != nil {
		return err
	}

	total, kept := world.Base.Hashes(), publishers.Released(world.Base).Hashes()
	fmt.Fprintf(out, "\n%d synthetic providers advertise %d hashes in %d signed advertisements.\n", len(world.Providers), total, len(world.Base))
	start, before := time.Now(), publishers.Stats()
	loaded := make(chan error, 1)
	go func() { loaded <- publishers.Load(ctx, world.Base) }()
	for waiting := true; waiting; {
		select {
		case err := <-loaded:
			if err != nil {
				return err
			}
			waiting = false
		case <-time.After(time.Second):
		}
		done := kept + publishers.Stats().Since(before).Acknowledged
		fmt.Fprintf(out, "  %5.1f s  %3d%%  %d hashes acknowledged\n", time.Since(start).Seconds(), 100*done/total, done)
	}

	content := cid.NewCidV1(cid.Raw, world.Multihash(example(world)))
	fmt.Fprintf(out, "\nIn another terminal, find who holds a CID without sending it:\n\n  %s find --index %s %s\n\n", command, cluster.PublicURLs()[0], content)
	<-ctx.Done()
	return nil
}

// example returns a hash that stays advertised, and by few enough providers to read: the lowest are the most crowded.
func example(world *synth.World) (h synth.Hash) {
	for _, ad := range world.Base {
		if len(ad.New) > 0 && ad.Generation.Removal == nil && ad.New.At(0) < synth.Hash(world.Config.Hashes/8) {
			h = max(h, ad.New.At(0))
		}
	}
	return h
}

var plainWord = regexp.MustCompile(`^[\w./@+-]+$`)

// pastable returns a shell word that runs this program from any folder. Unless
// the program was found on PATH, that is a link in dir: `go run` builds to a long and unsightly path.
func pastable(binary, dir string) (string, error) {
	if os.Args[0] == "hushdex" {
		return os.Args[0], nil
	}
	link := filepath.Join(dir, "hushdex")
	if target, err := os.Readlink(link); err == nil && target != binary {
		if err := os.Remove(link); err != nil {
			return "", err
		}
	}
	if err := os.Symlink(binary, link); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if plainWord.MatchString(link) {
		return link, nil
	}
	return "'" + strings.ReplaceAll(dir, "'", `'\''`) + "'/hushdex", nil
}
