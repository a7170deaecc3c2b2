package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// preview shows what a command would make of the shard map. It fails if the command would be refused.
func preview(ctx context.Context, client *control.Client, command operator.Command, out io.Writer, asJSON bool) error {
	if err := needNewLeader(ctx, client); err != nil {
		return err
	}
	p, err := wire.Promise(func(done func(control.Preview, error)) { control.Inquire(client, operator.PreviewOf(command), done) })(ctx)
	if err != nil {
		return err
	}
	if asJSON {
		err = json.NewEncoder(out).Encode(p)
	} else {
		err = writePreview(out, p)
	}
	if err == nil && p.Refusal != "" {
		return errors.New("this would be refused: " + asText(p.Refusal))
	}
	return err
}

func writePreview(out io.Writer, p control.Preview) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Nothing was changed. The plan: %s. The nodes would copy about %s in all.\n\n", asText(p.Effect), control.FormatBytes(p.CopyBytes))
	fmt.Fprintln(table, "GROUP\tSHARE NOW\tSHARE AFTER\tTO COPY\tSTORED AFTER\tCAPACITY\tFULL\tNODES")
	share := func(slots int) float64 { return 100 * float64(slots) / index.Slots }
	for _, g := range p.Groups {
		capacity := "unknown\t-"
		if g.CapacityBytes > 0 {
			capacity = fmt.Sprintf("%s\t%.0f%%", control.FormatBytes(g.CapacityBytes), 100*float64(g.StoredBytes)/float64(g.CapacityBytes))
		}
		fmt.Fprintf(table, "%d\t%.3g%%\t%.3g%%\t%s\t%s\t%s\t%s\n", g.ID, share(g.SlotsNow), share(g.Slots),
			control.FormatBytes(g.CopyBytes), control.FormatBytes(g.StoredBytes), capacity, asText(strings.Join(g.Nodes, " ")))
	}
	return table.Flush()
}
