package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/node/replica"
)

// leaveTimeout is how long a stopping front waits to be taken off the list. It outlasts
// a new leader's wait for the fronts to show up, and leaves time for resignGrace.
const leaveTimeout = 3 * time.Second

func init() {
	addNodeCommand(&cobra.Command{
		Use:   "front",
		Short: "Run a front, which faces readers so that nodes need not",
		Long: `Run a front. It serves all that a node's find URL does, and holds every sealed
record but no shard. It takes a node's flags and credential. Start, stop and
replace fronts at will: ingestion never waits for one.`,
	}, true)
}

// awaitUnlisted returns once the catalog has taken a stopping front off its list, or has had its time to.
func awaitUnlisted(ctx context.Context, r *replica.Replica) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	for r.Listed() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}
