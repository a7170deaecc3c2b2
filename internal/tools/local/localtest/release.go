package localtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// LastRelease is the commit from which a cluster must upgrade without stopping.
const LastRelease = "ab2859b0"

var buildLastRelease = sync.OnceValue(func() error {
	const script = `mkdir "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -xC "$1" && go build -C "$1" -o . ./cmd/hushdex`
	if output, err := exec.Command("sh", "-c", script, LastRelease, filepath.Join(binaries, LastRelease)).CombinedOutput(); err != nil {
		return fmt.Errorf("build release %s: %w\n%s", LastRelease, err, output)
	}
	return nil
})

// LastReleaseBinary returns the path of that release's hushdex. It is built from git's history, unless a variable names its folder, as for test/finds.
func LastReleaseBinary(t testing.TB) string {
	t.Helper()
	variable := "OLD_BIN_" + strings.ToUpper(LastRelease[:7])
	if dir := os.Getenv(variable); dir != "" {
		return filepath.Join(dir, "hushdex")
	}
	if exec.Command("git", "cat-file", "-e", LastRelease+"^{commit}").Run() != nil {
		t.Skipf("this checkout's history lacks release %s: fetch it, or set %s to a folder with that release's hushdex", LastRelease, variable)
	}
	if err := buildLastRelease(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binaries, LastRelease, "hushdex")
}
