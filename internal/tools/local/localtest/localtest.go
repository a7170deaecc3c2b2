// Package localtest gives tests a cluster of real processes.
package localtest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// Timeout is how long a test waits for something that should happen. It allows for a small, busy machine.
var Timeout = unlessRace(90*time.Second, 5*time.Minute)

// unlessRace chooses by whether the race detector is on, under which work takes about seven times as long.
func unlessRace[T any](usual, slowed T) T {
	if race.Enabled {
		return slowed
	}
	return usual
}

const command = "github.com/hushdex/hushdex/cmd/hushdex"

var (
	binaries string // set by Main
	build    = sync.OnceValue(func() error {
		if output, err := exec.Command("go", "build", "-race="+strconv.FormatBool(race.Enabled), "-o", binaries, command).CombinedOutput(); err != nil {
			return fmt.Errorf("build hushdex: %w\n%s", err, output)
		}
		// `go test` reuses a result unless a file that the test itself opened has changed.
		folders, err := exec.Command("go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", command).Output()
		for folder := range strings.Lines(string(folders)) {
			if _, err := os.ReadDir(strings.TrimSpace(folder)); err != nil {
				return err
			}
		}
		return err
	})
)

// Main is the TestMain of a package that uses Binary or Start. It fails
// the package if any process that the tests started has met a data race.
func Main(m *testing.M) {
	var err error
	binaries, err = os.MkdirTemp("", "hushdex-test")
	if err != nil {
		panic(err)
	}
	// Reports go to files, since tests kill processes and drop their output.
	reports := filepath.Join(binaries, "race")
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+reports); err != nil {
		panic(err)
	}
	// A test here runs a dozen processes, which mostly wait unless the detector slows them. The command line overrides this.
	cores := runtime.GOMAXPROCS(0)
	if err := flag.Set("test.parallel", strconv.Itoa(unlessRace(max(cores/2, 4), max(cores/4, 2)))); err != nil {
		panic(err)
	}
	code := m.Run()
	if err := errors.Join(racesIn(reports+".*"), os.RemoveAll(binaries)); err != nil {
		fmt.Println("FAIL:", err)
		code = 1
	}
	os.Exit(code)
}

// racesIn returns the race detector's reports as an error, or nil if there are none.
func racesIn(pattern string) error {
	files, err := filepath.Glob(pattern)
	for _, file := range files {
		report, readErr := os.ReadFile(file)
		err = errors.Join(err, readErr, fmt.Errorf("a process of the tests had a data race:\n%s", report))
	}
	return err
}

// Binary returns the path of a hushdex built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	if binaries == "" {
		t.Fatal("TestMain must call localtest.Main")
	}
	if err := build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binaries, "hushdex")
}

// Start returns a ready cluster that lasts as long as the test, and shows its
// logs if the test fails. It fills in o.Binary, and o.Dir if that is empty.
func Start(t testing.TB, o local.Options) *local.Cluster {
	t.Helper()
	o.Binary = Binary(t)
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	c, err := local.Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, p := range c.Processes {
				t.Logf("the end of %s's log:\n%s", p.Name, p.LogTail())
			}
		}
		c.Close()
	})
	return c
}

// Eventually calls check until it returns nil, and fails the test with its last error after Timeout.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", Timeout, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}
