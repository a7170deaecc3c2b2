package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/status"
)

const (
	floorUsage = "serve this many lookups a second before all others', over the whole cluster; 0 is no floor"
	capUsage   = "refuse lookups past this many a second, over the whole cluster; 0 is no cap"
)

func init() {
	reader := newParent("reader", "Give readers keys with floors and caps, revoke them, and see their use")
	flags := process.AddAdminFlags(reader.PersistentFlags())
	changing := func(cmd *cobra.Command, verb operator.Verb) *cobra.Command {
		addReasonFlag(cmd)
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return changeReaders(cmd, flags, verb, args) }
		return cmd
	}
	add := changing(&cobra.Command{
		Use:   "add NAME",
		Short: "Give a reader a key, and print its token",
		Long: `Give a reader a key, and print its token as the last line.

The cluster keeps only a hash of the token, so it cannot be shown again. The reader
sets ` + bearer.TokenVariable + ` to it, or sends it as "Authorization: Bearer TOKEN".`,
		Example: "  hushdex reader add harborline-gateway --floor 5000 --cap 20000 --dir demo",
		Args:    cobra.ExactArgs(1),
	}, operator.AddReader)
	set := changing(&cobra.Command{Use: "set NAME", Short: "Change a reader's floor or cap", Args: cobra.ExactArgs(1)}, operator.SetReader)
	for _, cmd := range []*cobra.Command{add, set} {
		cmd.Flags().Int("floor", 0, floorUsage)
		cmd.Flags().Int("cap", 0, capUsage)
	}
	set.MarkFlagsOneRequired("floor", "cap")
	revoke := changing(&cobra.Command{Use: "revoke NAME", Short: "End a reader's key, and wait until no server takes it", Args: cobra.ExactArgs(1)}, operator.RevokeReader)

	keyless := newParent("keyless", "Serve, cap or turn away the readers that have no key")
	allow := changing(&cobra.Command{Use: "allow", Short: "Serve readers without a key, as a new cluster does", Args: cobra.NoArgs}, operator.AllowKeyless)
	allow.Flags().Int("cap", 0, "refuse their lookups past this many a second together; 0 is no cap")
	keyless.AddCommand(allow,
		changing(&cobra.Command{Use: "refuse", Short: "Turn readers without a key away, and wait until no server answers them", Args: cobra.NoArgs}, operator.RefuseKeyless))

	var asJSON bool
	list := &cobra.Command{
		Use:   "list",
		Short: "Show each key's floor, cap, use and refusals",
		Long: `Show each key's floor, cap, use and refusals.

The counts are those of the nodes and fronts that are up, each since it started.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
				if err := needNewLeader(ctx, catalog); err != nil {
					return err
				}
				cluster, err := wire.Promise(catalog.RollCall)(ctx)
				if err != nil {
					return err
				} else if asJSON {
					return json.NewEncoder(cmd.OutOrStdout()).Encode(cluster.Readers)
				}
				warnOfFloors(cmd, cluster)
				return writeReaders(cmd.OutOrStdout(), cluster.Readers)
			})
		},
	}
	list.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	reader.AddCommand(add, set, revoke, keyless, list)
	root.AddCommand(reader)
}

// rateFlag returns nil for a flag that was not given.
func rateFlag(cmd *cobra.Command, name string) (*uint32, error) {
	if !cmd.Flags().Changed(name) {
		return nil, nil
	}
	rate, err := cmd.Flags().GetInt(name)
	if err == nil && (rate < 0 || rate > index.MaxRate) {
		err = fmt.Errorf("--%s must be from 0 to %d lookups a second", name, index.MaxRate)
	}
	return new(uint32(rate)), err
}

// changeReaders gives a command about readers' keys, and prints its effect once every server applies it.
func changeReaders(cmd *cobra.Command, flags *process.AdminFlags, verb operator.Verb, args []string) (err error) {
	c, token := operator.Command{Verb: verb}, ""
	if c.Floor, err = rateFlag(cmd, "floor"); err != nil {
		return err
	}
	if c.Cap, err = rateFlag(cmd, "cap"); err != nil {
		return err
	}
	if len(args) > 0 {
		c.Name = args[0]
		if err := (index.ReaderKey{Name: c.Name}).Check(); err != nil { // A token given in its place must not reach the history.
			return err
		}
	}
	if verb == operator.AddReader {
		token = access.NewToken()
		c.TokenHash = access.Hash(token)
	}
	return withCatalog(cmd.Context(), flags, func(ctx context.Context, catalog *control.Client) error {
		var effect bytes.Buffer
		if err := give(ctx, cmd, flags, catalog, c, &effect); err != nil {
			return err
		}
		cluster, err := awaitKeys(ctx, catalog)
		if err == nil {
			// The file now shows that the change was visible, so that a restore notices its loss. Any trouble with it has been reported.
			_, _ = admin.SaveOrders(ctx, catalog, flags.OrdersFile())
			ask := func(ctx context.Context) (control.Status, error) { return wire.Promise(catalog.Status)(ctx) }
			cluster, err = awaitFronts(ctx, ask, cluster.Published)
		}
		if err == nil {
			warnOfFloors(cmd, cluster)
			_, err = effect.WriteTo(cmd.OutOrStdout())
		}
		if token != "" { // even after an interruption, since the key is in the log
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	})
}

func warnOfFloors(cmd *cobra.Command, cluster control.Status) {
	for _, warning := range status.UnprovenFloors(cluster.Readers) {
		cmd.PrintErrln(warning)
	}
}

func writeReaders(out io.Writer, readers control.ReadersStatus) error {
	limit := func(rate uint32) string {
		if rate == 0 {
			return "-"
		}
		return fmt.Sprint(rate)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "READER\tFLOOR\tCAP\tPER SECOND\tLOOKUPS\tOVER CAP\tOTHER REFUSALS")
	for _, r := range append(readers.Keys, readers.Keyless) {
		ceiling := limit(r.Cap)
		if r.Name == index.Keyless && readers.KeysOnly {
			ceiling = "turned away"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\n", r.Name, limit(r.Floor), ceiling, r.Rate, r.Lookups, r.OverCap, r.Refused)
	}
	return table.Flush()
}
