package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file gives the commands that the catalog's leader carries out, as package operator declares them.

const (
	// insistFor covers several elections, and the outlast period of a node that has just died. A hand-over refuses commands at once, so attempts are insistPause apart.
	insistFor   = 65 * time.Second
	insistPause = 200 * time.Millisecond
)

// giving makes cmd give the command that build makes of its arguments, and print its effect.
func giving(cmd *cobra.Command, build func(args []string) (operator.Command, error)) *cobra.Command {
	flags := process.AddAdminFlags(cmd.Flags())
	addReasonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := build(args)
		if err != nil {
			return err
		}
		return withCatalog(cmd.Context(), flags, func(ctx context.Context, client *control.Client) error {
			return give(ctx, cmd, flags, client, c, cmd.OutOrStdout())
		})
	}
	return cmd
}

// only is the build of a command without arguments.
func only(verb operator.Verb) func([]string) (operator.Command, error) {
	return func([]string) (operator.Command, error) { return operator.Command{Verb: verb}, nil }
}

// give has a command carried out and listed in the history, prints its effect, and saves it if its verb calls for that.
func give(ctx context.Context, cmd *cobra.Command, flags *process.AdminFlags, client *control.Client, c operator.Command, out io.Writer) error {
	if slices.Contains([]operator.Verb{operator.DrainGroups, operator.ForgetSpare, operator.ForgetExporter}, c.Verb) || c.Verb.Setting() == operator.AddReader {
		if err := needNewLeader(ctx, client); err != nil {
			return err
		}
	}
	saved := c.Verb.Survival() != operator.Unsaved
	if saved {
		guardChange(flags, client)
	}
	err := administer(ctx, client, listed(cmd, c), out)
	if saved && err == nil {
		noteChange(ctx, cmd, flags, client)
	}
	return err
}

// needNewLeader is for what release ab2859b0 does not know, and would refuse with a misleading reason.
func needNewLeader(ctx context.Context, client *control.Client) error {
	cluster, err := wire.Promise(client.Status)(ctx)
	if err == nil && cluster.Upgrade == nil {
		return errors.New("the catalog's leader runs an earlier release, which lacks this: upgrade the members first")
	}
	return err
}

// listed returns a command with its line for the history, which has what the operator typed.
func listed(cmd *cobra.Command, c operator.Command) operator.Command {
	words := append([]string{c.Verb.Words()}, cmd.Flags().Args()...)
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Value.Type() == "bool" || f.Value.Type() == "int" { // the others say only where the cluster is
			words = append(words, "--"+f.Name+"="+f.Value.String())
		}
	})
	note := &wire.Note{Text: strings.Join(words, " ")}
	c.History = wire.EncodeLogged(wire.Logged{Time: time.Now(), Command: note, Reason: reasonOf(cmd)})
	return c
}

// An administrator is a *control.Client.
type administrator interface {
	Administer(command control.Command, done func(string, error))
}

// administer has a command carried out, and prints its effect. It insists on one that may be repeated.
func administer(ctx context.Context, client administrator, c operator.Command, out io.Writer) error {
	told := false
	for deadline := time.Now().Add(insistFor); ; time.Sleep(insistPause) {
		effect, err := wire.Promise(func(done func(string, error)) { client.Administer(c, done) })(ctx)
		switch {
		case err == nil:
			fmt.Fprintln(out, effect)
			return nil
		case c.Verb.Repeat() == operator.Once:
			return err
		case errors.Is(err, control.ErrCatchingUp):
			if !told {
				fmt.Fprintln(out, "waiting for the new member to catch up; if this command is interrupted, run it again")
			}
			told, deadline = true, time.Now().Add(insistFor)
		case !errors.Is(err, control.ErrUnavailable) || time.Now().After(deadline):
			return err
		}
	}
}
