package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/platform/cli"
)

var updateReference = flag.Bool("update", false, "write docs/flags.md anew")

const (
	referencePath    = "../../docs/flags.md"
	referenceCommand = "go test ./cmd/hushdex -run FlagReference -update"
)

// reference is made before any test can give a flag a value, or have cobra add its own commands.
var reference string

func TestMain(m *testing.M) {
	reference = flagReference()
	m.Run()
}

func TestTheFlagReferenceIsThePrograms(t *testing.T) {
	if *updateReference {
		if err := os.WriteFile(referencePath, []byte(reference), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if page, err := os.ReadFile(referencePath); err != nil || string(page) != reference {
		t.Errorf("docs/flags.md is out of date (%v). Run: %s", err, referenceCommand)
	}
}

func flagReference() string {
	var servers, others strings.Builder
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			if cli.HasSettings(cmd) {
				describeCommand(&servers, cmd)
			} else if !cmd.Hidden && (!cmd.HasSubCommands() || cmd.LocalNonPersistentFlags().HasFlags()) {
				describeCommand(&others, cmd)
			}
			visit(cmd)
		}
	}
	visit(root)
	return "# Flags\n\nThis page is generated from the program, by `" + referenceCommand + "`.\n\n" +
		"## Servers\n\nEach of these flags, except `--check`, can also come from [a file or the environment](settings.md).\n" + servers.String() +
		"\n## Other commands\n\nAn *operator command* also takes either `--dir`, the folder of a cluster that `hushdex up` runs, or `--catalog` and `--credentials`. " +
		"Those two can also [come from the environment](settings.md#operator-commands).\n" + others.String()
}

func describeCommand(page *strings.Builder, cmd *cobra.Command) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.AddFlagSet(cmd.LocalFlags())
	flags.AddFlagSet(cmd.InheritedFlags())
	fmt.Fprintf(page, "\n### %s\n\n%s.", cmd.CommandPath(), markdown(cmd.Short))
	var common []string
	if catalog := flags.Lookup("catalog"); catalog != nil && catalog.Annotations != nil && !cli.HasSettings(cmd) {
		common = []string{"dir", "catalog", "credentials"}
		page.WriteString(" This is an operator command.")
	}
	page.WriteString("\n")
	header := "\n| Flag | Default | Meaning |\n|---|---|---|\n"
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Hidden || slices.Contains(common, f.Name) {
			return
		}
		value, usage := pflag.UnquoteUsage(f)
		fallback := ""
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			fallback = "`" + f.DefValue + "`"
		}
		fmt.Fprintf(page, "%s| `%s` | %s | %s |\n", header, strings.ReplaceAll(strings.TrimSpace("--"+f.Name+" "+value), "|", `\|`), fallback, markdown(usage))
		header = ""
	})
}

var markdown = strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`, "\n", " ").Replace
