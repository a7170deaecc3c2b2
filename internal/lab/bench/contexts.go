package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// contexts finds the held rate before and after the uploads, with caches of the same share of the data each time.
func contexts(ctx context.Context, r *rig) (float64, error) {
	n, err := r.uploadCount()
	if err != nil {
		return 0, err
	}
	r.ToNodes, r.pprof = true, true
	if *r.Fronts == 0 {
		return 0, errors.New("this benchmark measures a front, so it needs one")
	}
	if err := r.startOwn(ctx, synth.Config{Uploads: n, Uploaders: synth.StandardUploaders}); err != nil {
		return 0, err
	}
	without, err := r.heldFor(ctx, r.length())
	if err != nil {
		return 0, err
	}
	r.disconnect()
	var before, after footprint
	settle := func() error {
		if r.Quick { // which has no time for it, so its figures for the disks are rough
			return nil
		}
		return r.settle(ctx, r.calm())
	}
	if err := r.onAllCores(func() (err error) {
		if err := errors.Join(r.endStream(ctx), r.endCold(), settle()); err != nil {
			return err
		}
		if before, err = r.footprint(ctx); err != nil {
			return err
		}
		chains := r.world.Uploaders
		if err := cmp.Or(r.loadUploads(ctx, chains, chains[0].Len()), settle()); err != nil {
			return err
		}
		after, err = r.footprint(ctx)
		return err
	}); err != nil {
		return 0, err
	}
	r.report["before"], r.report["after"], r.report["bytes_per_context"] = before, after, after.per(before)
	if err := r.sampleOf(ctx, anyUploads); err != nil {
		return 0, err
	}
	r.Rate = 0 // it stood in for the rate without uploads only
	t, err := r.highest(ctx, "search", synth.MixOptions{}, without, r.length())
	if err != nil {
		return 0, err
	}
	r.note("rate", t.Rate)
	return t.Rate / without, errors.Join(r.describe(t), r.countCandidates(ctx))
}

// gatewayRole is that of a reader with a copy of the records.
const gatewayRole auth.Role = "gateway"

// A footprint is what an index takes with so many contexts.
type footprint struct {
	Contexts int `json:"contexts"`
	// Bytes has the mean of each role's processes: on "disk", in the live "heap" and "resident", which has the caches too.
	// A gateway has only its copy of the "records".
	Bytes map[auth.Role]map[string]float64 `json:"bytes"`
	// These are the seconds that a new one takes to get ready, and to finish its copy.
	FrontStart   float64 `json:"front_start_seconds"`
	GatewayStart float64 `json:"gateway_start_seconds"`
}

// per returns the bytes that each context has added since an earlier footprint.
func (f footprint) per(earlier footprint) map[auth.Role]map[string]float64 {
	added := map[auth.Role]map[string]float64{}
	for role, kinds := range f.Bytes {
		added[role] = map[string]float64{}
		for kind, bytes := range kinds {
			added[role][kind] = math.Round(100*(bytes-earlier.Bytes[role][kind])/float64(f.Contexts-earlier.Contexts)) / 100
		}
	}
	return added
}

// footprint replaces a front by a new one, starts a gateway, and measures every process.
func (r *rig) footprint(ctx context.Context) (f footprint, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	front := r.index.cluster.Role(local.Front)[:1]
	front[0].Kill()
	if err := os.RemoveAll(front[0].Dir); err != nil {
		return f, err
	}
	began := time.Now()
	if err := revive(ctx, front); err != nil {
		return f, err
	}
	f.FrontStart, began = round(time.Since(began).Seconds()), time.Now()
	records, err := copyRecords(ctx, r.index.cluster.URLs(auth.Node))
	if err != nil {
		return f, err
	}
	f.GatewayStart, f.Contexts = round(time.Since(began).Seconds()), r.chains.Progress().Contexts()
	f.Bytes = map[auth.Role]map[string]float64{gatewayRole: {"records": float64(records)}}
	for _, p := range r.index.cluster.Processes {
		heap, heapErr := r.index.liveHeap(ctx, p)
		disk, diskErr := host.DiskSpace(p.Dir)
		resident, residentErr := host.Memory(p.PID())
		if err := errors.Join(heapErr, diskErr, residentErr); err != nil {
			return f, fmt.Errorf("measure %s: %w", p.Name, err)
		}
		if f.Bytes[p.Role] == nil {
			f.Bytes[p.Role] = map[string]float64{}
		}
		for kind, bytes := range map[string]float64{"heap": heap, "disk": float64(disk), "resident": float64(resident)} {
			f.Bytes[p.Role][kind] += math.Round(bytes / float64(len(r.index.cluster.Role(p.Role))))
		}
	}
	return f, nil
}

// copyRecords returns the bytes that a new gateway with unlimited room holds once its copy is complete.
func copyRecords(ctx context.Context, find []string) (int, error) {
	c, err := client.New(find, client.Options{RecordsBytes: math.MaxInt >> 16})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	for {
		if bytes, whole := c.RecordsHeld(); whole {
			return bytes, nil
		}
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return 0, fmt.Errorf("wait for a gateway's copy of the records: %w", err)
		}
	}
}

// liveHeap has a process collect its garbage, twice so that its pools empty too, and returns what is left.
func (s *subject) liveHeap(ctx context.Context, p *local.Process) (float64, error) {
	for range 2 {
		if err := fetch(ctx, io.Discard, "http://"+s.profiles[p.Name]+"/debug/pprof/heap?gc=1"); err != nil {
			return 0, err
		}
	}
	scrapes, err := scrapeAll(ctx, []*local.Process{p})
	if err != nil {
		return 0, err
	}
	return scrapes[0].values["go_memstats_heap_alloc_bytes"], nil
}
