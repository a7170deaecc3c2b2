//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// asLab makes the test's own program run as the command.
const asLab = "HUSHDEX_TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		main()
		return
	}
	localtest.Main(m)
}

type result struct {
	Wrong, Readers int
	Lookups        struct{ Offered, Timely, Slow int }
}

// start runs a command until the test ends. The function that it returns waits for the command's result.
func start(t *testing.T, env string, args ...string) func() (result, []byte) {
	t.Helper()
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asLab+"=1", env), t.Output()
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()
	})
	return func() (r result, line []byte) {
		t.Helper()
		line, _ = bufio.NewReader(stdout).ReadBytes('\n')
		if err := json.Unmarshal(line, &r); err != nil {
			t.Fatalf("%s gave no result: %v", args[0], err)
		}
		return r, line
	}
}

// The steps are those of the lab's page, with processes for machines.
func TestOneWorkloadOnManyMachines(t *testing.T) {
	t.Parallel()
	const parts = 2
	cluster, dir := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2, TLS: true}), t.TempDir()
	trust := "SSL_CERT_FILE=" + cluster.CertificateFile()
	var urls []string
	for i := range parts {
		urls = append(urls, "http://"+cluster.SpareAddr(i))
		start(t, trust, "providers", "--part", fmt.Sprint(i, "/", parts), "--hashes", "8192", "--contexts", "500", "--providers", "20",
			"--stream", "100000", "--ingest-rate", "0", "--duration", "1ms", "--stay", "--bookmarks", filepath.Join(dir, strconv.Itoa(i)),
			"--listen", cluster.SpareAddr(i), "--ingest", strings.Join(cluster.URLs(auth.Ingest), ","))()
	}

	publishers, begin := strings.Join(urls, ","), strconv.FormatInt(time.Now().Unix()+15, 10)
	var records []string
	var readers []func() (result, []byte)
	for i := range parts {
		records = append(records, filepath.Join(dir, fmt.Sprint("reader-", i)))
		readers = append(readers, start(t, trust, "load", "--part", fmt.Sprint(i, "/", parts), "--publishers", publishers,
			"--find", strings.Join(cluster.PublicURLs(), ","), "--rate", "200", "--app-share", "0.5", "--clients", "3", "--apps", "20",
			"--recent", "0.2", "--start", begin, "--duration", "2s", "--record", records[i]))
	}
	_, played := start(t, trust, "play", "stream", "--publishers", publishers, "--ingest-rate", "500", "--duration", "17s")()
	stream := filepath.Join(dir, "stream")
	if err := os.WriteFile(stream, played, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, wait := range readers {
		wait()
	}

	sum, line := start(t, trust, append([]string{"sum", "--stream", stream}, records...)...)()
	if got := sum.Lookups; sum.Wrong != 0 || sum.Readers != parts || got.Offered != 400 || got.Timely+got.Slow != 400 {
		t.Errorf("want 400 right answers from two readers: %s", line)
	}
}
