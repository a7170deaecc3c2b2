//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// Loopback addresses stand for four machines, each with several roles.
func TestEveryMachineGetsTheSameCommand(t *testing.T) {
	t.Parallel()
	dir, network := t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	lab := func(args ...string) (string, error) {
		cmd := exec.Command(os.Args[0], args...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), asLab+"=1")
		var log strings.Builder
		cmd.Stderr = &log
		output, err := cmd.Output()
		if err != nil {
			return "", fmt.Errorf("%s: %w: %s", args[:2], err, &log)
		}
		return string(output), nil
	}
	hosts := strings.ReplaceAll("--catalog @[1-3] --nodes @[2-4] --workers @1 --fronts @1 --providers @[3-4] --gateways @[1-2] --apps @2", "@", network)
	everywhere := func(command string, more ...string) error {
		var group errgroup.Group
		for i := range 4 {
			group.Go(func() error {
				_, err := lab(append(strings.Fields(fmt.Sprintf("site %s %s --host %s%d --data %d", command, hosts, network, i+1, i+1)), more...)...)
				return err
			})
		}
		return group.Wait()
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	process := func(role string) string {
		text, _ := os.ReadFile(filepath.Join(dir, "2", role+".pid")) // empty if there is none
		return string(text)
	}

	_, err := lab("site", "init", "keys")
	must(err)
	t.Cleanup(func() { must(everywhere("down")) })
	up, binary := "up --hashes 8192 --contexts 500 --uploads 1000 --stream 100000 --wait 3m", "--binary="+localtest.Binary(t)
	must(everywhere(up, binary))
	listed, err := lab(strings.Fields(fmt.Sprintf("site admin %s --host %s1 --data 1 -- %s provider list", hosts, network, localtest.Binary(t)))...)
	must(err)
	if got := len(regexp.MustCompile(`acknowledged +0 +19 `).FindAllString(listed, -1)); got < synth.StandardUploaders {
		t.Errorf("only %d providers have 20 uploads less one that was removed:\n%s", got, listed)
	}
	member, node := process("catalog"), process("node")
	must(everywhere(up, binary, "--flags", "node=--verbose"))
	if member == "" || process("catalog") != member || process("node") == node {
		t.Errorf("a new flag for nodes must restart them alone: %s became %s, and %s became %s", member, process("catalog"), node, process("node"))
	}
	if err := everywhere(up, binary, "--cluster", "other"); err == nil || !strings.Contains(err.Error(), "site down") {
		t.Errorf("starting a second cluster beside the first: %v", err)
	}

	must(everywhere(fmt.Sprint("read --rate 200 --duration 2s --app-share 0.5 --upload-share 0.2 --connections 20 --through-fronts 1 --ingest-rate 500 --start ", time.Now().Unix()+10)))
	line, err := lab("site", "sum", "out")
	must(err)
	var sum struct {
		result
		Kinds, Machines map[string]any
		Phases          map[string]struct{ Count float64 }
		Stream          int `json:"stream_offered"`
	}
	must(json.Unmarshal([]byte(line), &sum))
	if got := sum.Lookups; sum.Wrong != 0 || got.Timely+got.Slow != 400 || len(sum.Kinds) != 3 || sum.Machines["node"] == nil || sum.Stream == 0 {
		t.Errorf("want 400 right answers to three kinds of reader, during the stream, and what the nodes used: %s", line)
	}
	if timed := sum.Phases["front lookup_request"].Count; timed == 0 || timed > 400 {
		t.Errorf("the front timed %v requests in a step of 400 lookups: %s", timed, line)
	}
}
