package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

func init() {
	parent := newParent("content", "Take content down by its CID, whoever provides it")
	cluster := process.AddAdminFlags(parent.PersistentFlags())
	parent.AddCommand(
		takedownCommand(cluster, true, "deny [CID...]", "Make lookups of some content an explicit error, now and for later advertisements"),
		takedownCommand(cluster, false, "allow [CID...]", "Undo deny"),
		denialsCommand(cluster),
	)
	root.AddCommand(parent)
}

func takedownCommand(cluster *process.AdminFlags, deny bool, use, short string) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + `.

A CID stands for one block, in every version and codec, and not for the blocks
that it links to. With no CID and no --file, or with "-", a list is read from
standard input. A list may be a denylist (IPIP-383). Its rules for paths, names
and double hashes cannot be applied by an index. The command applies the rest, and
then fails, unless you add --accept-partial. So it is with allow for content that
was never denied.

The command succeeds once lookups show the change. It is safe to repeat.`}
	files := cmd.Flags().StringArrayP("file", "f", nil, "read a list of CIDs, or a denylist, from `FILE`")
	partial := cmd.Flags().Bool("accept-partial", false, "succeed although a denylist has rules that an index cannot apply, or content to allow was never denied")
	wait := addWaitFlag(cmd)
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		items, unapplied, err := readRules(cmd, args, *files)
		if err != nil {
			return err
		}
		content := admin.ContentOf(items)
		return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
			c := ledgerFor(cmd, catalog)
			before, err := c.CountDenials(ctx)
			if err != nil {
				return err
			}
			var never []wire.Content
			if !deny && !*partial {
				if never, err = c.NeverDenied(ctx, content); err != nil {
					return err
				} else if len(never) == len(content) {
					return fmt.Errorf("nothing was changed, since %w", neverDenied(never))
				}
			}
			guardChange(cluster, catalog)
			err = admin.Operator{Catalog: catalog, Wait: *wait, Reason: c.Reason}.TakeDown(ctx, content, deny)
			if err := noteOutcome(ctx, cmd, cluster, catalog, err); err != nil {
				return err
			}
			after, err := c.CountDenials(ctx)
			if err != nil {
				return fmt.Errorf("lookups show the change, but the denials could not be counted: %w", err)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %d. In all, %d were denied before, and %d are now.\n",
				map[bool]string{true: "Denied", false: "Allowed"}[deny], len(content)-len(never), before, after)
			if len(never) > 0 {
				return neverDenied(never)
			}
			if unapplied > 0 && !*partial {
				return fmt.Errorf("%d of the rules were not applied; --accept-partial accepts that", unapplied)
			}
			return err
		})
	}
	return cmd
}

func neverDenied(content []wire.Content) error {
	return fmt.Errorf("the catalog knows of no denial of %d of the CIDs, such as %s; --accept-partial accepts that, and `hushdex content list` shows what is denied",
		len(content), asText(content[0].Name))
}

// readRules is readHashes for a command. A path is no command about its root, which may hold much else.
// It also counts the rules that an index cannot apply.
func readRules(cmd *cobra.Command, args, files []string) (_ []hashlist.Item, unapplied int, _ error) {
	excepted, inLists := hashlist.Exceptions{}, 0
	items, err := readItems(cmd, args, files, func(name string, in io.Reader) (hashlist.List, error) {
		d, err := hashlist.ReadDenylist(in)
		if err != nil {
			return d.List, err
		}
		if n := d.Unapplied(); n > 0 {
			unapplied += n
			cmd.PrintErrf("%s: an index cannot apply %d of the rules: %d for paths, %d for IPNS names, %d double hashes and %d others\n",
				name, n, d.Paths, d.Names, d.DoubleHashes, d.Others)
		}
		excepted.Follow(&d)
		inLists += len(d.Items)
		return d.List, nil
	})
	if err != nil {
		return nil, 0, err
	}
	for _, named := range items[:len(items)-inLists] { // the command line has the last word
		delete(excepted, string(named.Hash))
	}
	if len(excepted) > 0 {
		items = slices.DeleteFunc(items, func(item hashlist.Item) bool { return excepted[string(item.Hash)].Hash != nil })
		example := excepted[slices.Min(slices.Collect(maps.Keys(excepted)))]
		cmd.PrintErrf("Rules that start with ! except %d of the CIDs, such as %s. Those are left as they are.\n", len(excepted), asText(example.Text))
	}
	for i, item := range items {
		root, whole := hashlist.Root(item.Text)
		if !whole {
			return nil, 0, fmt.Errorf("%.200q is a path, and an index knows only blocks: give the CID that it leads to, or %s for the whole", item.Text, root)
		}
		if _, err := peer.Decode(root); err == nil && slices.Contains(args, item.Text) && !strings.HasPrefix(root, "Qm") {
			return nil, 0, fmt.Errorf("%s is a peer ID: use `hushdex provider %s`", root, cmd.Name())
		}
		items[i].Text = root
	}
	if len(items) == 0 {
		return nil, 0, errors.New("nothing was changed: there is no rule for a CID")
	}
	return items, unapplied, nil
}

func denialsCommand(cluster *process.AdminFlags) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the denied content, oldest first, with the time and the reason", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print one line of JSON for each CID")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
			denials, err := ledgerFor(cmd, catalog).Denials(ctx)
			if err != nil {
				return err
			}
			slices.SortStableFunc(denials, func(a, b wire.Denial) int { return a.Time.Compare(b.Time) })
			out := bufio.NewWriter(cmd.OutOrStdout()) // which keeps the first error for Flush
			if !*asJSON {
				fmt.Fprintln(out, "CID\tDENIED\tREASON")
			}
			for _, d := range denials {
				if !*asJSON {
					fmt.Fprintf(out, "%s\t%s\t%s\n", asText(d.Name), d.Time.Format(time.RFC3339), asText(d.Reason))
				} else if err := json.NewEncoder(out).Encode(listedDenial{d.Name, d.Time, d.Reason}); err != nil {
					return err
				}
			}
			return out.Flush()
		})
	}
	return cmd
}

type listedDenial struct {
	CID    string    `json:"cid"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason,omitempty"`
}
