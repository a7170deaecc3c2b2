package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// startSite returns an indexer that holds "site:ab", of which a must stay, and the folder that published it.
func startSite(t *testing.T) (*indexer, string) {
	t.Parallel()
	x, dir := newIndexer(t), t.TempDir()
	x.publish(0, "", dir, "--context site", "ab")
	x.with(func() { x.stays = "a" })
	return x, dir
}

func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	check(os.CopyFS(to, os.DirFS(dir)))
	return to
}

// cutReplacement kills a replacement of site by "ac" while the index waits at an addition to a context that starts with prefix.
func (x *indexer) cutReplacement(dir, prefix string) {
	x.passOver(prefix, "waiting")
	run := startDaemon(x.t, append([]string{localtest.Binary(x.t)}, x.argv(dir, "--context site --replace", "ac")...)...)
	run.await("(?m)^(waiting|pending)")
	_ = run.stop(syscall.SIGKILL)
	x.passOver("", "")
}

func TestAReplacementThatIsPassedOverWithdrawsNothing(t *testing.T) {
	for prefix, left := range map[string]string{"replacing-": "site:ab", "site": "replacing:ac"} {
		t.Run(prefix, func(t *testing.T) {
			x, dir := startSite(t)
			x.passOver(prefix, "skipped")
			x.publish(2, `skipped.*"site" is not as published`, dir, "--context site --replace", "ac")
			x.passOver("", "")
			x.publish(2, `"site" is not as published`, dir, "", "")
			x.expect(left)
			x.publish(0, "", dir, "--context site --replace", "ad")
			x.expect("site:ad")
		})
	}
}

func TestAnyRunContinuesAReplacement(t *testing.T) {
	for _, prefix := range []string{"replacing-", "site"} {
		for _, next := range []struct{ flags, content, want string }{
			{"", "", "site:ac"},
			{"--context docs", "d", "docs:d site:ac"},
			{"--context site", "d", "site:acd"},
			{"--context site --replace", "ad", "site:ad"},
			{"--context site --remove", "", ""},
		} {
			t.Run(prefix+next.flags, func(t *testing.T) {
				x, dir := startSite(t)
				x.cutReplacement(dir, prefix)
				if next.want == "" {
					x.with(func() { x.stays = "" })
				}
				x.publish(0, "", dir, next.flags, next.content)
				x.expect(next.want)
			})
		}
	}
}

func TestACopyOfTheFolderFromAroundAReplacement(t *testing.T) {
	t.Run("from before", func(t *testing.T) {
		x, dir := startSite(t)
		backup := copyOf(t, dir)
		x.cutReplacement(dir, "site")
		x.publish(0, "may be all that holds", backup, "", "")
		x.expect("replacing:ac")
		x.publish(0, "", backup, "--context site --replace", "ab")
		x.expect("site:ab")
	})
	t.Run("from its first stage", func(t *testing.T) {
		x, dir := startSite(t)
		x.cutReplacement(dir, "replacing-")
		backup := copyOf(t, dir)
		x.publish(0, "", dir, "", "")
		x.publish(0, "", backup, "", "")
		x.expect("site:ac")
	})
	t.Run("of the key alone", func(t *testing.T) {
		x, dir := startSite(t)
		x.cutReplacement(dir, "site")
		check(os.RemoveAll(filepath.Join(dir, "v1")))
		x.publish(0, "may be all that holds", dir, "--context site", "d")
		x.expect("replacing:ac site:d")
		x.with(func() { x.stays = "" })
		x.publish(0, "", dir, "--context site --remove", "")
		x.expect("")
	})
}

func TestARunFailsWhileEarlierContentIsNotInForce(t *testing.T) {
	x, dir := startSite(t)
	x.passOver("docs", "skipped")
	x.publish(2, "skipped", dir, "--context docs", "d")
	x.publish(2, `"docs" is not as published`, dir, "--context site", "c")
	x.passOver("", "")
	x.publish(0, "", dir, "--context docs", "d")
	x.expect("docs:d site:abc")
}

func TestARunWithoutAChangeChecksTheWholeChain(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", dir, "--context docs", "d")
	x.passOver("site", "skipped")
	x.with(func() { // as an index that reads the chain again
		x.stays = ""
		x.forget()
		x.head = cid.MustParse(exampleCID)
	})
	x.publish(2, `"site" is not as published`, dir, "", "")
}

func TestAReplacementAtAnIndexerWithOnlyIPNIsRequests(t *testing.T) {
	t.Parallel()
	x, dir := newIndexer(t), t.TempDir()
	x.with(func() { x.plain = true })
	x.publish(0, "", dir, "--context site --timeout 20s", "ab")
	x.with(func() { x.stays = "a" })
	x.cutReplacement(dir, "replacing-")
	x.publish(0, "", dir, "", "")
	x.expect("site:ac")
	x.with(x.forget)
	x.publish(2, "would also get", dir, "", "")
}

func TestAReplacementAtAnIndexerThatAnswers404(t *testing.T) {
	t.Parallel()
	x, dir := newIndexer(t), t.TempDir()
	x.with(func() {
		x.refuse = func(r *http.Request) int {
			if r.URL.Path == "/announce" || strings.HasPrefix(r.URL.Path, "/sync/status/ad/") {
				return 0
			}
			return http.StatusNotFound
		}
	})
	x.publish(0, "", dir, "--context site", "ab")
	x.with(func() { x.stays = "a" })
	x.cutReplacement(dir, "replacing-")
	x.publish(0, "", dir, "", "")
	x.expect("site:ac")
	x.with(x.forget)
	x.publish(2, "would also get", dir, "", "")
}
