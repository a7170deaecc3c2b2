package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	// copyRate is one gateway's share of the standard load.
	copyRate = 6250
	// copyLink is the bytes a second of a link of 1 Gbit/s.
	copyLink = 125e6
	// promisedLag is the most that a copy may be behind.
	promisedLag = time.Minute
)

// A copyRig is a local copy, with one core of its own, and its way to the exporter.
type copyRig struct {
	*rig
	core     host.Cores
	dir      string
	exporter *local.Process
	link     *meter
	lagging  *check.Lagging
}

// localCopy times a copy's first download, and then a gateway that runs it. It returns the p99 of that gateway's lookups.
func localCopy(ctx context.Context, r *rig) (p99 float64, err error) {
	parts, err := r.chosen("disk", "link")
	if err != nil {
		return 0, err
	} else if len(r.generator) < 2 {
		return 0, errors.New("it needs two cores besides the servers'")
	}
	cached, length := r.Cached, r.lasting(time.Minute, window)
	r.Cached = 1 // the nodes answer next to no lookups
	c := &copyRig{rig: r}
	c.core, r.generator = r.generator[:1], r.generator[1:]
	if err := r.startOwn(ctx, synth.Config{LoneUploads: max(synth.Uploads(int(probeRate*length.Seconds())), 1)}); err != nil {
		return 0, err
	}
	ports, err := local.ReservePorts(2)
	if err != nil {
		return 0, err
	}
	defer ports.Release()
	c.dir = filepath.Join(r.index.cluster.Dir, "copy")
	exported := filepath.Join(r.index.cluster.Dir, "export")
	defer func() { err = errors.Join(err, os.RemoveAll(c.dir), os.RemoveAll(exported)) }()
	c.exporter, err = c.export(ctx, exported, ports)
	defer c.exporter.Stop()
	if err != nil {
		return 0, err
	}
	if c.link, err = newMeter(c.exporter.URL); err != nil {
		return 0, err
	}
	defer c.link.close()
	c.lagging = check.NewLagging(r.chains.Progress(), promisedLag)
	for _, limit := range parts {
		if err := r.section("download_at_"+limit, func() error { return c.download(ctx, limit == "link") }); err != nil {
			return 0, err
		}
	}
	return c.serve(ctx, cached, length)
}

// export starts an exporter on the servers' cores, and returns once it has a base. It starts after the load, or that base would be empty.
func (c *copyRig) export(ctx context.Context, dir string, ports *local.Ports) (*local.Process, error) {
	cluster, addr, began := c.index.cluster, "127.0.0.1:"+strconv.Itoa(ports.Base), time.Now()
	p := cluster.Companion("export", "http://"+addr, []string{
		"taskset", "-c", c.servers.String(), c.index.binary, "export", "--name", "export", "--dir", dir, "--listen", addr,
		"--mesh", "127.0.0.1:" + strconv.Itoa(ports.Base+1), "--credentials", cluster.Credentials(), "--catalog", strings.Join(cluster.Catalog(), ","),
	})
	err := c.await(ctx, p)
	c.note("base_seconds", time.Since(began).Seconds())
	return p, err
}

// startCopy runs a command of the product on the copy's core, and returns once that is ready.
func (c *copyRig) startCopy(ctx context.Context, command string, args ...string) (*local.Process, error) {
	addr := c.index.cluster.SpareAddr(0)
	p := c.index.cluster.Companion(command, "http://"+addr, append([]string{"taskset", "-c", c.core.String(), c.index.binary, command, "--listen", addr}, args...))
	return p, c.await(ctx, p)
}

// await starts a process, and allows it the time to move the index's entries at a tenth of the link's speed.
func (c *copyRig) await(ctx context.Context, p *local.Process) error {
	const entrySize = 32
	ctx, cancel := context.WithTimeout(ctx, stalled+time.Duration(c.chains.Progress().Entries()*entrySize/(copyLink/10))*time.Second)
	defer cancel()
	return errors.Join(p.Start(), p.WaitReady(ctx))
}

// download times a new copy until it is ready, over the slower link or as fast as the disk allows.
func (c *copyRig) download(ctx context.Context, overLink bool) (err error) {
	if err := os.RemoveAll(c.dir); err != nil {
		return err
	}
	limit := copyLink
	if c.link.limiter.SetLimit(rate.Inf); overLink {
		c.link.limiter.SetLimit(copyLink)
	} else if limit, err = writeSpeed(c.index.cluster.Dir, sized(c.rig, 1024, 128)); err != nil {
		return err
	}
	before, began := c.link.sent.Load(), time.Now()
	p, err := c.startCopy(ctx, "copy", "--from", c.link.url, "--dir", c.dir)
	defer p.Stop()
	if err != nil {
		return err
	}
	seconds, bytes := time.Since(began).Seconds(), float64(c.link.sent.Load()-before)
	used, err := host.Used(p.PID())
	c.note("seconds", seconds)
	c.note("mb", bytes/1e6)
	c.note("limit_mb_per_second", limit/1e6)
	c.note("share_of_limit", bytes/seconds/limit)
	c.note("cpu_seconds_per_gb", used.CPU.Seconds()/bytes*1e9)
	c.note("written_per_byte", float64(used.Written)/bytes)
	return err
}

// writeSpeed returns the bytes a second at which a file of some MiB is written and synced.
func writeSpeed(dir string, mib int) (_ float64, err error) {
	file, err := os.CreateTemp(dir, "speed")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	block := make([]byte, 1<<20)
	rand.Read(block)
	began := time.Now()
	for i := 0; i < mib && err == nil; i++ {
		_, err = file.Write(block)
	}
	err = errors.Join(err, file.Sync())
	return float64(mib<<20) / time.Since(began).Seconds(), err
}

// serve starts a gateway on the copy's folder, caching a share of it, and looks up through that during the stream.
func (c *copyRig) serve(ctx context.Context, cached float64, length time.Duration) (p99 float64, err error) {
	data, err := host.DiskSpace(c.dir)
	if err != nil {
		return 0, err
	}
	mib := max(int64(float64(data)*cached)>>20, 1)
	c.report["entries"], c.report["data_mib"], c.report["own_cache_mib"] = c.chains.Progress().Entries(), data>>20, mib
	gateway, err := c.startCopy(ctx, "gateway", "--copy-from", c.link.url, "--copy-dir", c.dir, "--cache-mib", strconv.FormatInt(mib, 10))
	defer gateway.Stop()
	if err != nil {
		return 0, err
	}
	c.checker, c.newReader = c.lagging.Checker, func() (load.Reader, error) { return load.NewPlainReader(gateway.URL) }
	defer c.disconnect()
	logged, err := c.loggedBytes(ctx)
	if err != nil {
		return 0, err
	}
	sent, released, evicted := c.link.sent.Load(), len(c.chains.Released(c.world.Stream)), time.Time{}
	err = during(ctx, samplePeriod, func() error {
		if c.lagging.Follow(time.Now()); cached == 1 || time.Since(evicted) < evictPeriod {
			return nil
		}
		evicted = time.Now()
		return host.EvictClean(c.dir)
	}, func(ctx context.Context) (err error) {
		p99, err = c.lookUpThrough(ctx, gateway, mib<<20, length)
		return err
	})
	if err != nil {
		return 0, err
	}
	changes := c.chains.Released(c.world.Stream)[released:]
	for seq := range c.world.LoneUploader.Len() {
		changes = append(changes[:len(changes):len(changes)], c.world.LoneUploader.Ad(seq))
	}
	least, leastErr := bytesOfChanges(c.Format, changes)
	loggedNow, err := c.loggedBytes(ctx)
	taken := float64(c.link.sent.Load() - sent)
	c.note("taken_in_mb", taken/1e6)
	c.note("taken_in_per_logged_byte", taken/(loggedNow-logged))
	c.note("taken_in_per_new_byte", taken/float64(least))
	return p99, errors.Join(leastErr, err, c.index.intact())
}

// loggedBytes returns the size of the log's changes since the exporter started. Those may repeat entries that the index has.
func (c *copyRig) loggedBytes(ctx context.Context) (float64, error) {
	scrapes, err := scrapeAll(ctx, []*local.Process{c.exporter})
	if err != nil {
		return 0, err
	}
	return scrapes[0].values["hushdex_export_changes_bytes"], nil
}

// lookUpThrough returns once the stream has ended, and the copy has had the time to take in all of it.
func (c *copyRig) lookUpThrough(ctx context.Context, gateway *local.Process, cacheBytes int64, length time.Duration) (p99 float64, err error) {
	plan := load.Plan{Rate: cmp.Or(c.Rate, copyRate), Duration: length, Exact: true}
	// Each lookup that misses reads a page. A cache that is still not full after a minute only makes the run colder.
	filling := time.Duration(float64(cacheBytes) / (plan.Rate * 4096 / 2) * float64(time.Second))
	if _, err := c.run(ctx, load.Plan{Rate: plan.Rate, Duration: min(warmUp+filling, length), Exact: true}, synth.MixOptions{}, nil); err != nil {
		return 0, err
	}
	if err := c.catchUp(ctx); err != nil {
		return 0, err
	}
	var lags synth.Stats
	var t *trial
	var used host.Usage
	group, running := errgroup.WithContext(ctx)
	reader := c.reader
	group.Go(func() (err error) {
		lags, err = c.timeLag(running, c.world.LoneUploader, reader, c.lagging)
		return err
	})
	group.Go(func() error {
		before, beforeErr := host.Used(gateway.PID())
		t, err = c.run(running, plan, nearRecent, nil)
		after, afterErr := host.Used(gateway.PID())
		used = after.Since(before)
		return errors.Join(beforeErr, err, afterErr)
	})
	if err := group.Wait(); err != nil {
		return 0, fmt.Errorf("%w\n%s", err, gateway.LogTail())
	}
	memory, err := host.Memory(gateway.PID())
	c.report["gateway_mib"], c.report["lags_timed"] = memory>>20, len(lags.Acks)
	c.report["gateway_cpu_us_per_lookup"], c.report["gateway_disk_bytes_per_lookup"] = t.perLookup(float64(used.CPU.Microseconds())), t.perLookup(float64(used.Read))
	c.note("lag_p50_seconds", lags.Delay(0.5).Seconds())
	c.note("lag_p99_seconds", lags.Delay(0.99).Seconds())
	err = errors.Join(err, c.describe(t), c.endStream(ctx), sleep(ctx, lags.Delay(1)+time.Second))
	return load.Milliseconds(load.WorstP99(t.Windows)), err
}

// bytesOfChanges returns what some advertisements change, with no framing: each new entry once, and each context's ID and metadata.
func bytesOfChanges(format index.Format, ads synth.Script) (bytes uint64, _ error) {
	sealer := seal.New(format, [32]byte{})
	for _, ad := range ads {
		if ad.Context == nil {
			continue
		}
		entries, err := sealer.Entries(ad.Provider.ID, ad.Context.ID)
		if err != nil {
			return 0, err
		}
		bytes += ad.New.Len()*(index.KeySize+uint64(entries.ValueSize())) + uint64(len(ad.Context.ID)+len(ad.Metadata))
	}
	return bytes, nil
}
