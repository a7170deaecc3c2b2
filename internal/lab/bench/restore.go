package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// readsPerNode is how many objects a node that is being refilled reads at once.
const readsPerNode = 8

// restore returns how fast each node of a lost group is refilled, from its start until it is ready.
func restore(ctx context.Context, r *rig) (float64, error) {
	r.archived = true
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	if err := r.timed("snapshot_seconds", func() error { return r.snapshot(ctx) }); err != nil {
		return 0, err
	}
	// The stream goes on until the held rate is known, so that there is a log to replay.
	if _, err := r.atHalfRate(ctx, time.Hour, nearRecent, func(ctx context.Context) error { return sleep(ctx, r.length()) }); err != nil {
		return 0, err
	}
	r.Idle = true
	if err := r.endStream(ctx); err != nil {
		return 0, err
	}
	cluster := r.index.cluster
	nodes, members := cluster.Role(auth.Node), cluster.Role(auth.Catalog)
	each(cluster.Role(auth.Ingest), (*local.Process).Stop) // so that nothing can come from a provider
	mib, storeRate, err := readNewestCopy(ctx, r.index.archive, copies*readsPerNode)
	if err != nil {
		return 0, err
	}
	group, err := r.groupOf(ctx, 0)
	if err != nil {
		return 0, err
	}
	var took time.Duration
	_, seconds, err := r.inPhases(ctx, 0, nearRecent, []phase{
		{"group", func(ctx context.Context) error {
			err := destroy(group)
			defer func(began time.Time) { took = time.Since(began) }(time.Now())
			return errors.Join(err, revive(ctx, group))
		}},
		{"catalog", func(ctx context.Context) error {
			return r.timed("catalog_seconds", func() error { return r.restoreWith(ctx, members) })
		}},
	})
	if err != nil {
		return 0, err
	}
	share, rate := float64(copies)/float64(len(nodes)), mib*float64(copies)/float64(len(nodes))/took.Seconds()
	timely := 1.0
	for _, second := range seconds["group"] {
		timely = min(timely, float64(second.Timely)/float64(second.Offered))
	}
	r.note("copy_mib", mib)
	r.note("store_mib_per_second", storeRate)
	r.note("share_of_the_store", copies*rate/storeRate)
	r.note("group_seconds", took.Seconds())
	r.note("other_groups_share_of_slots", 1-share)
	r.note("timely_share_in_the_worst_second", timely)
	if err := r.timed("everything_seconds", func() error { return r.restoreWith(ctx, slices.Concat(members, nodes), "--nodes-stopped") }); err != nil {
		return 0, err
	}
	return rate, errors.Join(revive(ctx, cluster.Role(auth.Ingest)), r.sample(ctx))
}

func (r *rig) timed(name string, work func() error) error {
	defer func(began time.Time) { r.note(name, time.Since(began).Seconds()) }(time.Now())
	return work()
}

func destroy(processes []*local.Process) (err error) {
	each(processes, (*local.Process).Kill)
	for _, p := range processes {
		entries, readErr := os.ReadDir(p.Dir) // The folder stays, since the lab goes on measuring it.
		err = errors.Join(err, readErr)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(p.Dir, entry.Name())))
		}
	}
	return err
}

// restoreWith destroys some processes, of which the first are the catalog's members, and brings them back from the archive.
func (r *rig) restoreWith(ctx context.Context, lost []*local.Process, flags ...string) error {
	if err := destroy(lost); err != nil {
		return err
	}
	args := []string{"catalog", "restore", "--archive", r.index.archive, "--credentials", r.index.cluster.Credentials(), "--dir", lost[0].Dir}
	if err := r.command(ctx, append(args, flags...)...); err != nil {
		return err
	}
	return revive(ctx, lost)
}

func (r *rig) command(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, r.index.binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", args[0], args[1], err, output)
	}
	return nil
}

func (r *rig) snapshot(ctx context.Context) error {
	return r.command(ctx, "archive", "snapshot", "--dir", r.index.cluster.Dir)
}

// keepCopying has the nodes make one copy of their entries after another, if the options say so, until stop is called.
func (r *rig) keepCopying(ctx context.Context) (stop func() error) {
	if !r.Copying {
		return func() error { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	var copying errgroup.Group
	finished := 0
	copying.Go(func() error {
		for ; ; finished++ {
			if err := r.snapshot(ctx); ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	return func() error {
		cancel()
		defer func() { r.report["copies_finished"] = finished }()
		return copying.Wait()
	}
}

// readNewestCopy reads an archive's copy of the index as fast as the store gives it, and checks nothing.
func readNewestCopy(ctx context.Context, url string, atOnce int) (mib, mibPerSecond float64, _ error) {
	store, err := objects.Open(ctx, url)
	if err != nil {
		return 0, 0, err
	}
	defer store.Close()
	folders, err := archive.New(store).Folders(ctx, archive.IndexCopy)
	if err != nil || len(folders) == 0 {
		return 0, 0, errors.Join(err, archive.ErrNoCopy)
	}
	var names []string
	for pending := []string{string(slices.Max(folders))}; len(pending) > 0; pending = pending[1:] {
		if !strings.HasSuffix(pending[0], "/") {
			names = append(names, pending[0])
			continue
		}
		inside, err := store.List(ctx, pending[0])
		if err != nil {
			return 0, 0, err
		}
		pending = append(pending, inside...)
	}
	var reading errgroup.Group
	var size atomic.Int64
	reading.SetLimit(atOnce)
	began := time.Now()
	for _, name := range names {
		reading.Go(func() error {
			data, err := store.Get(ctx, name)
			size.Add(int64(len(data)))
			return err
		})
	}
	err = reading.Wait()
	mib = float64(size.Load()) / (1 << 20)
	return mib, mib / time.Since(began).Seconds(), err
}
