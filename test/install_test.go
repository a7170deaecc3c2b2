//go:build install

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// shell runs a script, whose arguments are $1 and so on, for as long as a build from nothing takes.
func shell(t *testing.T, script string, args ...string) {
	t.Helper()
	if output, err := exec.Command("bash", append([]string{"-euc", script, "-"}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestInstall(t *testing.T) {
	checkout := must(filepath.Abs(".."))
	for name, script := range map[string]string{
		"from an archive": `archive=$("$1/deploy/release" .); sha256sum -c "$archive.sha256"; tar -xzf "$archive"; cp hushdex-*/hushdex "$2"`,
		"from a clone":    `git clone -q "file://$1" clone; cd clone; GOBIN=$2 go install -buildvcs=true ./cmd/hushdex`,
	} {
		t.Run(name, func(t *testing.T) {
			bin, scratch := t.TempDir(), t.TempDir()
			shell(t, `cd "$3"; `+script, checkout, bin, scratch)
			check(os.RemoveAll(scratch))
			t.Setenv("PATH", bin+":/usr/bin:/bin")

			if o := run(t, "hushdex", "--version"); !strings.HasPrefix(o.stdout, "hushdex version v") {
				t.Errorf("--version: %+v", o)
			}
			shell(t, `source <(hushdex completion bash); complete -p hushdex; hushdex __complete stat | grep ^status`)
			pasteDemoLine(t, startDaemon(t, "hushdex", "up", "--demo", "--dir", "demo", "--base-port", strconv.Itoa(reservePorts(t))))
		})
	}
}
