package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/ingest/explain"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Delay returns what a worker has measured of the chain of a provider or a publisher, or nil if none tells.
func Delay(ctx context.Context, catalog *control.Client, workers *delay.Exchange, id peer.ID) (*delay.Report, error) {
	status, err := wire.Promise(catalog.Status)(ctx)
	if err != nil || status.Rules < version.Seventh {
		return nil, err
	}
	provider, err := wire.Client{Catalog: wire.Blocking(catalog)}.Provider(ctx, id)
	if err != nil {
		return nil, err
	}
	var addrs []loop.Addr
	for _, w := range status.Workers {
		addrs = append(addrs, w.Mesh)
	}
	return workers.Ask(ctx, cmp.Or(provider.Publisher, id), addrs...), nil
}

// ShowDelay writes a report, which may be nil.
func ShowDelay(out io.Writer, report *delay.Report) error {
	if report == nil {
		return nil
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if report.Cause == "" {
		fmt.Fprintln(w, "\nCause of delay\tnone")
	} else {
		fmt.Fprintf(w, "\nCause of delay\t%s. %s\n", report.Cause, explain.Delay(report))
	}
	if text := explain.Estimate(report); text != "" {
		fmt.Fprintf(w, "Estimate\t%s\n", text)
	}
	if text := explain.Replies(report); text != "" {
		fmt.Fprintf(w, "Publisher's replies\t%s\n", text)
	}
	return w.Flush()
}
