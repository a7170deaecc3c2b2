package fault

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStarvedClusterGetsMoreTime(t *testing.T) {
	for _, c := range []struct {
		cores        int
		others, want float64
	}{
		{2, 0, 1}, {2, 0.4, 1}, {1, 0.2, 1}, // a machine of its own, however busy
		{32, 28, 1}, {8, 3, 1}, // a shared one with four cores to spare
		{8, 6, 0.5}, {2, 1.5, 0.25}, {1, 0.5, 0.5},
		{8, 8, 1.0 / maxStretch},
	} {
		if got := pace(c.cores, float64(c.cores), c.others); got != c.want {
			t.Errorf("with %g of %d cores taken, the clock runs at %g, want %g", c.others, c.cores, got, c.want)
		}
		if got := pace(c.cores, float64(c.cores-1), min(c.others, float64(c.cores-1))); got != 1 {
			t.Errorf("with one of %d cores idle, the clock runs at %g", c.cores, got)
		}
	}
}

func TestATimeoutLeavesOutLostTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, late := &clock{began: time.Now()}, errors.New("late")
		ctx, cancel := c.withTimeout(t.Context(), time.Minute, late)
		defer cancel()
		time.Sleep(30 * time.Second)
		c.lost.Add(int64(10 * time.Second))
		<-ctx.Done()
		if took := time.Since(c.began); took != 70*time.Second || !errors.Is(context.Cause(ctx), late) {
			t.Errorf("ended after %v with %v", took, context.Cause(ctx))
		}
	})
}
