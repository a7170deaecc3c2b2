package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/cli"
)

func TestEveryListOfURLsIsSplitAtCommas(t *testing.T) {
	lists := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if !cli.IsURLList(flag) {
				return
			}
			if lists++; flag.Value.Type() != "stringSlice" {
				t.Errorf("%s --%s takes A,B for one URL", cmd.CommandPath(), flag.Name)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	if visit(root); lists < 8 {
		t.Errorf("only %d lists were found", lists)
	}
}
