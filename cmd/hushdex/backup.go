package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// whenAndWhere is what the workers' notes say of a change of keys or policy.
func whenAndWhere() string {
	host, _ := os.Hostname() // it only helps to find the file
	return fmt.Sprintf("at %s on %s", time.Now().Format(time.RFC3339), cmp.Or(host, "an unknown machine"))
}

// guardChange comes before each change of keys or policy. Even if the command does not live to see it,
// the workers then hear of it, and admin/orders is known to be out of date.
func guardChange(flags *process.AdminFlags, client *control.Client) {
	note := whenAndWhere()
	client.StampCommands(note)
	client.BeforeCommands(func() { _ = admin.MarkUnsaved(flags.OrdersFile(), note) }) // noteChange reports a folder that cannot be written.
}

// noteOutcome follows commands for the ledger that have ended with err, and returns that. One that the ledger has refused is noted too.
func noteOutcome(ctx context.Context, cmd *cobra.Command, flags *process.AdminFlags, client *control.Client, err error) error {
	if err == nil || errors.Is(err, admin.ErrRecorded) {
		noteChange(ctx, cmd, flags, client)
	} else if _, refused := errors.AsType[*wire.Refusal](err); refused {
		_, saveErr := admin.SaveOrders(ctx, client, flags.OrdersFile())
		return errors.Join(err, saveErr)
	}
	return err
}

// noteChange follows each change of keys or policy. If they cannot be saved, the change stands, and the command fails once it has done the rest.
func noteChange(ctx context.Context, cmd *cobra.Command, flags *process.AdminFlags, client *control.Client) {
	const outdated = "No backup has this change yet: run `hushdex catalog backup`."
	client.StampCommands("")
	note := operator.Command{Verb: operator.NoteChange, Note: whenAndWhere()}
	var untold strings.Builder
	err := administer(ctx, client, note, &untold)
	if why := strings.TrimSpace(untold.String()); why != "" {
		err = errors.New(why)
	}
	if err != nil {
		cmd.PrintErrf("The workers could not be told of this change, so a restore that undoes it may go unnoticed: %v\n", err)
	}
	saved, err := admin.SaveOrders(ctx, client, flags.OrdersFile())
	if awaitArchived(ctx, cmd, client) { // which then has the change, so no backup is out of date
		if err != nil {
			cmd.PrintErrf("%s could not be brought up to date: %v\n", flags.OrdersFile(), err)
		}
		return
	}
	if saved == "" {
		cmd.PostRunE = func(*cobra.Command, []string) error { return errors.New("the change is in force, but it is not saved") }
		cmd.PrintErrf("%s Until then a restore would undo this change, since %s could not be written: %v\n", outdated, flags.OrdersFile(), err)
		return
	}
	if err != nil {
		cmd.PrintErrln(err)
	}
	cmd.PrintErrf("%s Until then a restore keeps this change with --keep %s\n", outdated, saved)
}

// refreshOrders saves admin/orders after something that stands even if that fails.
func refreshOrders(ctx context.Context, cmd *cobra.Command, flags *process.AdminFlags, client *control.Client, done string) {
	if _, err := admin.SaveOrders(ctx, client, flags.OrdersFile()); err != nil {
		cmd.PrintErrf("%s, but %s could not be brought up to date: %v\n", done, flags.OrdersFile(), err)
	}
}

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the running catalog to a file",
		Long: `Save one consistent state of the running catalog: the operator's policy, the
publishers and their chains, the shard map and the sealing secret. It has all that was
confirmed before the command began, but no acknowledged entries. Guard it as you do the
credentials. FILE is replaced only by a complete backup of the same cluster that is no older.
A symbolic link is followed. If FILE is -, the backup goes to standard output.`,
		Args: cobra.ExactArgs(1),
	}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if err := backUp(ctx, client, args[0]); err != nil {
				return err
			}
			refreshOrders(ctx, cmd, flags, client, "The backup is complete")
			return nil
		})
	}
	return cmd
}

// backUp saves a backup at a path, which may be "-" or another name of standard output.
func backUp(ctx context.Context, client *control.Client, path string) error {
	named, _ := os.Stat(path)
	out, _ := os.Stdout.Stat()
	if path != "-" && (!os.SameFile(named, out) || out.Mode().IsRegular()) {
		return admin.Backup(ctx, client, path)
	}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("a terminal would garble the backup: send it to a file or a pipe")
	}
	return admin.StreamBackup(ctx, client, os.Stdout)
}

// restoreFlags are those of `catalog restore`.
type restoreFlags struct {
	dir, archive, credentials       string
	until, into, expect             string
	keep                            []string
	reindex, rollback, nodesStopped bool
	sameIndex, mixed                bool
}

func (f restoreFlags) mode() admin.Mode {
	return admin.Mode{Reindex: f.reindex, SameIndex: f.sameIndex, Expect: f.expect, AcceptMixed: f.mixed}
}

// describeName ends a restore that has made a new cluster.
func (f restoreFlags) describeName(cmd *cobra.Command) {
	if f.sameIndex {
		cmd.PrintErrln("It keeps the index's name, so readers will accept it. Let none of them reach both it and the old cluster.")
	} else if f.reindex || f.until != "" {
		cmd.PrintErrln("It gets a name of its own, so running readers and relays will refuse it. If it is to take the old index's place, " +
			"restore again into an empty folder, with --same-index.")
	}
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --dir DIR (--archive URL --credentials DIR | FILE (--keep ORDERS | --accept-rollback))",
		Short: "Make a member's folder from the archive or a backup, when the whole catalog is lost",
		Long: `Make one member's folder from the archive or a backup. Stop every member first.
Nodes go on answering without their catalog for a while, so this command takes
10 s with the archive, and 40 s with a backup or --reindex. Run it on one member only,
and start the others with empty folders.

The archive has every change that became visible, so the nodes keep their data, and
the index opens by itself. The old catalog can then no longer use the archive.
For a drill, run "hushdex archive verify --archive URL" instead.

With --until, the command makes a separate index as this one was before a mistake,
and leaves the original cluster and its archive alone, so nothing need stop. It lists
the later operator commands, and keeps those that restrict, such as takedowns. Find the
point with "hushdex archive log".

With a backup, stop every node and front too. The nodes keep their data only if
nothing has changed since the backup: no advertisement, operator command or shard map.
Nodes that have moved on refuse the restored catalog. Commands that change keys or
policy save the present ones in admin/orders, among the credentials that they used.
Keeping such a change takes --keep and --reindex.

If the nodes' data is lost or refused, restore with --reindex, and empty every
node's and front's folder: the policy and the publishers are kept, and every
chain is ingested again. Lookups are refused until "hushdex catalog open".`,
		Args: cobra.MaximumNArgs(1),
	}
	var f restoreFlags
	set := cmd.Flags()
	set.StringVar(&f.dir, "dir", "", "the member's `folder`, which must be empty")
	set.StringVar(&f.archive, "archive", "", "restore from the archive at this `URL`: "+archiveURLs)
	set.StringVar(&f.credentials, "credentials", "", "with --archive: the `folder` that holds the subfolder catalog made by 'hushdex credentials'")
	set.BoolVar(&f.reindex, "reindex", false, "start with empty nodes, and ingest every chain again")
	set.BoolVar(&f.sameIndex, "same-index", false, "with --reindex or --until: keep the index's name, so that readers accept the new cluster in place of the old; never for a drill")
	set.StringVar(&f.expect, "expect", "", "with --same-index: the `NAME` that readers know the index by; needed if the backup and the file of --keep differ in it")
	set.StringArrayVar(&f.keep, "keep", nil, "take the keys and the policy from this `file`: admin/orders, or a newer backup; of several, the newest counts")
	set.BoolVar(&f.rollback, "accept-rollback", false, "restore what the backup or archive has, undoing any later change, also of keys or policy")
	set.BoolVar(&f.mixed, "accept-mixed", false, "with FILE and --reindex: take a backup whose parts are of different times, if there is no other; you must then rebuild every provider")
	set.BoolVar(&f.nodesStopped, "nodes-stopped", false, "wait neither those 10 or 40 s nor for a longer --outlast: you confirm that no node is running, not even one that is cut off")
	set.StringVar(&f.until, "until", "", "with --archive: make a separate index as it was at this `point`: a position, or a time such as 2027-01-08T14:30:00Z")
	set.StringVar(&f.into, "into", "", "with --until: the `URL` of an empty place for that index's archive")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.MarkFlagsMutuallyExclusive("until", "reindex")
	cmd.MarkFlagsMutuallyExclusive("until", "keep")
	cmd.MarkFlagsMutuallyExclusive("keep", "accept-rollback")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case f.sameIndex && !f.reindex && !set.Changed("until"):
			return errors.New("--same-index goes with --reindex or --until: any other restore keeps the name anyway")
		case f.mixed && (!f.reindex || len(args) == 0):
			return errors.New("--accept-mixed goes with a backup's FILE and --reindex")
		case set.Changed("expect") && (!f.sameIndex || f.expect == ""):
			return errors.New("--expect takes a name, and goes with --same-index")
		case set.Changed("until") && len(args) == 0 && f.archive != "":
			return restoreUntil(cmd, f)
		case set.Changed("until") || set.Changed("into"):
			return errors.New("--until and --into go together, with --archive and no FILE")
		case len(args) == 0 && f.archive != "":
			return restoreFromArchive(cmd, f)
		case len(args) == 1 && f.archive == "" && f.credentials == "":
			return restoreFromBackup(cmd, args[0], f)
		}
		return errors.New("give either a backup's FILE, or --archive and --credentials")
	}
	return cmd
}

func restoreFromBackup(cmd *cobra.Command, path string, f restoreFlags) error {
	backup, err := os.Open(path)
	if err != nil {
		return err
	}
	defer backup.Close()
	var commands *admin.Orders
	source := path
	switch {
	case len(f.keep) > 0:
		if commands, err = admin.ReadNewestOrders(f.keep); err != nil {
			return err
		}
		source = commands.Path
	case !f.rollback:
		return errors.New("nothing was restored. The backup would undo every later change of keys and policy: a retired key would work again, " +
			"a newer pin would not, and denied providers would return. Keep the present ones with --keep CREDENTIALS/admin/orders, " +
			"once for each machine that runs operator commands, or add --accept-rollback")
	}
	if err := process.ClaimCatalogFolder(f.dir); err != nil {
		return err
	}
	ready := admin.OutlastOldNodes(cmd.Context(), cmd.ErrOrStderr())
	if f.nodesStopped {
		ready = nil
	}
	if err := admin.Restore(vfs.Default, f.dir, backup, f.mode(), commands, ready); err != nil {
		return err
	}
	if info, err := os.Stat(source); err == nil {
		cmd.PrintErrf("Keys and policy are those of %s, last written at %s. Any later change is undone.\n", source, info.ModTime().Format(time.RFC3339))
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Restored the catalog. Start this member, and the others with empty folders.")
	if f.reindex {
		fmt.Fprintln(cmd.OutOrStdout(), "This creates a new cluster, so any --archive must be an empty place. Then start empty nodes and fronts, and run `hushdex catalog open`.")
	}
	f.describeName(cmd)
	return nil
}
