package bench

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/knob"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// probe runs an experiment's steps: "ab RATE SECONDS ROUNDS VARIANT...", "swap BINARY" and "sh COMMAND", which runs beside the next.
func (r *rig) probe(ctx context.Context, script string) error {
	f, err := os.OpenFile(script, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if err := r.warm(ctx, r.Rate/2); err != nil {
		return err
	}
	fmt.Println("done")
	for in := bufio.NewScanner(f); in.Scan(); fmt.Println("done") {
		w := strings.Fields(in.Text())
		number := func(i int) float64 { x, _ := strconv.ParseFloat(w[i], 64); return x }
		switch w[0] {
		case "quit":
			return nil
		case "sh":
			c := exec.Command("bash", "-c", in.Text()[3:])
			c.Stdout, c.Stderr = os.Stdout, os.Stdout
			go c.Run()
		case "swap":
			all := append(r.index.cluster.Role(auth.Node), r.index.cluster.Role(local.Front)...)
			each(all, (*local.Process).Stop)
			for i, p := range all {
				p.SetBinary(w[1+i%(len(w)-1)])
			}
			if err := revive(ctx, all); err != nil {
				return err
			}
			for _, share := range []float64{0.1, 0.3, 0.5, 0.5} {
				if _, err := r.run(ctx, load.Plan{Rate: r.Rate * share, Duration: 2 * time.Second}, synth.MixOptions{}, nil); err != nil {
					return err
				}
			}
		case "ab":
			variants, trials := w[4:], map[string][]*trial{}
			counts := map[string]*[12]float64{}
			for range int(number(3)) {
				for _, i := range rand.Perm(len(variants)) {
					for k := range knob.K {
						knob.K[k].Store(0)
					}
					for set := range strings.SplitSeq(strings.ReplaceAll(variants[i], "W", "w1,l9000"), ",") {
						if n, err := strconv.Atoi(set[1:]); err == nil {
							knob.K[set[0]-'a'].Store(int64(n))
						}
					}
					t, err := r.run(ctx, load.Plan{Rate: number(1), Duration: time.Duration(number(2) * 1e9)}, synth.MixOptions{}, nil)
					if err != nil {
						return err
					}
					if trials[variants[i]] = append(trials[variants[i]], t); counts[variants[i]] == nil {
						counts[variants[i]] = new([12]float64)
					}
					for k := range counts[variants[i]] {
						counts[variants[i]][k] += float64(knob.K[32+k].Load()) / float64(t.Total.Offered) / number(3)
					}
				}
			}
			for _, v := range variants {
				median := func(of func(*trial) float64) float64 {
					var xs []float64
					for _, t := range trials[v] {
						xs = append(xs, of(t))
					}
					slices.Sort(xs)
					return (xs[len(xs)/2] + xs[(len(xs)-1)/2]) / 2
				}
				role := func(roles ...auth.Role) float64 {
					return median(func(t *trial) (sum float64) {
						for _, role := range roles {
							sum += t.used.cpuByRole(float64(t.Total.Offered) / 1e6)[role]
						}
						return sum
					})
				}
				fmt.Printf("%s %s n%.1f f%.1f i%.1f g%.0f rd%.2f p50 %.0f p99", w[1][:2], v, role(auth.Node), role(local.Front), role(auth.Catalog, auth.Ingest),
					median(func(t *trial) float64 { return t.perLookup(float64(t.used.generator.CPU.Microseconds())) }), median((*trial).readsPerLookup),
					median(func(t *trial) float64 { return load.Milliseconds(t.Total.Percentile(50)) }))
				for _, t := range trials[v] {
					fmt.Printf(" %.0f%s", min(load.Milliseconds(t.Total.Percentile(99)), 999), string(t.voidBy() + " ")[:min(len(t.voidBy()), 1)])
				}
				c := counts[v]
				fmt.Printf(" q%.2f a%.2f h%.2f m%.2f R%.1f N%.0f D%.1f S%.1f I%.1f/%.2f M%.1f\n", c[0], c[1], c[2], c[3], c[4], c[5]/c[6], c[7]/1000/median((*trial).readsPerLookup), c[8]/1000, c[9]/1000, c[10], c[11])
			}
		}
	}
	return nil
}
