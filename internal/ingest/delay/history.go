package delay

import (
	"math"
	"slices"
	"time"
)

// periods are the times that one point of each Series covers. With maxPoints, they span 2 minutes, an hour and a day.
var periods = [...]time.Duration{2 * time.Second, time.Minute, 24 * time.Minute}

const maxPoints = 60

// A Series is a chain's highest lag in each of some periods, oldest first. The last period is still open.
type Series struct {
	Seconds int
	Lags    []uint32
}

// A history takes under 1 kB.
type history [len(periods)]struct {
	// opened is when the last point's period began.
	opened time.Time
	lags   []uint32
}

func (h *history) note(now time.Time, ads uint64) {
	lag := uint32(min(ads, math.MaxUint32))
	for i, period := range periods {
		s := &h[i]
		if now.Sub(s.opened) >= maxPoints*period {
			s.opened, s.lags = now, append(s.lags[:0], lag)
		}
		for ; now.Sub(s.opened) >= period; s.opened = s.opened.Add(period) {
			s.lags = append(slices.Delete(s.lags, 0, len(s.lags)/maxPoints), lag)
		}
		last := &s.lags[len(s.lags)-1]
		*last = max(*last, lag)
	}
}

func (h *history) series() (all []Series) {
	for i, period := range periods {
		all = append(all, Series{int(period / time.Second), append([]uint32{}, h[i].lags...)})
	}
	return all
}

// estimate extends the lag's fall since its recent peak. The fall is net of new advertisements, so a chain that cannot keep up gets none.
func (h *history) estimate(now time.Time, lag uint64) time.Duration {
	// A chain of large advertisements may finish none in two minutes, so the hour is tried next.
	for i, period := range periods[:2] {
		lags, peak := h[i].lags, len(h[i].lags)-1
		// An earlier backlog, which was cleared, says nothing of this one.
		for j := peak; j >= 0 && lags[j] > 0; j-- {
			if lags[j] > lags[peak] {
				peak = j
			}
		}
		if peak >= 0 && peak < len(lags)-1 && uint64(lags[peak]) > lag {
			took := now.Sub(h[i].opened) + time.Duration(len(lags)-1-peak)*period - period/2
			return time.Duration(min(float64(took)*float64(lag)/float64(uint64(lags[peak])-lag), float64(longestEstimate)))
		}
	}
	return 0
}

// longestEstimate keeps an estimate within a Duration.
const longestEstimate = 1000 * 24 * time.Hour
