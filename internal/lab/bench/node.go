package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	// askedNode stands for the role of the node that gets the lookups, so that reports tell it from its peers.
	askedNode auth.Role = "asked_node"
	// memoryDisk is where Linux keeps files in memory.
	memoryDisk = "/dev/shm"
	// bystanderCores run the rest of the cluster beside a node that has cores of its own.
	bystanderCores = 2
)

// nodeCold sends every lookup to one node, with each number of cores and on each disk. It returns the first figure.
func nodeCold(ctx context.Context, r *rig) (float64, error) {
	r.quickly("disk")
	disks, err := r.chosen("disk", "memory")
	if err != nil {
		return 0, err
	}
	counts, err := r.nodeCoreCounts()
	if err != nil {
		return 0, err
	}
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	r.asked = r.index.cluster.Role(auth.Node)[:1]
	r.index.find = []string{r.asked[0].URL}
	cores := slices.Concat(r.servers, r.generator)
	var parts []nodePart
	for _, disk := range disks {
		if err := r.section(disk, func() error {
			series := func() error {
				more, err := r.nodeSeries(ctx, counts, cores)
				parts = append(parts, more...)
				return err
			}
			if disk == "memory" {
				return inMemory(r.asked[0], series)
			}
			if err := series(); err != nil {
				return err
			}
			limit, err := host.DiskLimit(r.index.dirs...)
			r.note("disk_limit_reads_per_second", limit)
			return err
		}); err != nil {
			return 0, err
		}
	}
	delete(r.report, "server_cores") // each part has its own
	delete(r.report, "generator_cores")
	r.limitedBy = parts[0].limitedBy
	return parts[0].perCore, nil
}

// A nodePart is what the node held with one number of cores.
type nodePart struct {
	rate, perCore float64
	limitedBy     load.Party
}

// nodeCoreCounts returns the numbers of cores to try, and reports those that leave the generator too few.
func (r *rig) nodeCoreCounts() (counts []int, err error) {
	wanted := r.NodeCores
	if len(wanted) == 0 {
		wanted = sized(r, []int{1, 4, 16}, []int{1, 4})
	}
	skipped := map[int]string{}
	for _, n := range wanted {
		if n < 1 {
			return nil, errors.New("--node-cores must be at least 1")
		}
		if needed := n + bystanderCores + max(3*n/4, 1); needed > len(r.servers)+len(r.generator) {
			skipped[n] = fmt.Sprintf("needs %d cores", needed)
		} else {
			counts = append(counts, n)
		}
	}
	if len(counts) == 0 {
		return nil, fmt.Errorf("a node with %d cores %s in all", wanted[0], skipped[wanted[0]])
	}
	if len(skipped) > 0 {
		r.report["skipped"] = skipped
	}
	return counts, nil
}

// nodeSeries gives the node each count of the cores in turn.
func (r *rig) nodeSeries(ctx context.Context, counts []int, cores host.Cores) (parts []nodePart, err error) {
	var lastRate float64
	for _, n := range counts {
		if err := r.section(fmt.Sprint("cores_", n), func() error {
			if err := r.restartAsked(ctx, cores[:n], cores[n:n+bystanderCores], cores[n+bystanderCores:]); err != nil {
				return err
			}
			r.limitedBy = ""
			t, err := r.best(ctx, synth.MixOptions{}, cmp.Or(lastRate, 2*r.firstRate()))
			if err != nil {
				return err
			}
			parts, lastRate = append(parts, nodePart{t.Rate, r.perCore(t), r.limitedBy}), t.Rate
			r.report["generator_cores"] = len(r.generator)
			r.noteResult("per_core", r.perCore(t))
			if r.limitedBy == "" && parts[0].limitedBy == "" {
				r.note("times_the_first", t.Rate/parts[0].rate)
			}
			scrapes, err := scrapeAll(ctx, r.asked)
			if err != nil {
				return err
			}
			// The node hedges with its peers, whose cores do not count.
			r.note("forwarded_share", scrapes[0].values["hushdex_lookups_forwarded_total"]/scrapes[0].values["hushdex_lookups_total"])
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// restartAsked starts the node again, since it sizes its queues by the cores that it starts with, and fills its cache.
func (r *rig) restartAsked(ctx context.Context, own, bystanders, generator host.Cores) error {
	node := r.asked[0]
	r.disconnect()
	node.Stop()
	r.servers, node.Env = own, append(node.Env, "GOMAXPROCS="+strconv.Itoa(len(own)))
	if err := errors.Join(place(r.asked, own), place(r.index.except(r.asked), bystanders), r.moveGenerator(generator)); err != nil {
		return err
	}
	if err := revive(ctx, r.asked); err != nil || r.squeeze == nil {
		return err // the first run makes the nodes cold
	}
	return r.fillCaches(ctx)
}

// inMemory stops a node, and has it use a copy of its folder on the memory disk while work runs. It then stops it again, and moves the copy back.
func inMemory(node *local.Process, work func() error) error {
	parent, err := os.MkdirTemp(memoryDisk, "hushdex-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(parent)
	node.Stop()
	moved := filepath.Join(parent, node.Name)
	if err := os.CopyFS(moved, os.DirFS(node.Dir)); err != nil {
		return err
	}
	node.SetFlags("--dir", moved)
	err = work()
	node.Stop()
	node.SetFlags("--dir", node.Dir)
	return errors.Join(err, os.RemoveAll(node.Dir), os.CopyFS(node.Dir, os.DirFS(moved)))
}
