// Command hushdex runs, queries and administers a Hushdex cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Each command adds itself to root, from its own file.
var root = &cobra.Command{
	Use:           "hushdex",
	Short:         "An index that finds who holds content without learning what was asked for",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// exitCode ends the program with that status. The command has already said why.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if code, ok := errors.AsType[exitCode](err); ok {
		os.Exit(int(code))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "hushdex:", err)
		os.Exit(2)
	}
}
