package bench

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/knob"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// probe runs an experiment's steps: "ab RATE SECONDS ROUNDS VARIANT...", "gu" with the same words, "swap BINARY" and "quit".
func (r *rig) probe(ctx context.Context, script string) error {
	f, err := os.OpenFile(script, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if err := r.warm(ctx, r.Rate/2); err != nil {
		return err
	}
	var gateway load.Reader
	fmt.Println("done")
	for in := bufio.NewScanner(f); in.Scan(); fmt.Println("done") {
		w := strings.Fields(in.Text())
		number := func(i int) float64 { x, _ := strconv.ParseFloat(w[i], 64); return x }
		switch w[0] {
		case "quit":
			return nil
		case "swap":
			all := append(r.index.cluster.Role(auth.Node), r.index.cluster.Role(local.Front)...)
			each(all, (*local.Process).Stop)
			for _, p := range all {
				p.SetBinary(w[1])
			}
			if err := revive(ctx, all); err != nil {
				return err
			}
			for _, share := range []float64{0.1, 0.3, 0.5, 0.5, 0.5, 0.5, 0.5} {
				if _, err := r.run(ctx, load.Plan{Rate: r.Rate * share, Duration: 2 * time.Second}, synth.MixOptions{}, nil); err != nil {
					return err
				}
			}
		case "ab", "gu":
			variants, lines, counts := w[4:], map[string]string{}, map[string]*[512]float64{}
			if w[0] == "gu" && gateway == nil {
				o := r.readerOptions(0)
				o.Gateways = 1
				if o.Token, err = r.addReader(ctx, int(number(1)/5)); err != nil {
					return err
				}
				if gateway, err = load.NewReader(o); err != nil {
					return err
				}
				_ = gateway.Ready(ctx)
				r.lookUp(ctx, gateway, load.Plan{Rate: number(1) / 5, Duration: warmUp}, synth.MixOptions{})
			}
			for range int(number(3)) {
				for _, i := range rand.Perm(len(variants)) {
					v, length := variants[i], time.Duration(number(2)*1e9)
					for k := range knob.K {
						knob.K[k].Store(0)
					}
					for set := range strings.SplitSeq(v, ",") {
						if n, err := strconv.Atoi(set[1:]); err == nil {
							knob.K[set[0]-'a'].Store(int64(n))
						}
					}
					if _, err := r.run(ctx, load.Plan{Rate: r.Rate / 4, Duration: time.Second}, synth.MixOptions{}, nil); err != nil {
						return err
					}
					timer := time.AfterFunc(2*time.Second, func() {
						for k := 32; k < len(knob.K); k++ {
							knob.K[k].Store(0)
						}
					})
					plan, own := load.Plan{Rate: number(1), Duration: length}, new(load.Result)
					var event func(context.Context) error
					if w[0] == "gu" {
						plan = load.Plan{Rate: 3 * number(1), Duration: length + time.Second, InFlight: 10000}
						event = func(context.Context) error {
							own = r.lookUp(ctx, gateway, load.Plan{Rate: number(1) / 5, Duration: length}, synth.MixOptions{})
							return nil
						}
					}
					t, err := r.run(ctx, plan, synth.MixOptions{}, event)
					if timer.Stop(); err != nil {
						return err
					}
					later, seconds := load.Together(t.Seconds[2:]), number(2)-2
					if w[0] == "gu" {
						lines[v] += "\n    "
						for i := range own.Seconds {
							lines[v] += fmt.Sprintf("%4.0f", min(999, load.Milliseconds(own.Seconds[i].Percentile(99))))
						}
						lines[v] += fmt.Sprintf(" [p50 %.0f p99 %.0f ref %d; flood %.0fk ok %.0fk", load.Milliseconds(own.Total.Percentile(50)), min(999, load.Milliseconds(own.Total.Percentile(99))), own.Total.Unanswered(),
							float64(later.Offered-later.Unsent)/seconds/1000, float64(later.Timely+later.Slow)/seconds/1000)
					} else {
						lines[v] += fmt.Sprintf(" [ok %.1fk(%.1f) late %.1fk prompt %.0f%% p99 %.0f", float64(later.Timely)/seconds/1000, float64(t.Total.Timely)/number(2)/1000, float64(later.Slow)/seconds/1000,
							100*float64(later.Prompt)/float64(later.Offered-later.Timely), min(999, load.Milliseconds(t.Total.Percentile(99))))
					}
					lines[v] += fmt.Sprintf(" n%.2f %.1s]", t.used.cpuByRole(t.used.elapsed.Seconds())[auth.Node], t.voidBy())
					if counts[v] == nil {
						counts[v] = new([512]float64)
					}
					for k := range knob.K {
						counts[v][k] += float64(knob.K[k].Load()) / seconds / number(3) / 1000
					}
				}
			}
			for _, v := range variants {
				fmt.Println("==", v, lines[v])
				for h, name := range knob.Names {
					sum := 0.
					for _, n := range counts[v][32+8*h:][:8] {
						sum += n
					}
					if sum > 0.001 {
						fmt.Printf("   %-15s %6.1fk:", name, sum)
						for _, n := range counts[v][32+8*h:][:8] {
							fmt.Printf(" %5.1f", 100*n/sum)
						}
						fmt.Println()
					}
				}
			}
		}
	}
	return nil
}
