package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// awaitOnTerminal runs a command with a terminal as its standard error, until that has shown some text.
func awaitOnTerminal(t *testing.T, text string, args ...string) {
	t.Helper()
	fd := must(unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
	screen := os.NewFile(uintptr(fd), "screen")
	defer screen.Close()
	check(unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	check(unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: 24, Col: 80}))
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(fd, unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	cmd := exec.Command(localtest.Binary(t), args...)
	cmd.Stderr = terminal
	check(cmd.Start())
	terminal.Close()
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()

	check(screen.SetReadDeadline(time.Now().Add(localtest.Timeout)))
	for shown := new(strings.Builder); !strings.Contains(shown.String(), text); {
		if _, err := io.CopyN(shown, screen, 1); err != nil {
			t.Errorf("%s has shown only %q", args[0], shown)
			return
		}
	}
}

func TestProgressIsRedrawnOnATerminal(t *testing.T) {
	t.Parallel()
	const eraseLine = "\x1b[K"
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	awaitOnTerminal(t, eraseLine, "publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", t.TempDir(), "--context", "c", "--addr", "/dns4/a.example/tcp/1", exampleCID)
	awaitOnTerminal(t, eraseLine, "copy", "--from", c.URLs(local.Export)[0], "--dir", t.TempDir(), "--listen", "127.0.0.1:0")
}
