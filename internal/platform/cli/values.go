package cli

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// IsURLList reports whether a flag takes several URLs.
func IsURLList(flag *pflag.Flag) bool {
	_, list := flag.Value.(pflag.SliceValue)
	placeholder, _ := pflag.UnquoteUsage(flag)
	return list && placeholder == "URL"
}

const neverEmptyMark = "never-empty"

// RefuseEmptyList makes it an error for a file to give a flag an empty list, which otherwise sets nothing.
// It is for a flag without which lookups would silently take a less private way.
func RefuseEmptyList(flags *pflag.FlagSet, name string) {
	cobra.CheckErr(flags.SetAnnotation(name, neverEmptyMark, []string{}))
}

// checkValue refuses a value that would mean something else than its writer expects, wherever it comes from.
// Only a setting is held to every rule, since other flags may take any text. An error never quotes the value, which may hold a password.
func checkValue(flag *pflag.Flag, value string, isSetting bool) error {
	startsWith := func(characters string) bool { return strings.IndexAny(value, characters) == 0 }
	switch {
	case value == "" && IsURLList(flag): // An unset shell variable must not send lookups another way.
		return fmt.Errorf("--%s is empty", flag.Name)
	case (isSetting || flag.Value.Type() == "stringSlice") && strings.ContainsFunc(value, unicode.IsControl): // pflag would keep a list's first line
		return fmt.Errorf("--%s has a line break or another control character: a list has commas between its items", flag.Name)
	case isSetting && startsWith("~$"):
		return fmt.Errorf("--%s starts with %q, which nothing expands here: write it out", flag.Name, value[0])
	case isSetting && startsWith("“”„‘’"):
		return fmt.Errorf("--%s starts with a curly quote: type plain ones", flag.Name)
	}
	return nil
}
