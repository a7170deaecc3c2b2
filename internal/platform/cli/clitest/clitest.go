// Package clitest checks every command of a program against the rules of package cli.
package clitest

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/cli"
)

// RepeatEveryFlag gives each flag under root twice. A list must keep both values, and any other flag be refused.
func RepeatEveryFlag(t *testing.T, root *cobra.Command) {
	flags := 0
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = slices.Concat(commands[1:], commands[0].Commands()) {
		cmd := commands[0]
		path := strings.Fields(cmd.CommandPath())[1:]
		repeat := func(flag *pflag.Flag) {
			flags++
			first, second := "--"+flag.Name+"=1", "--"+flag.Name+"=2"
			if flag.Shorthand != "" {
				second = "-" + flag.Shorthand + "=2"
			}
			if err := cli.CheckRepeats(root, slices.Concat(path, []string{first})); err != nil {
				t.Errorf("%s %s: %v", path, first, err)
			}
			list, isList := flag.Value.(pflag.SliceValue)
			for _, args := range [][]string{slices.Concat(path, []string{first, second}), slices.Concat([]string{first}, path, []string{second})} {
				if err := cli.CheckRepeats(root, args); isList != (err == nil) || err != nil && !strings.Contains(err.Error(), "--"+flag.Name+" ") {
					t.Errorf("%s: %v", args, err)
				}
			}
			if isList {
				before := slices.Clone(list.GetSlice())
				if err := cmd.ParseFlags([]string{first, second}); err != nil || len(list.GetSlice()) != len(slices.Compact(list.GetSlice())) || len(list.GetSlice()) < 2 {
					t.Errorf("%s %s %s gives %q, %v", path, first, second, list.GetSlice(), err)
				}
				flag.Changed = false
				if err := list.Replace(before); err != nil {
					t.Error(err)
				}
			}
		}
		cmd.LocalFlags().VisitAll(repeat)
		cmd.InheritedFlags().VisitAll(repeat)
	}
	if flags == 0 {
		t.Error("no flag was tried")
	}
}
