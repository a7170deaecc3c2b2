// Package localcopy keeps a whole copy of the sealed index, and answers the usual lookup protocols from it.
//
// Every answer is the whole truth at one visible position, which lacks nothing that was visible MaxAge before. Otherwise the copy refuses.
//
// Nothing that a copy sends depends on its lookups. They reach only a replica.Mirror, which tells the rest of the package
// nothing: not how many there are, how long they take, or what damage they meet. So no work here is paced by lookups, as a node's is.
package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
)

// MaxAge is how long a copy answers after it asked for the last head that it has caught up with.
// The promise is 60 s. The margin allows for a clock that is 10% slow, as a lease's does.
const MaxAge = 54 * time.Second

const (
	following export.Task = "follow the exporter"
	filling   export.Task = "fetch entries"
	storing   export.Task = "keep the copy"
	marking   export.Task = "mark the folder with its index"
	flushing  export.Task = "save the copy"
	merging   export.Task = "merge the copy's files"
	dropping  export.Task = "drop damaged slots"
)

// Options describe a copy. Only From and Dir are required.
type Options struct {
	// From is an exporter's URL. Files, if set, is that of a cache or bucket which has the exporter's files.
	From, Files string
	// Token is a reader's key. Only From is sent it.
	Token string
	// Pins are the keys that the exporter may sign with. Without any, From is trusted as a find URL is.
	Pins []string
	Dir  string
	// CacheBytes is as in filestore.Options. The default is 256 MiB.
	CacheBytes int64
	// URL is where readers reach the listener, if not at its own address.
	URL string
	// ListenHost is the name or address that the listener was given.
	ListenHost string
	// Metrics gets the copy's own. The listener serves them to Audience.
	Metrics  *prometheus.Registry
	Audience process.Audience
	Log      *slog.Logger
	// Now reads a monotonic clock. The default goes on while the machine is suspended.
	Now func() time.Duration
}

// A Copy is one folder's. Any goroutine may call its methods.
type Copy struct {
	Options
	lock   *os.File
	source *source
	mirror *replica.Mirror
	self   index.Node

	// data is nil while the store is closed, and head until the exporter has replied.
	data atomic.Pointer[data]
	head atomic.Pointer[head]
	// caughtUpAt is when the copy asked for the last head that lookups were shown, or when it started.
	caughtUpAt atomic.Int64
	// metOwnIndex is set once a head has been of the folder's index.
	metOwnIndex atomic.Bool
	// unopened is set while the store fails to open, and has not been given up.
	unopened atomic.Bool
	// unstored is the size of the parts that have come, of pieces that the store has yet to take.
	unstored          atomic.Int64
	troubles          export.Troubles
	restarts, damaged prometheus.Counter
}

// Open checks the options and takes the folder. Nothing is fetched until Run, and Close must follow.
func Open(ctx context.Context, o Options) (*Copy, error) {
	o.Log, o.Metrics, o.CacheBytes = cmp.Or(o.Log, slog.Default()), cmp.Or(o.Metrics, prometheus.NewRegistry()), cmp.Or(o.CacheBytes, 256<<20)
	if o.Now == nil {
		o.Now = loop.New().Now
	}
	client, err := newClient()
	if err != nil {
		return nil, err
	}
	c := &Copy{Options: o, mirror: replica.NewMirror(o.Now), troubles: export.Troubles{Log: o.Log}}
	c.source = &source{from: strings.TrimRight(o.From, "/"), files: strings.TrimRight(cmp.Or(o.Files, o.From), "/"), client: client, now: o.Now}
	for _, text := range []string{o.From, c.source.files, cmp.Or(o.URL, o.From)} {
		if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || strings.ContainsAny(text, "?#") {
			return nil, errors.New("a copy's URLs are http://HOST[:PORT][/PATH] or https://HOST[:PORT][/PATH]")
		}
	}
	if c.source.authorization, err = bearer.Authorization(o.Token, o.From); err != nil {
		return nil, err
	}
	for _, text := range o.Pins {
		pin, err := export.ParsePin(text)
		if err != nil {
			return nil, err
		}
		c.source.pins = append(c.source.pins, pin)
	}
	if c.lock, err = process.Lock(ctx, o.Dir); err != nil {
		return nil, err
	}
	if err := process.ClaimCopyFolder(o.Dir); err != nil {
		return nil, errors.Join(err, c.lock.Close())
	}
	c.caughtUpAt.Store(int64(o.Now()))
	c.addMetrics()
	return c, nil
}

// Close gives the folder back. Run must have returned.
func (c *Copy) Close() error { return c.lock.Close() }

// Run downloads, follows and serves until ctx ends, and closes the listener. It waits out every failure that can
// pass, and returns an error only at its start: if the disk is too small, or the folder may be another index's.
func (c *Copy) Run(ctx context.Context, listener net.Listener) error {
	c.self = index.Node{Name: "copy", URL: cmp.Or(strings.TrimRight(c.URL, "/"), "http://"+listener.Addr().String())}
	defer c.source.client.CloseIdleConnections()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.serve(ctx, listener) })
	tasks.Go(func() error { return c.keep(ctx) })
	return tasks.Wait()
}

// Ready returns nil if the copy answers lookups. Otherwise it says why not.
func (c *Copy) Ready() error {
	if c.mirror.Current() {
		return nil
	}
	return fmt.Errorf("this copy is %s", c.Progress().Stage)
}

// Lag returns how long ago the copy was last known to have every visible change.
func (c *Copy) Lag() time.Duration { return c.Now() - time.Duration(c.caughtUpAt.Load()) }

// pause waits for some time, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
