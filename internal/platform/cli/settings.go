package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// VariablePrefix begins the name of every variable that sets a flag.
const VariablePrefix = "HUSHDEX_"

const (
	configFlag = "config"
	checkFlag  = "check"
	// settingsMark is the annotation of a command that takes settings, and variableMark that of a flag which a variable may set in any command.
	settingsMark = "settings"
	variableMark = "variable"
	// tokenVariable is read by the commands that look up. It is no mistake in any process's environment.
	tokenVariable = VariablePrefix + "TOKEN"
)

// A Setting is a flag that has been given a value.
type Setting struct {
	Name string
	// Source is "the command line", a variable's name, or a file's name and line.
	Source string
}

// AddSettings adds --config and --check to a server's command, and marks it as one to call ApplySettings for.
func AddSettings(cmd *cobra.Command) {
	cmd.Flags().String(configFlag, "", "YAML `file` that sets any other flag by its name; so do "+VariablePrefix+"* variables, which count for more")
	cmd.Flags().Bool(checkFlag, false, "check the settings and the files that they name, and start nothing")
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[settingsMark] = ""
}

// HasSettings reports whether AddSettings was called for cmd.
func HasSettings(cmd *cobra.Command) bool {
	_, has := cmd.Annotations[settingsMark]
	return has
}

// OnlyChecks reports whether cmd was given --check.
func OnlyChecks(cmd *cobra.Command) bool {
	check, _ := cmd.Flags().GetBool(checkFlag) // false if there is no such flag
	return check
}

// Variable returns the name of the variable that sets a flag.
func Variable(flag string) string {
	return VariablePrefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// ApplySettings gives each flag that the command line left out its value from the environment, or else from the file of --config.
// A list comes whole from one of the three. It also returns the variables that look like settings and name no flag.
// After an error, the settings that it has applied stay, so that the error can be logged in the format that they ask for.
func ApplySettings(cmd *cobra.Command, environment []string) (applied []Setting, unknown []string, err error) {
	flags := cmd.Flags()
	byVariable := map[string]*pflag.Flag{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			applied = append(applied, Setting{flag.Name, "the command line"})
		}
		if settable(flag) || flag.Name == configFlag {
			byVariable[Variable(flag.Name)] = flag
		}
	})
	var mistakes []error
	apply := func(flag *pflag.Flag, source string, values []string) {
		if err := set(flags, flag, values); err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", source, err))
		}
		applied = append(applied, Setting{flag.Name, source})
	}

	for _, pair := range slices.Sorted(slices.Values(environment)) {
		name, value, _ := strings.Cut(pair, "=")
		switch flag := byVariable[name]; {
		case flag != nil && !flag.Changed:
			apply(flag, name, split(flag, value))
		case flag == nil && strings.HasPrefix(name, VariablePrefix) && name != tokenVariable:
			unknown = append(unknown, name)
		}
	}

	if config := flags.Lookup(configFlag); config.Changed {
		entries, err := readConfig(config.Value.String(), cmd)
		mistakes = append(mistakes, err)
		for _, e := range entries {
			if !e.flag.Changed {
				apply(e.flag, e.source, e.values)
			}
		}
	}
	return applied, unknown, errors.Join(mistakes...)
}

// settable reports whether a file may name a flag. The others say what to do, and not how to run.
func settable(flag *pflag.Flag) bool {
	return flag.Name != configFlag && flag.Name != checkFlag && flag.Name != "help"
}

// split returns the values in one text, which for a list have commas between them.
func split(flag *pflag.Flag, text string) []string {
	values := []string{text}
	if _, list := flag.Value.(pflag.SliceValue); list {
		values = strings.Split(text, ",")
	}
	for i := range values {
		values[i] = strings.TrimSpace(values[i])
	}
	return values
}

// set acts as if the flag were on the command line once for each value, so an empty one meets the same checks as there.
func set(flags *pflag.FlagSet, flag *pflag.Flag, values []string) error {
	for _, value := range values {
		if err := checkValue(flag, value, true); err != nil {
			return err
		}
		if err := flags.Set(flag.Name, value); err != nil {
			return err
		}
	}
	return nil
}

// TakeFromEnvironment lets variables set the named flags in a command that is no server. They are
// used only if the command line has none of those flags and not the flag instead, so the two never mix.
func TakeFromEnvironment(flags *pflag.FlagSet, instead string, names ...string) {
	for _, name := range names {
		cobra.CheckErr(flags.SetAnnotation(name, variableMark, append([]string{instead}, names...)))
	}
}

// ApplyVariables sets the flags that TakeFromEnvironment has named.
func ApplyVariables(cmd *cobra.Command) error {
	flags := cmd.Flags()
	var wanted []*pflag.Flag
	flags.VisitAll(func(flag *pflag.Flag) {
		if rivals := flag.Annotations[variableMark]; rivals != nil && !slices.ContainsFunc(rivals, flags.Changed) {
			wanted = append(wanted, flag)
		}
	})
	for _, flag := range wanted {
		if value, given := os.LookupEnv(Variable(flag.Name)); given {
			if err := set(flags, flag, split(flag, value)); err != nil {
				return fmt.Errorf("%s: %w", Variable(flag.Name), err)
			}
		}
	}
	return nil
}

// ForgetVariables takes all settings out of this process's environment, so that the servers which it starts do not take them for their own.
func ForgetVariables() {
	for _, pair := range os.Environ() {
		if name, _, _ := strings.Cut(pair, "="); strings.HasPrefix(name, VariablePrefix) {
			os.Unsetenv(name)
		}
	}
}
