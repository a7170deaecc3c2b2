package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

const (
	archiveURLs = "file:///PATH, or s3://BUCKET[/PREFIX] with the usual AWS settings"
	// archiveWait is how long a command waits to see what has reached the archive. A sound one takes a tenth of that.
	archiveWait = 3 * time.Second
	// `archive snapshot` and `attach` give up on a copy that has been stuck for snapshotPatience. The first says how far it is every progressPeriod.
	snapshotPatience = 30 * time.Second
	progressPeriod   = 10 * time.Second
)

func init() {
	cmd := newParent("archive", "Verify, list, refresh, detach or attach the cluster's archive")
	cmd.AddCommand(verifyArchiveCommand(), archiveLogCommand(), snapshotArchiveCommand(), detachArchiveCommand(), attachArchiveCommand())
	root.AddCommand(cmd)
}

func verifyArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check that the cluster could be restored from the archive",
		Long: `Check that the cluster could be restored from the archive.

The catalog's leader reads every object that a restore would, and checks that the
log has every change that became visible. With --archive, this command reads them itself,
and replays the log in a temporary folder. That needs no running cluster and
writes nothing to the archive, but needs the subfolder catalog of --credentials.

Both also read the older copies that are kept for "catalog restore --until".

Exits with 0 if the newest state and all of the history can be restored, 1 if not,
and 2 if it could not ask the catalog or the store.`,
		Example: `  hushdex archive verify --dir demo
  hushdex archive verify --archive s3://bucket --credentials /etc/hushdex`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	url := cmd.Flags().String("archive", "", "read the archive at this `URL` from here: "+archiveURLs)
	cmd.MarkFlagsMutuallyExclusive("archive", "dir")
	cmd.MarkFlagsMutuallyExclusive("archive", "catalog")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var result control.Verification
		if cmd.Flags().Changed("archive") {
			err = withArchive(cmd, *url, flags.Credentials, func(restore admin.ArchiveRestore) error {
				result = archiving.Describe(restore.Rehearse(cmd.Context()))
				return cmd.Context().Err()
			})
		} else {
			err = withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) (err error) {
				result, err = admin.VerifyArchive(ctx, admin.ArchiveOf(client))
				return err
			})
		}
		if err != nil {
			return err
		}
		if result.Unanswered {
			return fmt.Errorf("the archive could not be read: %s", asText(result.Problem))
		}
		if result.Problem != "" {
			cmd.PrintErrln("The archive fails:", asText(result.Problem))
			return exitCode(1)
		}
		entries := ""
		if !result.IndexCopied.IsZero() {
			entries = fmt.Sprintf(" the entries of %s,", result.IndexCopied.Format(time.RFC3339))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster can be restored up to position %d, from %d objects: the catalog's table of %s,%s and the log since.\n",
			result.Through, result.Objects, result.TableCopied.Format(time.RFC3339), entries)
		if result.PastProblem != "" {
			cmd.PrintErrln("But `catalog restore --until` cannot go back to every earlier time:", asText(result.PastProblem))
			return exitCode(1)
		}
		if result.SpareProblem != "" {
			cmd.PrintErrln("A copy that a restore can do without is damaged:", asText(result.SpareProblem))
		}
		return nil
	}
	return cmd
}

// withArchive opens an archive without its cluster.
func withArchive(cmd *cobra.Command, url, credentials string, run func(admin.ArchiveRestore) error) error {
	if credentials == "" {
		return errors.New("--archive needs --credentials, whose subfolder catalog has the archive's key")
	}
	credential, err := mesh.LoadCredential(credentials, auth.Catalog)
	if err != nil {
		return err
	}
	keys, err := admin.ArchiveKeys(credential)
	if err != nil {
		return err
	}
	store, err := objects.Open(cmd.Context(), url)
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	defer store.Close()
	return run(admin.ArchiveRestore{
		Archive: archive.New(store), Credentials: keys, Trusted: keys[:len(credential.Trusted())],
		OrdersFile: process.AdminFlags{Credentials: credentials}.OrdersFile(), Out: cmd.ErrOrStderr(),
	})
}

func snapshotArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot",
		Short: "Copy the nodes' entries to the archive now, and wait until the copy is complete",
		Long: `Copy the nodes' entries to the archive now, and wait until the copy is complete.

The cluster does this by itself every week. A fresh copy makes a restore quicker,
since there is less log to read. The copy yields to lookups, and goes on if this
command is interrupted. The command fails once the copy has been stuck for 30 s.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			movedAt, toldAt := time.Now(), time.Now()
			s, err := admin.SnapshotArchive(ctx, admin.ArchiveOf(client), func(s control.Snapshot) error {
				if s.Obstacle == "" {
					movedAt = time.Now()
				} else if time.Since(movedAt) >= snapshotPatience {
					return fmt.Errorf("the copy is stuck, and will continue once this is fixed: %s", asText(s.Obstacle))
				}
				if time.Since(toldAt) >= progressPeriod {
					toldAt = time.Now()
					cmd.PrintErrf("%d%% copied\n", s.Percent)
				}
				return nil
			})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The archive has a whole new copy of the entries, of %.1f MiB.\n", float64(s.Bytes)/(1<<20))
			}
			return err
		})
	}
	return cmd
}

func detachArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "detach",
		Short: "Go on without the archive, which becomes an old backup",
		Long: `Go on without the archive, as when it is down for too long. Changes stop waiting
for it, and it can no longer restore the catalog for the nodes as they are. The
catalog marks it as detached as soon as it can be reached.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			if err := give(ctx, cmd, flags, client, operator.Command{Verb: operator.DetachArchive}, cmd.OutOrStdout()); err != nil {
				return err
			}
			if status, err := admin.AwaitArchive(ctx, admin.ArchiveOf(client), archiveWait, func(s control.Status) bool { return !s.Archive.Unmarked }); err != nil || status.Archive.Unmarked {
				cmd.PrintErrf("The archive is not marked as detached yet. Until it is, a restore trusts it, unless this command was recorded in or beside %s.\n", flags.OrdersFile())
			}
			return nil
		})
	}
	return cmd
}

func attachArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach",
		Short: "Use the members' --archive again after a detach",
		Long: `Use the members' --archive again after a detach. It must be empty, or be the one
that was detached. Changes wait for it from now on. The command ends once it has a
complete copy of the catalog's table and of the nodes' entries. It fails once those
have been stuck for 30 s, and the archive then stays attached.`,
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			guardChange(flags, client)
			if err := administer(ctx, client, listed(cmd, operator.Command{Verb: operator.AttachArchive}), io.Discard); err != nil {
				return err
			}
			result, err := admin.VerifyAttached(ctx, admin.ArchiveOf(client), snapshotPatience)
			noteChange(ctx, cmd, flags, client) // only now, since it waits for the archive
			if err == nil && result.Problem != "" {
				err = errors.New(asText(result.Problem))
			}
			if err != nil {
				return fmt.Errorf("the archive is attached, so changes wait for it, but it is not complete yet; `hushdex status` says more: %w", err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), "the archive is attached, and complete")
			return nil
		})
	}
	return cmd
}

// awaitArchived reports whether the cluster has an archive, and warns unless that has all that is committed.
func awaitArchived(ctx context.Context, cmd *cobra.Command, client *control.Client) (attached bool) {
	var through index.Position
	done := func(s control.Status) bool {
		through = cmp.Or(through, s.Committed)
		return s.Archive.State != control.ArchiveAttached || s.Archive.Archived >= through
	}
	status, err := admin.AwaitArchive(ctx, admin.ArchiveOf(client), archiveWait, done)
	if err == nil && !done(status) {
		cmd.PrintErrln("The archive does not have this change yet, so it is lost if the catalog is. `hushdex status` says why.")
	}
	return err == nil && status.Archive.State == control.ArchiveAttached
}

// restoreFromArchive is `catalog restore --archive`.
func restoreFromArchive(cmd *cobra.Command, f restoreFlags) error {
	if !f.reindex && len(f.keep) > 0 {
		return errors.New("an archive has the keys and the policy, so --keep goes only with --reindex")
	}
	return withArchive(cmd, f.archive, f.credentials, func(restore admin.ArchiveRestore) (err error) {
		restore.Mode, restore.AcceptRollback, restore.NodesStopped = f.mode(), f.rollback, f.nodesStopped
		if len(f.keep) > 0 {
			if restore.Keep, err = admin.ReadNewestOrders(f.keep); err != nil {
				return err
			}
		}
		if err := process.ClaimCatalogFolder(f.dir); err != nil {
			return err
		}
		tail, err := restore.Run(cmd.Context(), vfs.Default, f.dir)
		if err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
		next := "the same --archive"
		if f.reindex {
			next = "an empty place as --archive, since this creates a new cluster"
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Restored the catalog up to position %d, archived at %s.\nStart this member, and the others with empty folders, all with %s.\n",
			tail.Through(), tail.Written().Format(time.RFC3339), next)
		f.describeName(cmd)
		return nil
	})
}
