package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestRetiringKeysWaitsForALeaseAndForEveryFrontThatServes(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			start := time.Now()
			_, err := awaitFronts(ctx, func(context.Context) (control.Status, error) {
				slow := control.FrontStatus{State: string(replication.FrontServing), Position: 6}
				if time.Since(start) >= lag {
					slow.Position = 7
				}
				return control.Status{Fronts: []control.FrontStatus{{State: string(replication.FrontCatchingUp)}, slow}}, nil
			}, 7)
			if took := time.Since(start); (err != nil) != (lag == time.Hour) || err == nil && took < max(lag, replication.Lease+access.Grace) {
				t.Errorf("with a front that lags by %v, it took %v: %v", lag, took, err)
			}
		})
	}
}
