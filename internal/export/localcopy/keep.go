package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/store"
)

const (
	retryPause = time.Second
	// spareRoom, and an eighth of the download, must stay free for flushes and merges.
	spareRoom = 64 << 20
)

var (
	// errStartOver reports that only a new base can bring the store up to date.
	errStartOver = errors.New("it needs a new base")
	errNoRoom    = errors.New("the disk is too small")
	errNoBase    = errors.New("the exporter is still writing a base")
)

// keep opens the store again after each failure, and replaces it when that is the only way on.
func (c *Copy) keep(ctx context.Context) error {
	outdated, damage := false, health.NewDamage(c.Log, c.damaged)
	for first := true; ctx.Err() == nil; first = false {
		var err error
		if outdated {
			err = c.replace(ctx)
			outdated = err != nil
		}
		if err == nil {
			var d *data
			if d, err = c.open(damage); err == nil {
				err = c.session(ctx, d)
			}
		}
		switch {
		case ctx.Err() != nil:
		case first && errors.Is(err, errNoRoom) || c.startsAtOtherIndex(err) || errors.Is(err, errNameless):
			return err
		case errors.Is(err, errStartOver):
			c.Log.Warn("downloading the index again, and refusing lookups meanwhile", "reason", err)
			c.restarts.Inc()
			outdated, damage = true, health.NewDamage(c.Log, c.damaged)
		default:
			c.troubles.Note(ctx, storing, err)
		}
		pause(ctx, retryPause)
	}
	return nil
}

// replace deletes the store once the exporter has a base that can take its place.
func (c *Copy) replace(ctx context.Context) error {
	if _, err := c.awaitBase(ctx); err != nil {
		return err
	}
	return c.discardData()
}

// open returns errStartOver once its failures count as damage, as a node's would.
func (c *Copy) open(damage *health.Damage) (*data, error) {
	d, err := c.openData()
	if errors.As(err, new(*store.CorruptError)) && !damage.Any() {
		damage.SuspectAll(err, c.Now())
	}
	if suspect := damage.BeginRecheck(math.MaxInt64); suspect != nil { // Each opening is a reading, whether or not one is due.
		damage.EndRecheck(suspect, err, c.Now())
	}
	if damage.Fatal() != nil && !c.knowsItsIndex() {
		err = fmt.Errorf("%w: %w", errNameless, err)
	} else if damage.Fatal() != nil {
		err = fmt.Errorf("%w: %w", errStartOver, err)
	}
	c.unopened.Store(err != nil && damage.Fatal() == nil)
	return d, err
}

// session uses an open store, and closes it.
func (c *Copy) session(ctx context.Context, d *data) (err error) {
	c.data.Store(d)
	defer func() {
		c.data.Store(nil)
		err = errors.Join(err, d.close())
	}()
	var h *head
	if d.state().Series.ID == "" {
		if h, err = c.awaitBase(ctx); err == nil {
			err = d.begin(h)
		}
		if err != nil {
			return err
		}
	}
	// A copy must follow on a full disk too, where only a folder of an earlier release can lack its mark.
	c.troubles.Note(ctx, marking, c.markIndex(d.state().Series.Index()))
	c.troubles.Note(ctx, storing, nil)
	tasks, ctx := errgroup.WithContext(ctx)
	f := newFollower(c, d)
	tasks.Go(func() error { return f.fetch(ctx, h) })
	tasks.Go(func() error { return f.apply(ctx) })
	tasks.Go(func() error { return c.fill(ctx, d) })
	tasks.Go(func() error { return c.tend(ctx, d) })
	return tasks.Wait()
}

// awaitBase returns a head that has one, or an error if that is of another index or too large.
func (c *Copy) awaitBase(ctx context.Context) (*head, error) {
	for {
		h, err := c.source.head(ctx)
		if err == nil && h.Base == nil {
			err = errNoBase
		}
		if c.troubles.Note(ctx, following, err); err == nil {
			if err := c.checkFolder(h); err != nil {
				return nil, err
			}
			c.head.Store(h)
			return h, c.checkRoom(h)
		}
		if !pause(ctx, retryPause) {
			return nil, ctx.Err()
		}
	}
}

// checkRoom returns errNoRoom unless the disk could hold a head's base and changes in place of the present store.
func (c *Copy) checkRoom(h *head) error {
	usage, err := vfs.Default.GetDiskUsage(c.Dir)
	if err != nil {
		return err
	}
	room := int64(usage.AvailBytes)
	files, err := os.ReadDir(filepath.Join(c.Dir, storeDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			room += info.Size()
		}
	}
	size := downloadSize(h.Base, h.Last)
	if needed := size + size/8 + spareRoom; room < needed {
		return fmt.Errorf("%w: the copy needs %s in %s, which has %s free", errNoRoom, formatBytes(needed), cmp.Or(c.Dir, "."), formatBytes(room))
	}
	return nil
}

// downloadSize returns the bytes of a base, and of the changes from there to some place.
func downloadSize(base *export.Base, last export.Place) int64 {
	return base.RecordBytes + base.EntryBytes + last.Bytes - base.From.Bytes
}
