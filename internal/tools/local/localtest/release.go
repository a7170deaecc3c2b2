package localtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/version"
)

// A Release is one from which a cluster must upgrade without stopping.
type Release struct {
	Commit string
	// Version is the cluster version that it runs at.
	Version uint64
	build   func() error
}

// These are those releases.
var (
	SixthRelease   = newRelease("ab2859b0", version.Sixth)
	SeventhRelease = newRelease("7273c2bc", version.Seventh)
)

func newRelease(commit string, version uint64) Release {
	return Release{commit, version, sync.OnceValue(func() error {
		const script = `mkdir "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -xC "$1" && go build -C "$1" -o . ./cmd/hushdex`
		if output, err := exec.Command("sh", "-c", script, commit, filepath.Join(binaries, commit)).CombinedOutput(); err != nil {
			return fmt.Errorf("build release %s: %w\n%s", commit, err, output)
		}
		return nil
	})}
}

// Binary returns the path of the release's hushdex. It is built from git's history, unless a variable names its folder, as for test/finds.
func (r Release) Binary(t testing.TB) string {
	t.Helper()
	variable := "OLD_BIN_" + strings.ToUpper(r.Commit[:7])
	if dir := os.Getenv(variable); dir != "" {
		return filepath.Join(dir, "hushdex")
	}
	if exec.Command("git", "cat-file", "-e", r.Commit+"^{commit}").Run() != nil {
		t.Skipf("this checkout's history lacks release %s: fetch it, or set %s to a folder with that release's hushdex", r.Commit, variable)
	}
	if err := r.build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binaries, r.Commit, "hushdex")
}
