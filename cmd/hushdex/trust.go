package main

import (
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/operator"
)

func init() {
	catalogCommand.AddCommand(giving(&cobra.Command{
		Use:   "trust",
		Short: "Let the nodes answer although too few can show that the catalog has lost nothing",
		Long: `After a power cut, no node answers until the nodes' data shows that the catalog has lost
nothing. Without an archive, that takes all three nodes of half of the groups, and all
nodes if there are only one or two groups. Nodes that were refilled since do not count.

With this command you confirm that the members' disks have every change: that they were not
rolled back, restored or left behind. It also overrules a worker or a stopped node that
has told of a shard map which the catalog lacks.

If they were, nodes can give stale answers until one that has later changes reports.`,
		Args: cobra.NoArgs,
	}, only(operator.Trust)))
}
