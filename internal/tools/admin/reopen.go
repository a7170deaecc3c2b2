package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// CheckReindexed lists what a closed index lacks, and then fails unless forced. It returns the position by which the rest is back.
func CheckReindexed(ctx context.Context, catalog *control.Client, force, acceptRollback bool, out io.Writer) (index.Position, error) {
	status, err := ledger.Promise(catalog.Status)(ctx)
	if err != nil || !status.Closed {
		return 0, err
	}
	if status.Undone != "" && !acceptRollback { // The catalog would refuse too, but only after force has skipped what is missing.
		return 0, errors.New(status.Undone)
	}
	c := ledger.Client{Catalog: ledger.Blocking(catalog)}
	missing, through, err := c.Shortfalls(ctx)
	if err != nil || len(missing) == 0 {
		return through, err
	}
	for _, f := range missing {
		fmt.Fprintf(out, "Not back: %s: %q\n", f.Peer, f.Reason)
	}
	if !force {
		return 0, fmt.Errorf("the content of some providers is not back yet, as listed above, such as that of %s; wait, or open without it with --force", missing[0].Peer)
	}
	return c.Send(time.Now(), &ledger.Order{Verb: ledger.Skip})(ctx) // or what is back of such a provider would stay out too
}
