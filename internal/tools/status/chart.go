package status

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// maxSamples is how many points a chart holds. It is also its width in page.html, whose height is 100.
const maxSamples = 150

// A chart is one figure over time, ready to draw.
type chart struct {
	Title, Latest, Peak, Path string
}

func charts(samples []sample) []chart {
	rate := func(v float64) string { return fmt.Sprintf("%.0f", v) }
	duration := func(v float64) string {
		return time.Duration(v * float64(time.Second)).Round(100 * time.Microsecond).String()
	}
	return []chart{
		draw("Lookups a second", samples, func(s sample) float64 { return s.lookups }, rate),
		draw("Lookup p99", samples, func(s sample) float64 { return s.latency }, duration),
		draw("Hashes ingested a second", samples, func(s sample) float64 { return s.hashes }, rate),
		draw("Time to acknowledge a step, p99", samples, func(s sample) float64 { return s.acknowledge }, duration),
	}
}

// draw puts the newest sample at the right edge, and leaves a gap for each NaN.
func draw(title string, samples []sample, value func(sample) float64, format func(float64) string) chart {
	c := chart{Title: title, Latest: "-", Peak: "-"}
	peak := math.SmallestNonzeroFloat64
	for _, s := range samples {
		if v := value(s); !math.IsNaN(v) {
			peak = max(peak, v)
		}
	}
	var path strings.Builder
	joined := false
	for i, s := range samples {
		v := value(s)
		if math.IsNaN(v) {
			c.Latest, joined = "-", false
			continue
		}
		point := fmt.Sprintf("%d %.1f", maxSamples-len(samples)+i+1, 100-100*(v/peak))
		if !joined {
			path.WriteString("M" + point) // with the line that follows, a dot
		}
		path.WriteString("L" + point)
		c.Latest, c.Peak, joined = format(v), format(peak), true
	}
	c.Path = path.String()
	return c
}
