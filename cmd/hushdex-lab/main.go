// Command hushdex-lab drives a Hushdex cluster with synthetic providers, load and
// faults, and checks every answer.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/cli"
)

// Each command adds itself to root, from its own file.
var root = &cobra.Command{
	Use:           "hushdex-lab",
	Short:         "Synthetic providers, load, faults and benchmarks for Hushdex",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// finish prints a run's result as one line of JSON, the only thing that a command
// writes to standard output. It fails if any answer was wrong.
func finish(cmd *cobra.Command, result any, wrong uint64) error {
	if err := json.NewEncoder(cmd.OutOrStdout()).Encode(result); err != nil {
		return fmt.Errorf("print the result: %w", err)
	}
	if wrong > 0 {
		return fmt.Errorf("%d answers were wrong", wrong)
	}
	return nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.Execute(ctx, root, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "hushdex-lab:", err)
		os.Exit(1)
	}
}
