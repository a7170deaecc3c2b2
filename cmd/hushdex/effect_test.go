package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOnlyResetLiftsALimit(t *testing.T) {
	for args, want := range map[string]operator.Verb{"": 0, "--hashes 0": 0, "--hashes 0 --contexts 1": 0, "--contexts 1": operator.AmendQuota, "--reset": operator.SetQuota} {
		var f quotaFlags
		var order operator.Command
		flags := pflag.NewFlagSet("quota", pflag.ContinueOnError)
		flags.SetOutput(io.Discard)
		f.addTo(flags)
		err := flags.Parse(strings.Fields(args))
		if err == nil {
			order, err = f.command()
		}
		if order.Verb != want || (err == nil) != (want != 0) {
			t.Errorf("%q gives %v, %v", args, &order, err)
		}
	}
}

func TestCredentialsAreNotRetiredWhileAnExpectedProcessIsUnheard(t *testing.T) {
	listing := func(role control.Role, version uint64) control.Status {
		return control.Status{Upgrade: &control.UpgradeStatus{Processes: []control.ProcessVersion{{Process: control.Process{Role: role, Name: "missed"}, Version: version}}}}
	}
	for _, status := range []control.Status{
		{Members: []control.MemberStatus{{Addr: "missed"}}}, {Members: []control.MemberStatus{{Addr: "missed", Up: true}}},
		listing(control.NodeRole, 0), listing(control.FrontRole, 0), listing(control.ExporterRole, 0), listing(control.WorkerRole, 0),
	} {
		if err := checkRetirement(status, "new"); err == nil || !strings.Contains(err.Error(), "missed") {
			t.Errorf("%+v: %v", status, err)
		}
	}
	if err := checkRetirement(listing(control.NodeRole, 7), "new"); err != nil {
		t.Errorf("with a node that has answered: %v", err)
	}
}

func TestOnlyAnAddressThatWasAMembersCanBeRemoved(t *testing.T) {
	four := []control.MemberStatus{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}, {Addr: "d"}}
	history := []operator.Command{operator.FromLine("catalog remove former"), operator.FromLine("catalog replace dead c"), operator.FromLine("catalog replace a d")}
	for _, c := range []struct {
		remove, add loop.Addr
		members     int
		ok          bool
	}{
		{"a", "", 3, true}, {"former", "", 3, true}, {"dead", "new", 2, true}, {"dead", "c", 2, true}, {"dead", "c", 3, true},
		{"typo", "", 3, false}, {"form", "", 3, false}, {"typo", "new", 3, false}, {"typo", "new", 4, false}, {"new", "a", 3, false}, {"former", "a", 3, false},
		{"a", "b", 3, false}, {"a", "d", 4, true},
	} {
		err := checkWasMember(operator.Command{Verb: operator.ReplaceMember, Old: c.remove, New: c.add}, control.Status{Members: four[:c.members]}, history)
		if (err == nil) != c.ok {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
