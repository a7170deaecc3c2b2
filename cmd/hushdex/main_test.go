package main

import (
	"io"
	"strings"
	"testing"
)

func TestAMistypedSubcommandFails(t *testing.T) {
	root.SetOut(io.Discard)
	for _, parent := range root.Commands() {
		if !parent.HasSubCommands() || parent.Name() == "completion" { // which cobra adds at the first run
			continue
		}
		root.SetArgs([]string{parent.Name(), "dney"})
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "dney") {
			t.Errorf("%s dney: %v", parent.Name(), err)
		}
	}
}
