// Command hushdex runs, queries and administers a Hushdex cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/redact"
)

// Each command adds itself to root, from its own file.
var root = &cobra.Command{
	Use:   "hushdex",
	Short: "An index that finds who holds content without learning what was asked for",
	Long: `Hushdex is an index that finds who holds content without learning what was asked for.

To try it, run "hushdex up --dir demo --demo".`,
	Version:       version(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

// newParent returns a command that only holds others. Left to itself, cobra
// answers a mistyped subcommand with the help text and exit status 0.
func newParent(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, RunE: func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("unknown command %q: see '%s --help'", args[0], cmd.CommandPath())
		}
		return cmd.Help()
	}}
}

// version returns the tag or commit that the Go toolchain stamped on the program.
func version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "unknown"
	}
	return info.Main.Version + " " + info.GoVersion
}

// exitCode ends the program with that status. The command has already said why.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see '%s --help'", err, cmd.CommandPath())
	})
	root.SetErr(redact.Writer{Out: os.Stderr})
	log.SetOutput(logqueue.Stderr) // for slog's default logger too
	err := cli.Execute(ctx, root, os.Args[1:])
	code, chosen := errors.AsType[exitCode](err)
	if err != nil && !chosen {
		fmt.Fprintln(logqueue.Stderr.Sentences(slog.LevelError), "hushdex:", err)
		code = 2
	}
	logqueue.Stderr.Flush()
	os.Exit(int(code))
}
