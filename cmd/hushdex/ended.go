package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/operator"
)

func init() {
	cmd := &cobra.Command{
		Use:   "ended NODE...",
		Short: "Stop waiting for node processes that have surely ended",
		Long: `If most panel nodes stop responding at once, they may be cut off and still
answering, so changes wait for --outlast plus 10%. With this command you confirm that
every process of these nodes which does not report to the catalog has ended, as after
a power cut. Processes that report are not affected.

If one of them is in fact running, or is only paused, nodes can give stale answers.`,
	}
	all := cmd.Flags().Bool("all", false, "say so of every node, also of those that a restored catalog does not know")
	catalogCommand.AddCommand(giving(cmd, func(names []string) (operator.Command, error) {
		switch {
		case *all == (len(names) > 0):
			return operator.Command{}, errors.New("give either the nodes' names or --all")
		case *all:
			return operator.Command{Verb: operator.AllEnded}, nil
		}
		return operator.Command{Verb: operator.Ended, Names: names}, nil
	}))
}
