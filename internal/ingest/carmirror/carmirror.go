// Package carmirror reads blocks from the CAR mirrors that storetheindex writes.
//
// A mirror has one file for each advertisement with entries. The file is named by the advertisement's CID, and holds that
// block and then its chunks, in order. Nothing in it is trusted: the caller checks each block, and its unsigned heads are never read.
package carmirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// maxInUse bounds the files that are being read, and maxParked those that are kept open for their next chunk. Each takes about 100 kB.
	maxInUse, maxParked = 128, 256
	// parkedFor allows for a chain's wait for its turn.
	parkedFor = 20 * time.Second
	// longestSearch bounds the time for one block. That may lie gigabytes into its file, if another worker has read those before it.
	longestSearch = 5 * time.Minute
)

var (
	// ErrAbsent means that every mirror has replied, and that none has a sound copy of the block.
	ErrAbsent = errors.New("no CAR mirror has it")
	// ErrUnreadable means that a mirror may have the block. It has no details, since providers see it. Those are logged.
	ErrUnreadable = errors.New("the index's CAR mirror cannot be read")

	errDamaged = errors.New("a file is damaged")
)

// Mirrors are asked in order. They are safe for concurrent use.
type Mirrors struct {
	mirrors []*mirror
	// open ends at Close, and with it every download.
	open  context.Context
	stop  context.CancelFunc
	inUse *semaphore.Weighted

	log      *slog.Logger
	warnings rate.Sometimes
	blocks   *prometheus.CounterVec

	mu sync.Mutex
	// parked is oldest first.
	parked []*parked
}

// A parked file waits for the request for a later block.
type parked struct {
	*file
	mirror *mirror
	ad     cid.Cid
	expiry *time.Timer
}

// Open takes folders, and file, s3, http or https URLs. It contacts none of them, and returns nil if there are none. metrics may be nil.
func Open(ctx context.Context, locations []string, log *slog.Logger, metrics prometheus.Registerer) (*Mirrors, error) {
	if len(locations) == 0 {
		return nil, nil
	}
	all := &Mirrors{inUse: semaphore.NewWeighted(maxInUse), log: log, warnings: rate.Sometimes{Interval: 10 * time.Second}}
	for _, location := range locations {
		source, err := openSource(ctx, location)
		if err != nil {
			return nil, err
		}
		if u, err := url.Parse(location); err == nil {
			location = u.Redacted()
		}
		all.mirrors = append(all.mirrors, &mirror{name: location, source: source})
	}
	all.blocks = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_ingest_car_mirror_blocks_total", Help: "Blocks asked of a CAR mirror, by outcome: served, absent, damaged or failed.",
	}, []string{"outcome"})
	all.open, all.stop = context.WithCancel(context.WithoutCancel(ctx))
	return all, nil
}

// Close ends all downloads, also those of a Read that is under way.
func (all *Mirrors) Close() {
	if all == nil {
		return
	}
	all.stop()
	for p := all.unpark(func(*parked) bool { return true }); p != nil; p = all.unpark(func(*parked) bool { return true }) {
		p.close()
	}
}

// Read gives use the bytes that a mirror lists under link in an advertisement's file. If use returns an error, the next mirror is tried.
// After ctx has ended, Read may still wait for a mirror, which keeps the file for the next call.
func (all *Mirrors) Read(ctx context.Context, ad, link cid.Cid, use func(block io.Reader, size int64) error) error {
	if err := all.inUse.Acquire(ctx, 1); err != nil {
		return err
	}
	defer all.inUse.Release(1)
	result := ErrAbsent
	for _, m := range all.mirrors {
		err, outcome := all.readFrom(ctx, m, ad, link, use), "failed"
		switch {
		case err == nil:
			all.blocks.WithLabelValues("served").Inc()
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, fs.ErrNotExist):
			all.blocks.WithLabelValues("absent").Inc()
			continue
		case errors.Is(err, errDamaged):
			outcome = "damaged"
		default:
			result = ErrUnreadable
		}
		all.blocks.WithLabelValues(outcome).Inc()
		all.warnings.Do(func() {
			all.log.Warn("a CAR mirror did not give a block", "mirror", m.name, "advertisement", ad, "error", err)
		})
	}
	return result
}

func (all *Mirrors) readFrom(ctx context.Context, m *mirror, ad, link cid.Cid, use func(io.Reader, int64) error) error {
	ctx, cancel := context.WithTimeout(ctx, longestSearch)
	defer cancel()
	if link != ad {
		// A parked file may be past the block, or have lost its connection.
		if p := all.unpark(func(p *parked) bool { return p.mirror == m && p.ad == ad }); p != nil {
			if err := all.readFile(ctx, p, link, use); err == nil || ctx.Err() != nil {
				return err
			}
		}
	}
	f, err := openFile(all.open, m, ad)
	if err != nil {
		return err
	}
	return all.readFile(ctx, &parked{file: f, mirror: m, ad: ad}, link, use)
}

// readFile ends by parking or closing p.
func (all *Mirrors) readFile(ctx context.Context, p *parked, link cid.Cid, use func(io.Reader, int64) error) error {
	err := p.seek(ctx, link)
	interrupted := err != nil && errors.Is(err, ctx.Err())
	if err == nil {
		err = use(&p.block, p.block.N)
	}
	// An advertisement is read long before its entries, so its file is not kept.
	if link != p.ad && (interrupted || err == nil && !p.atEnd()) {
		all.park(p)
		return err
	}
	switch p.close(); {
	case err == nil || ctx.Err() != nil:
		return err
	case p.failure != nil:
		return p.failure
	case errors.Is(err, io.EOF):
		return fs.ErrNotExist
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

func (all *Mirrors) park(p *parked) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.parked) == maxParked {
		all.parked[0].expiry.Stop()
		all.parked[0].close()
		all.parked = slices.Delete(all.parked, 0, 1)
	}
	kept := &parked{file: p.file, mirror: p.mirror, ad: p.ad}
	kept.expiry = time.AfterFunc(parkedFor, func() {
		if all.unpark(func(other *parked) bool { return other == kept }) != nil {
			kept.close()
		}
	})
	all.parked = append(all.parked, kept)
}

// unpark removes and returns the oldest parked file that matches, or nil.
func (all *Mirrors) unpark(matches func(*parked) bool) *parked {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.parked, matches)
	if i < 0 {
		return nil
	}
	p := all.parked[i]
	p.expiry.Stop()
	all.parked = slices.Delete(all.parked, i, i+1)
	return p
}
