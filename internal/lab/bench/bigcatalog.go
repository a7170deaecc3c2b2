package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/seed"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	fullSeeded, quickSeeded = 200_000_000, 2_000_000
	// A member's --cache-mib is tableCacheShare of the table. With its heap, that is about a tenth.
	tableCacheShare = 0.07
	// While the real uploads are loaded, members keep so many MiB of log. An empty member could otherwise do without a copy of the table.
	shortRetention = "8"
	// cpSample is how many bytes of the table are copied to learn the disk's speed.
	cpSample = 4 << 30
)

// A bigCatalog is the members of the benchmark of that name.
type bigCatalog struct {
	*rig
	members []*local.Process
	// size is the bytes of the seeded table, and cpSpeed how many of them cp would copy in a second.
	size    int64
	cpSpeed float64
}

// bigTable returns the p99 of the first of its parts.
func bigTable(ctx context.Context, r *rig) (value float64, err error) {
	parts, err := r.chosen("steady", "restart", "replace")
	if err != nil {
		return 0, err
	}
	if r.Dir != "" && local.Exists(r.Dir) {
		return 0, errors.New("this benchmark replaces the members' tables: start from an empty folder")
	}
	rate, length := cmp.Or(r.AdRate, usualAdRate/sized(r, 1.0, 5.0)), r.lasting(time.Minute, 10*time.Second)
	ads := rate * length.Seconds() * float64(len(parts))
	c, err := r.announcers(2 * ads)
	if err != nil {
		return 0, err
	}
	r.prepare = func(p *local.Process) error {
		if p.Role == auth.Catalog {
			p.SetFlags("--log-retention", shortRetention)
		}
		return nil
	}
	if err := r.startOwn(ctx, c); err != nil {
		return 0, err
	}
	if err := r.introduceAnnouncers(ctx); err != nil {
		return 0, err
	}
	b := &bigCatalog{rig: r, members: r.index.cluster.Role(auth.Catalog)}
	// An advertisement changes an upload from half way back in its chain. So once chains are as long as the stream, it changes only old ones.
	if err := r.onAllCores(func() error { return b.seed(ctx, int(ads)/len(r.world.Uploaders)+22) }); err != nil {
		return 0, err
	}
	events := map[string]func(context.Context) error{"steady": b.awaitFilters, "restart": b.restartAll, "replace": b.replaceOne}
	err = during(ctx, evictPeriod, b.evict, func(ctx context.Context) error {
		for _, part := range parts {
			if err := r.section(part, func() error {
				p99, err := b.play(ctx, rate, length, events[part])
				value = cmp.Or(value, p99)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return value, errors.Join(r.sampleOf(ctx, anyUploads), b.agree(ctx))
}

// tables returns the folders of some members' tables.
func (b *bigCatalog) tables(members ...*local.Process) (dirs []string) {
	for _, m := range members {
		found, _ := filepath.Glob(filepath.Join(m.Dir, "table-*")) // which fails only for a bad pattern
		dirs = append(dirs, found...)
	}
	return dirs
}

// seed loads so many advertisements of each chain, adds the other contexts to the members' tables, and waits until those have filters.
func (b *bigCatalog) seed(ctx context.Context, loaded int) (err error) {
	if err := b.loadUploads(ctx, b.world.Uploaders, loaded); err != nil {
		return err
	}
	// A step that members had not flushed would be applied again to the seeded table, and could have another
	// outcome there: the limit of small contexts follows the number of contexts.
	if err := sleep(ctx, raftlog.LongestUnflushed+5*time.Second); err != nil {
		return err
	}
	each(b.members, (*local.Process).Stop)
	var dirs []string
	for _, m := range b.members {
		dirs = append(dirs, m.Dir)
	}
	var providers []peer.ID
	for _, p := range b.world.Uploaders {
		providers = append(providers, p.ID)
	}
	b.Log.Info("seeding the table")
	began := time.Now()
	contexts, err := seed.Members(ctx, dirs, providers, cmp.Or(b.Seeded, sized[uint64](b.rig, fullSeeded, quickSeeded)))
	if err != nil {
		return fmt.Errorf("seed the table: %w", err)
	}
	b.note("seeding_seconds", time.Since(began).Seconds())
	if b.size, err = host.DiskSpace(b.tables(b.members[0])...); err != nil {
		return err
	}
	if b.cpSpeed, err = cpSpeed(b.tables(b.members[0])[0]); err != nil {
		return err
	}
	b.note("cp_mib_per_second", b.cpSpeed/(1<<20))
	cache := max(int64(tableCacheShare*float64(b.size))>>20, 1)
	b.report["table_contexts"], b.report["table_mib"], b.report["cache_mib"] = contexts, b.size>>20, cache
	b.report["loaded_uploads"] = len(providers) * synth.Uploads(loaded)
	b.note("bytes_per_context", float64(b.size)/float64(contexts))
	for _, m := range b.members {
		m.SetFlags("--cache-mib", strconv.FormatInt(cache, 10), "--log-retention", strconv.Itoa(catalog.DefaultRetention>>20))
	}
	return b.section("first_start", func() error { return cmp.Or(b.start(ctx, b.members...), b.agree(ctx)) })
}

// start starts members with nothing in the page cache, and reports how soon they serve, and have their filters.
func (b *bigCatalog) start(ctx context.Context, members ...*local.Process) error {
	if err := host.Evict(b.tables(members...)...); err != nil {
		return err
	}
	began := time.Now()
	if err := revive(ctx, members); err != nil {
		return err
	}
	b.note("ready_seconds", time.Since(began).Seconds())
	err := b.awaitFilters(ctx)
	b.note("filtered_seconds", time.Since(began).Seconds())
	return err
}

func (b *bigCatalog) awaitFilters(ctx context.Context) error {
	const slowest = 10 << 20 // bytes a second
	for end := time.Now().Add(stalled + time.Duration(b.size/slowest)*time.Second); time.Now().Before(end); {
		scrapes, err := scrapeAll(ctx, b.members)
		if err != nil || !slices.ContainsFunc(scrapes, func(s scrape) bool { return s.values["hushdex_catalog_table_filtered"] == 0 }) {
			return err
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return errors.New("some member has no filter for its table")
}

// play is playAnnouncers with an event that begins soon, and may outlast the stream.
func (b *bigCatalog) play(ctx context.Context, rate float64, length time.Duration, event func(context.Context) error) (p99 float64, err error) {
	before, err := scrapeAll(ctx, b.members)
	if err != nil {
		return 0, err
	}
	var pids []int
	for _, m := range b.members {
		pids = append(pids, m.PID())
	}
	played, err := b.playAnnouncers(ctx, rate, length, func(context.Context) error {
		if err := sleep(ctx, length/10); err != nil {
			return err
		}
		return event(ctx)
	})
	if err != nil {
		return 0, err
	}
	after, err := scrapeAll(ctx, b.members)
	if err != nil {
		return 0, err
	}
	var busy []float64
	var memory int64
	for i, m := range b.members {
		const applying = "hushdex_catalog_apply_seconds_total"
		held, err := host.Memory(m.PID())
		if err != nil {
			return 0, err
		}
		seconds := after[i].values[applying]
		if m.PID() == pids[i] {
			seconds -= before[i].values[applying]
		}
		busy, memory = append(busy, round(seconds)), max(memory, held)
	}
	b.report["applier_seconds"], b.report["member_mib"] = busy, memory>>20
	return played.p99, nil
}

// restartAll is a power cut as far as caches go.
func (b *bigCatalog) restartAll(ctx context.Context) error {
	each(b.members, (*local.Process).Kill)
	return b.start(ctx, b.members...)
}

// replaceOne gives a follower an empty disk.
func (b *bigCatalog) replaceOne(ctx context.Context) error {
	leader, err := b.leader(ctx)
	if err != nil {
		return err
	}
	follower := b.members[(slices.Index(b.members, leader)+1)%len(b.members)]
	follower.Kill()
	if err := os.RemoveAll(follower.Dir); err != nil {
		return err
	}
	began := time.Now()
	if err := b.start(ctx, follower); err != nil {
		return err
	}
	took := time.Since(began)
	size, err := host.DiskSpace(b.tables(follower)...)
	if err == nil && size < b.size/2 {
		err = errors.New("the empty member has rebuilt its table from the log, and so lacks the seeded rows")
	}
	b.note("copy_mib_per_second", float64(b.size>>20)/took.Seconds())
	b.note("copy_share_of_cp", float64(b.size)/took.Seconds()/b.cpSpeed)
	return err
}

// evict leaves the members next to nothing in the page cache, where their shared files would serve all three.
func (b *bigCatalog) evict() error {
	if err := host.EvictClean(b.tables(b.members...)...); !errors.Is(err, fs.ErrNotExist) { // A copy replaces a folder.
		return err
	}
	return nil
}

// agree fails unless all members run, and have had the same outcomes.
func (b *bigCatalog) agree(ctx context.Context) error {
	scrapes, err := scrapeAll(ctx, b.members)
	if slices.ContainsFunc(scrapes, func(s scrape) bool { return s.values["hushdex_catalog_outcome_mismatch"] != 0 }) {
		err = errors.New("the members have had different outcomes")
	}
	return errors.Join(err, b.index.intact())
}

// cpSpeed returns the bytes a second at which the disk copies some of a table's files, as cp and sync would.
func cpSpeed(table string) (speed float64, err error) {
	files, _ := filepath.Glob(filepath.Join(table, "*.sst")) // which fails only for a bad pattern
	to, err := os.CreateTemp(filepath.Dir(table), "cp-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, to.Close(), os.Remove(to.Name())) }()
	if err := host.Evict(table); err != nil {
		return 0, err
	}
	began, copied, buffer := time.Now(), int64(0), make([]byte, 1<<20)
	for ; len(files) > 0 && copied < cpSample; files = files[1:] {
		from, err := os.Open(files[0])
		if err != nil {
			return 0, err
		}
		n, err := io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, buffer) // Some file systems would otherwise share the blocks.
		if err := errors.Join(err, from.Close()); err != nil {
			return 0, err
		}
		copied += n
	}
	err = to.Sync()
	return float64(copied) / time.Since(began).Seconds(), err
}
