package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/gateway"
)

var errFallbackLeaks = errors.New("a local copy keeps lookups on this machine, and --fallback would send out every CID that it lacks. " +
	"The index's operator can leave out any hash, and watch for it there. If you want that leak, add --allow-fallback-leak")

func (f *gatewayFlags) checkCopyFlags(cmd *cobra.Command) error {
	firstGiven := func(names ...string) string {
		if i := slices.IndexFunc(names, cmd.Flags().Changed); i >= 0 {
			return "--" + names[i]
		}
		return ""
	}
	ofCopy := firstGiven("copy-dir", "copy-files", "copy-pin", "cache-mib")
	ofIndex := firstGiven("index", "relay", "pin", "exact", "candidates", "max-prefix-bits", "only-given-urls", "allow-plain-http", "records-mib")
	switch {
	case f.copy.From == "" && ofCopy != "":
		return fmt.Errorf("%s needs --copy-from", ofCopy)
	case f.copy.From == "":
		return nil
	case f.copy.Dir == "":
		return errors.New("--copy-from needs --copy-dir, a folder with room for the whole index")
	case ofIndex == "--pin":
		return errors.New("--pin is for asking an index: give an exporter's key as --copy-pin")
	case ofIndex != "":
		return fmt.Errorf("%s is for asking an index, and with --copy-from the gateway asks only its own copy", ofIndex)
	case len(f.fallbacks) > 0 && !f.leakWanted:
		return errFallbackLeaks
	}
	return nil
}

var errMayBeCopy = fmt.Errorf("%w: the fallback is not asked while a URL of --index that has not answered may be a local copy's", client.ErrUnavailable)

// A copyGuard keeps a gateway whose --index leads to a local copy from asking anyone else.
type copyGuard struct {
	client *client.Client
	// noFallback is set if the gateway has a fallback that it must not use with a copy.
	noFallback bool
}

const (
	// sourcesWait is how long a URL that hangs delays the gateway's start, and sourcesPeriod the pause before silent ones are asked again.
	sourcesWait   = 2 * time.Second
	sourcesPeriod = time.Second
)

func (g copyGuard) leak() error {
	if g.noFallback && g.client.Sources().LocalCopy {
		return errFallbackLeaks
	}
	return nil
}

// veto is a gateway.Fallback's.
func (g copyGuard) veto() error {
	if s := g.client.Sources(); !s.LocalCopy && (!s.Index || s.Unsure) {
		return errMayBeCopy
	}
	return g.leak()
}

// ask gives the URLs some time to say what they are, and returns why the gateway must stop.
func (g copyGuard) ask(ctx context.Context, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := g.client.AskSources(ctx); err != nil {
		return err
	}
	return g.leak()
}

// watch returns an error if a copy turns up later. It may be down when the gateway starts, or be behind a balancer.
func (g copyGuard) watch(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(sourcesPeriod):
		}
		if err := g.ask(ctx, client.DefaultTimeout); err != nil {
			return err
		}
	}
}

// An ownCopy is a local copy in the gateway's process. The gateway reaches it on a port of loopback, by the usual protocol.
type ownCopy struct {
	*localcopy.Copy
	listener net.Listener
}

// openOwnCopy returns nil if the flags ask for none.
func (f *gatewayFlags) openOwnCopy(ctx context.Context, audience process.Audience) (*ownCopy, error) {
	if f.copy.From == "" {
		return nil, nil
	}
	f.copy.Audience = audience
	c, err := openCopy(ctx, f.copy, *f.cache)
	if err != nil {
		return nil, err
	}
	listener, err := process.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return &ownCopy{c, listener}, nil
}

func (c *ownCopy) url() string { return "http://" + c.listener.Addr().String() }

func (c *ownCopy) close() {
	c.listener.Close()
	c.Close()
}

// serve runs the gateway and the copy. The copy stops last, so that requests under way are answered.
func (c *ownCopy) serve(ctx context.Context, cmd *cobra.Command, g gateway.Gateway, listener net.Listener) error {
	probe := g.Probe
	g.Probe = func(done func(error)) { // A copy that has only a part of the index would pass a probe.
		if err := c.Ready(); err != nil {
			done(err)
		} else {
			probe(done)
		}
	}
	g.Local = true
	g.MoreMetrics = prometheus.Gatherers{prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		all, err := c.Metrics.Gather() // Those of its server have the same names as the gateway's.
		return slices.DeleteFunc(all, func(family *dto.MetricFamily) bool { return !strings.HasPrefix(family.GetName(), "hushdex_copy_") }), err
	})}
	tasks, ctx := errgroup.WithContext(ctx)
	keeping, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks.Go(func() error { return keepCopy(keeping, cmd, c.Copy, c.listener) })
	tasks.Go(func() error { defer stop(); return g.Serve(ctx, listener) })
	return tasks.Wait()
}
