package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/client"
)

func TestFindKeepsProviderTextAsText(t *testing.T) {
	var table strings.Builder
	newFinding("cid", []client.Record{{Addrs: []string{"/dns4/\x1b[2J\tx\nforged \u202e\xff"}}}, nil).print(&table)
	if got := table.String(); strings.Count(got, "\n") != 3 || !strings.Contains(got, `"/dns4/\x1b[2J\tx\nforged \u202e\xff"`) {
		t.Errorf("printed %q", got)
	}
}

func TestFindJSONKeepsOutcomesApart(t *testing.T) {
	for err, want := range map[error]string{
		nil:                  `{"cid":"c","records":[]}`,
		client.ErrOverloaded: `{"cid":"c","error":"the index is overloaded","reason":"overloaded"}`,
		fmt.Errorf("%w: x", client.ErrUnavailable): `{"cid":"c","error":"the index is unavailable: x","reason":"unavailable"}`,
		errors.New("x"): `{"cid":"c","error":"x","reason":"failed"}`,
	} {
		if got, _ := json.Marshal(newFinding("c", nil, err)); string(got) != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestFindShowsAContextAsItWasNamed(t *testing.T) {
	for id, want := range map[string]string{"site": `"site"`, "": `""`, "\x01\x55\xff": "AVX/", "a\tb": "YQli"} {
		if got := contextText([]byte(id)); got != want {
			t.Errorf("%q is shown as %s, want %s", id, got, want)
		}
	}
}

func TestAZeroIsRefusedWhereItWouldMeanTheDefault(t *testing.T) {
	for _, flag := range []string{"--max-prefix-bits=0", "--candidates=0", "--timeout=0"} {
		cmd := &cobra.Command{RunE: func(*cobra.Command, []string) error { return nil }, SilenceErrors: true, SilenceUsage: true}
		new(indexFlags).add(cmd)
		cmd.SetArgs([]string{"--index=http://index.invalid", flag})
		if name, _, _ := strings.Cut(flag, "="); !strings.Contains(fmt.Sprint(cmd.Execute()), name) {
			t.Errorf("%s was taken", flag)
		}
	}
}
