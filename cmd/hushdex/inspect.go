package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/node/store/filestore"
)

func init() {
	cmd := &cobra.Command{
		Use:   "inspect STORE",
		Short: "List and verify the files of a stopped node's store",
		Long: `List and verify the files in STORE, which is data/store under a node's --dir.
It changes nothing and shows no key. Stop the node first: one that is running
replaces files, which then look lost.`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := addJSONFlag(cmd, "print JSON, for programs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *asJSON {
			return filestore.InspectAsJSON(vfs.Default, args[0], cmd.OutOrStdout())
		}
		return filestore.Inspect(vfs.Default, args[0], cmd.OutOrStdout())
	}
	root.AddCommand(cmd)
}
