package test

import (
	"archive/zip"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func chainFile(dir, name string) string {
	return filepath.Join(must(filepath.Glob(filepath.Join(dir, "v1", "*")))[0], name)
}

// Each release ran, in an empty folder: site gets a and b over HTTP, gone gets g and is removed, and site is replaced by a and c.
func TestPublishFoldersOfEveryReleaseGoOn(t *testing.T) {
	for _, release := range []string{"92966d8", "1f2b03a", "202b94c"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			x, dir := newIndexer(t), t.TempDir()
			archive := must(zip.OpenReader(filepath.Join("testdata", "publish", release+".zip")))
			defer archive.Close()
			check(os.CopyFS(dir, archive))
			x.publish(0, `its chain at \S+/http\n`, dir, "--share-chain", "") // at the bare URL, where its indexes look
			x.expect("site:ac")
			x.with(func() { x.stays = "a" })
			x.publish(0, "", dir, "--context site --replace", "ad")
			x.expect("site:ad")
			x.expectHTTP()
		})
	}
}

func (x *indexer) expectHTTP() {
	x.t.Helper()
	x.with(func() {
		if got := string(x.metadata["site"]); got != "\xa0\x12\x00" {
			x.t.Errorf("the metadata is %x", got)
		}
	})
}

func TestAnOlderFolderKeepsTheProtocol(t *testing.T) {
	x, dir := startSite(t)
	backup := copyOf(t, dir)
	x.publish(0, "", dir, "--context site --protocol http", "a")
	x.publish(0, "forks", backup, "--context docs", "d")
	x.publish(0, "", backup, "--context site", "c")
	x.expectHTTP()
}

// startReading returns once a command reads its standard input, which has the given text and stays open.
func startReading(t *testing.T, text string, args ...string) (*exec.Cmd, *os.File) {
	r, w, err := os.Pipe()
	check(err)
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	cmd.Stdin = r
	check(cmd.Start())
	check(r.Close())
	t.Cleanup(func() { w.Close() })
	must(w.WriteString(strings.Repeat(text+"\n", 1<<18/len(text)))) // more than a pipe holds
	return cmd, w
}

func TestASlowRunKeepsAProtocolThatWasSetMeanwhile(t *testing.T) {
	x, dir := startSite(t)
	slow, input := startReading(t, letters("c")[0], x.argv(dir, "--context site -", "")...)
	x.publish(0, "", dir, "--context site --protocol http", "a")
	check(input.Close())
	check(slow.Wait())
	x.expect("site:abc")
	x.expectHTTP()
}

func TestAnInterruptedListIsNotPublished(t *testing.T) {
	x, dir := startSite(t)
	before := string(must(os.ReadFile(chainFile(dir, "head"))))
	for range 20 {
		run, input := startReading(t, letters("b")[0], x.argv(dir, "--context site --replace -", "")...)
		check(run.Process.Signal(os.Interrupt))
		check(input.Close())
		if run.Wait() == nil || string(must(os.ReadFile(chainFile(dir, "head")))) != before {
			t.Fatal("a part of the list was published")
		}
	}
}

func TestTheFirstInterruptEndsAWaitForInput(t *testing.T) {
	x, dir := startSite(t)
	for _, args := range [][]string{x.argv(dir, "--context site -", ""), {"find", "--index", x.url}} {
		run, _ := startReading(t, exampleCID, args...)
		check(run.Process.Signal(os.Interrupt))
		ended := make(chan int, 1)
		go func() {
			_ = run.Wait() // its code is checked below
			ended <- run.ProcessState.ExitCode()
		}()
		localtest.Eventually(t, func() error {
			if len(ended) == 0 {
				return fmt.Errorf("%s still waits", args[0])
			}
			return nil
		})
		if code := <-ended; code != 2 {
			t.Errorf("%s ended with %d", args[0], code)
		}
	}
}

func TestAFolderWithoutItsHeadsBlockGoesOn(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", dir, "--context docs", "d")
	backup := copyOf(t, dir)
	x.publish(0, "", dir, "--context new", "n")
	check(os.WriteFile(chainFile(backup, "head"), must(os.ReadFile(chainFile(dir, "head"))), 0o600))
	x.publish(0, "lacks its newest", backup, "--context site", "c")
	x.with(x.forget)
	x.publish(0, "", backup, "--share-chain", "")
	x.expect("docs:d site:abc")
}

func TestAFolderDoesNotAnswerAnotherFoldersIndex(t *testing.T) {
	x, dir := startSite(t)
	staging := newIndexer(t)
	listen := "--listen 127.92.96.9:9296"
	x.publish(0, "", dir, listen, "")
	flags := listen + " --serve --context trial --key " + filepath.Join(dir, "key")
	startDaemon(t, append([]string{localtest.Binary(t)}, staging.argv(t.TempDir(), flags, "t")...)...).await("Acknowledged")
	x.with(func() {
		if head, _ := x.client.Head(t.Context(), cid.Undef); head.Defined() {
			t.Error("the first index was given the head of the second's chain")
		}
	})
}

func TestAnIndexThatCannotSayWhoItIsGetsNoAnnounce(t *testing.T) {
	x, dir := startSite(t)
	x.with(func() {
		x.forget()
		x.refuse = func(r *http.Request) int {
			if strings.HasPrefix(r.URL.Path, "/sync/status/12D3") {
				return http.StatusBadGateway
			}
			return 0
		}
	})
	x.publish(2, "is saved", dir, "--context site --protocol bitswap", "c")
	x.expect("")
}

func TestServeOutlastsFailures(t *testing.T) {
	x, dir := startSite(t)
	x.with(func() {
		x.refuse = func(r *http.Request) int {
			if r.URL.Path == "/announce" {
				return http.StatusServiceUnavailable
			}
			return 0
		}
	})
	if o := hushdex(t, x.argv(dir, "--context docs", "d")...); o.code != 2 || len(o.stderr) > 2000 || strings.Contains(o.stderr, "\x1b") {
		t.Errorf("a refused announce gave status %d and %d bytes: %.300q", o.code, len(o.stderr), o.stderr)
	}
	serve := startDaemon(t, append([]string{localtest.Binary(t)}, x.argv(dir, "--serve --timeout 2s", "")...)...)
	serve.await("(?s)503.*still served")
	x.passOver("docs", "waiting")
	x.with(func() { x.refuse = nil })
	serve.await("no acknowledgement within")
	x.passOver("", "")
	serve.await("Acknowledged")
	check(serve.stop(syscall.SIGTERM))
	x.expect("docs:d site:ab")
}

func TestARunWithNothingNewWritesNothing(t *testing.T) {
	x, dir := startSite(t)
	before := must(os.Stat(chainFile(dir, "indexes.json")))
	held := must(os.Open(chainFile(dir, "indexes.json"))) // so that no new file gets its number
	defer held.Close()
	x.publish(0, "", dir, "", "")
	if !os.SameFile(before, must(os.Stat(chainFile(dir, "indexes.json")))) {
		t.Error("the audience was written again, which fails on a full disk")
	}
}

func TestServeOutlastsA404AtItsStart(t *testing.T) {
	x, dir := startSite(t)
	x.with(func() {
		x.announces = 0
		x.refuse = func(r *http.Request) int {
			if r.URL.Path == "/announce" {
				return 0
			}
			return http.StatusNotFound
		}
	})
	serve := startDaemon(t, append([]string{localtest.Binary(t)}, x.argv(dir, "--serve", "")...)...)
	serve.await("still served")
	x.with(func() {
		if x.refuse = nil; x.announces > 0 {
			t.Error("an index that may be another got an announce")
		}
	})
	serve.await("Acknowledged")
	check(serve.stop(syscall.SIGTERM))
}
