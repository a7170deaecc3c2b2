package bench

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
)

// These make a run void. None may depend on the answers' latency or on the verdict,
// or the lab would throw away the servers' bad runs. journal/void-steps.md has their reasons.
const (
	// maxStolen and maxStolenBriefly bound the host's share of the servers' cores, and of the generator's: over a run, and in any second.
	maxStolen, maxStolenBriefly = 0.10, 0.25
	// maxGeneratorBusy bounds the use of the generator's cores in any second. On full cores, answers wait to be read.
	maxGeneratorBusy = 0.95
	// maxLagging bounds the share of a window's lookups that are sent 10 ms late.
	maxLagging = 0.01
)

// conditions are the generator's and the host's counters for one run, each as a share.
type conditions struct {
	Stolen        float64 `json:"stolen"`
	StolenBriefly float64 `json:"stolen_in_worst_second"`
	GeneratorBusy float64 `json:"generator_busy_in_worst_second"`
	Lagging       float64 `json:"sent_late"`
}

func conditionsOf(samples []sample, lagging float64) conditions {
	c := conditions{Lagging: round(lagging)}
	whole := meanOf(samples)
	c.Stolen = round(max(whole.serversStolen, whole.generatorStolen))
	for first := range samples {
		end := first
		for span := time.Duration(0); end < len(samples) && span < time.Second; end++ {
			span += samples[end].span
		}
		second := meanOf(samples[first:end])
		c.StolenBriefly = max(c.StolenBriefly, round(second.serversStolen), round(second.generatorStolen))
		c.GeneratorBusy = max(c.GeneratorBusy, round(second.generatorBusy))
		if end == len(samples) {
			break
		}
	}
	return c
}

// meanOf averages the shares of the cores over time.
func meanOf(samples []sample) (mean sample) {
	for _, s := range samples {
		mean.span += s.span
	}
	for _, s := range samples {
		weight := float64(s.span) / float64(mean.span)
		mean.serversStolen += weight * s.serversStolen
		mean.generatorStolen += weight * s.generatorStolen
		mean.generatorBusy += weight * s.generatorBusy
	}
	return mean
}

// void says who spoiled a run and how, or nothing. The host comes first, since it also makes the generator late.
func (c conditions) void() (by load.Party, why string) {
	switch {
	case c.Stolen > maxStolen:
		return load.Host, fmt.Sprintf("the host took %.0f%% of the servers' or the generator's cores", 100*c.Stolen)
	case c.StolenBriefly > maxStolenBriefly:
		return load.Host, fmt.Sprintf("the host took %.0f%% of the servers' or the generator's cores for a second", 100*c.StolenBriefly)
	case c.GeneratorBusy > maxGeneratorBusy:
		return load.Generator, fmt.Sprintf("the generator's cores were %.0f%% busy for a second", 100*c.GeneratorBusy)
	case c.Lagging > maxLagging:
		return load.Generator, fmt.Sprintf("the generator sent %.1f%% of a window's lookups late", 100*c.Lagging)
	}
	return "", ""
}
