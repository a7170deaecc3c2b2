package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/mesh"
)

func init() {
	var dir string
	cmd := &cobra.Command{
		Use:   "credentials --dir DIR",
		Short: "Make the credentials of a new cluster",
		Long: `Make the credentials of a new cluster: one subfolder of DIR for each role.

Give each machine only its own role's subfolder, and name the folder above it
with --credentials. Credentials are tied to no host name and never expire.
Existing ones are never replaced.`,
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
	root.AddCommand(cmd)
}
