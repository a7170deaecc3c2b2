package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	retryPause = time.Second
	// spareRoom, and an eighth of the download, must stay free for flushes and merges.
	spareRoom = 64 << 20
)

var (
	// errStartOver reports that only a new base can bring the store up to date.
	errStartOver  = errors.New("it needs a new base")
	errNoRoom     = errors.New("the disk is too small")
	errOtherIndex = errors.New("the folder has a copy of another index")
	errNoBase     = errors.New("the exporter is still writing a base")
)

// keep opens the store again after each failure, and replaces it when that is the only way on.
func (c *Copy) keep(ctx context.Context) error {
	// outdated is the index of a store that is to be replaced, which is 0 if that is not known.
	var outdated *index.Name
	for first := true; ctx.Err() == nil; first = false {
		var err error
		if outdated != nil {
			if err = c.replace(ctx, *outdated); err == nil {
				outdated = nil
			}
		}
		if err == nil {
			outdated, err = c.session(ctx, first)
		}
		switch {
		case ctx.Err() != nil:
		case first && (errors.Is(err, errNoRoom) || errors.Is(err, errOtherIndex)):
			return err
		case errors.Is(err, errStartOver):
			c.Log.Warn("downloading the index again, and refusing lookups meanwhile", "reason", err)
			c.restarts.Inc()
		default:
			c.troubles.Note(ctx, storing, err)
		}
		pause(ctx, retryPause)
	}
	return nil
}

// replace deletes the store once the exporter has a base of the same index that fits the disk.
func (c *Copy) replace(ctx context.Context, name index.Name) error {
	h, err := c.awaitBase(ctx)
	if err == nil && name != 0 {
		err = checkIndex(name, h)
	}
	if err == nil {
		err = c.checkRoom(h)
	}
	if err != nil {
		return err
	}
	return c.discardData()
}

func checkIndex(have index.Name, h *head) error {
	if offered := h.Series.Index(); have != offered {
		return fmt.Errorf("%w: it is of %s, and the exporter's is %s; check the URL, or empty the folder",
			errOtherIndex, lookup.FormatName(uint64(have)), lookup.FormatName(uint64(offered)))
	}
	return nil
}

// session uses the store from opening to closing it. With errStartOver it returns the store's index.
func (c *Copy) session(ctx context.Context, first bool) (outdated *index.Name, err error) {
	d, err := c.openData()
	if damage, is := errors.AsType[*store.CorruptError](err); is && damage.Refusal == nil {
		return new(index.Name), fmt.Errorf("%w: %w", errStartOver, err)
	} else if err != nil {
		return nil, err
	}
	c.data.Store(d)
	defer func() {
		c.data.Store(nil)
		if errors.Is(err, errStartOver) {
			outdated = new(d.state().Series.Index())
		}
		err = errors.Join(err, d.close())
	}()
	var h *head
	if d.state().Series.ID == "" {
		h, err = c.awaitBase(ctx)
		if err == nil {
			err = c.checkRoom(h)
		}
		if err == nil {
			err = d.begin(h)
		}
		if err != nil {
			return nil, err
		}
	}
	c.troubles.Note(ctx, storing, nil)
	tasks, ctx := errgroup.WithContext(ctx)
	f := newFollower(c, d, first)
	tasks.Go(func() error { return f.fetch(ctx, h) })
	tasks.Go(func() error { return f.apply(ctx) })
	tasks.Go(func() error { return c.fill(ctx, d) })
	tasks.Go(func() error { return c.tend(ctx, d) })
	return nil, tasks.Wait()
}

// awaitBase returns a head that has one.
func (c *Copy) awaitBase(ctx context.Context) (*head, error) {
	for {
		h, err := c.source.head(ctx)
		if err == nil && h.Base == nil {
			err = errNoBase
		}
		if c.troubles.Note(ctx, following, err); err == nil {
			c.head.Store(h)
			return h, nil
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
