// Package cli runs a command line by the rules that all of the project's programs share.
package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Execute runs the command that args name, unless CheckRepeats refuses them.
func Execute(ctx context.Context, root *cobra.Command, args []string) error {
	if err := CheckRepeats(root, args); err != nil {
		return err
	}
	root.SetArgs(args)
	return root.ExecuteContext(ctx)
}

// CheckRepeats returns an error if args give a flag twice that is no list, of which pflag
// would keep the last value without a word, or a value that would be misread. It sets no flag, and leaves other mistakes to cobra.
func CheckRepeats(root *cobra.Command, args []string) (repeated error) {
	cmd, rest, _ := root.Find(args)
	cmd.InitDefaultHelpFlag() // which also adds the parents' flags
	given := map[*pflag.Flag]bool{}
	_ = cmd.Flags().ParseAll(rest, func(flag *pflag.Flag, value string) error {
		repeated = checkValue(flag, value, HasSettings(cmd))
		if _, list := flag.Value.(pflag.SliceValue); given[flag] && !list {
			repeated = fmt.Errorf("--%s is given more than once, and takes one value: see '%s --help'", flag.Name, cmd.CommandPath())
		}
		given[flag] = true
		return repeated
	})
	return repeated
}

// RefuseEmpty returns an error if one of the named flags was given with an empty value, which would read as if it had been left out.
func RefuseEmpty(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	return nil
}
