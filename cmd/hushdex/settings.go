package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/logqueue"
	"github.com/hushdex/hushdex/internal/platform/process"
)

// addServer adds a command that runs until it is stopped, and whose flags may also come from a file or the environment.
// Under --check, the command must return process.ErrChecked before it changes anything or asks anyone. Process.Start,
// Listen and Lock do that, so a server only has to check its flags before it calls one of those.
func addServer(cmd *cobra.Command) {
	cli.AddSettings(cmd)
	cmd.Flags().Var(new(logFormat), "log-format", "`format` of what is written to standard error: text or json")
	root.AddCommand(cmd)
}

func init() { root.PersistentPreRunE = applySettings }

// applySettings runs before every command, and before cobra looks for flags that are required.
func applySettings(cmd *cobra.Command, _ []string) error {
	if !cli.HasSettings(cmd) {
		return cli.ApplyVariables(cmd)
	}
	applied, unknown, err := cli.ApplySettings(cmd, os.Environ())
	if cmd.Flag("log-format").Value.String() == "json" {
		logqueue.Stderr.UseJSON()
		slog.SetDefault(logqueue.Stderr.Logger(slog.LevelInfo))
		cmd.SetErr(logqueue.Stderr.Sentences(slog.LevelInfo))
	}
	if len(unknown) > 0 {
		logqueue.Stderr.Logger(slog.LevelInfo).Warn("ignoring variables that name no flag of this command", "variables", strings.Join(unknown, ","))
	}
	process.KeepWithinMemory(0) // A server with a cache calls it again.
	if err == nil && cli.OnlyChecks(cmd) {
		onlyCheck(cmd, applied)
	}
	return err
}

// onlyCheck makes a server stop where it would first take a folder or a port, and list its settings if it gets that far.
func onlyCheck(cmd *cobra.Command, applied []cli.Setting) {
	cmd.SetContext(process.OnlyChecking(cmd.Context()))
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := run(cmd, args); !errors.Is(err, process.ErrChecked) {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "The settings are valid.")
		for _, setting := range applied { // Values are left out, since a URL may hold a password.
			if setting.Name != "check" {
				fmt.Fprintf(table, "  %s\tfrom %s\n", setting.Name, setting.Source)
			}
		}
		return table.Flush()
	}
}

// A logFormat is the value of --log-format.
type logFormat struct{ json bool }

func (f *logFormat) Type() string { return "string" }

func (f *logFormat) String() string {
	if f.json {
		return "json"
	}
	return "text"
}

func (f *logFormat) Set(text string) error {
	if text != "text" && text != "json" {
		return errors.New("want text or json")
	}
	f.json = text == "json"
	return nil
}
