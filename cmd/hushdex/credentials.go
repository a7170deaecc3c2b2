package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/status"
)

func init() {
	var dir string
	cmd := &cobra.Command{
		Use:   "credentials --dir DIR",
		Short: "Make the credentials of a new cluster",
		Long: `Make the credentials of a new cluster: one subfolder of DIR for each role.

Give each machine only its own role's subfolder, and name the folder above it
with --credentials. Credentials are tied to no host name and never expire.
Existing ones are never overwritten: to change them, use rotate and then retire.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := mesh.CreateCredentials(dir); err != nil {
				return err
			}
			for _, role := range mesh.Roles {
				fmt.Fprintln(cmd.OutOrStdout(), filepath.Join(dir, string(role)))
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "`folder` to write to (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.AddCommand(rotateCredentialsCommand(), retireCredentialsCommand())
	root.AddCommand(cmd)
}

const copyAndRestart = "Copy each role's subfolder to its machines, and restart the processes in turn, as for an upgrade."

func rotateCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Add new credentials beside the present ones, which go on working",
		Long: "Add new credentials beside the present ones, in a folder that holds every role's.\n\n" +
			copyAndRestart + "\nThen run retire. Lookups go on, and pins stay as they are.",
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if (flags.Dir == "") == (flags.Credentials == "") {
			return errors.New("give either --credentials, or the --dir of a cluster started by `hushdex up`")
		}
		set, err := mesh.RotateCredentials(flags.CredentialsDir())
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has the new credentials %s beside the old ones.\n%s Then run `hushdex credentials retire`.\n",
				flags.CredentialsDir(), set, copyAndRestart)
		}
		return err
	}
	return cmd
}

func retireCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire",
		Short: "Stop trusting the old credentials, once every process has the new ones",
		Long: "Stop trusting the old credentials. Give it a folder that holds every role's.\nIt refuses while a running process lacks the new ones, or an expected one does not answer.\n\n" +
			copyAndRestart + "\nEach process refuses the old credentials from its restart on.",
		Args: cobra.NoArgs,
	}
	flags := process.AddAdminFlags(cmd.Flags())
	force := cmd.Flags().Bool("force", false, "do not ask the cluster, as when it is stopped, or a thief's process is connected")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if (flags.Dir == "") == (flags.Credentials == "") {
			return errors.New("name the cluster with either --dir, or --catalog and --credentials")
		}
		set, err := mesh.RetireCredentials(flags.CredentialsDir(), func(set auth.SetID) error {
			if *force {
				return nil
			}
			return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error { return checkAllTrust(ctx, client, set) })
		})
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s trusts only the credentials %s. Running processes still trust the old ones.\n%s\n", flags.CredentialsDir(), set, copyAndRestart)
		}
		return err
	}
	return cmd
}

// checkAllTrust gives a process that has just restarted a moment to report.
func checkAllTrust(ctx context.Context, client *control.Client, set auth.SetID) error {
	for deadline := time.Now().Add(3 * time.Second); ; time.Sleep(insistPause) {
		cluster, _, err := status.RollCall(ctx, client)
		if err != nil {
			return err
		}
		if cluster.Leader == "" {
			return fmt.Errorf("%w: it has no leader", control.ErrUnavailable)
		}
		if unheard(cluster) == nil || time.Now().After(deadline) {
			return checkRetirement(cluster, set)
		}
	}
}

// unheard names the expected processes that have not answered a roll call. Each of the others is connected to some member, which knows what it trusts.
func unheard(cluster control.Status) (names []string) {
	for _, member := range cluster.Members {
		if !member.Up {
			names = append(names, fmt.Sprint(control.MemberRole, " ", member.Addr))
		}
	}
	for _, p := range cmp.Or(cluster.Upgrade, new(control.UpgradeStatus)).Processes {
		if p.Version == 0 && p.Role != control.MemberRole { // Members answer the command themselves.
			names = append(names, fmt.Sprint(p.Role, " ", p.Name))
		}
	}
	return names
}

func checkRetirement(cluster control.Status, set auth.SetID) error {
	if names := unheard(cluster); names != nil {
		return fmt.Errorf("nothing was retired, since these do not answer, and may lack the new credentials: %s. Start them. If they are gone for good, forget them, or add --force",
			asText(strings.Join(names, ", ")))
	}
	if lacking := auth.DescribeHolders(cluster.Credentials, func(h auth.Holder) bool { return !slices.Contains(h.Trusts, set) }); lacking != "" {
		return fmt.Errorf("nothing was retired, since these lack the new credentials and would be cut off: %s. %s", lacking, copyAndRestart)
	}
	if i := slices.IndexFunc(cluster.Members, func(m control.MemberStatus) bool { return m.Credentials == nil }); i >= 0 {
		return fmt.Errorf("nothing was retired, since member %s runs an earlier release, which does not say who is connected to it: upgrade it first", cluster.Members[i].Addr)
	}
	return nil
}
