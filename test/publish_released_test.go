package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// The copy of the folder is from before a first stage was sent again. The second stage then waits at the quota, so only the temporary context has the content.
func TestNoReleaseEmptiesAContextFromACopyOfAFolderThatHasSinceMadeRoom(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]func(testing.TB) string{
		"this": localtest.Binary, "ab2859b0": localtest.SixthRelease.Binary, "7273c2bc": localtest.SeventhRelease.Binary,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := localtest.Start(t, local.Options{Nodes: 3}), t.TempDir()
			var cids []string
			for i := range 100 {
				cids = append(cids, cidOf(must(multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1))))
			}
			worker, ingest := c.Role(auth.Ingest), c.URLs(auth.Ingest)[0]
			id := publishWith(t, c, dir, "--context", "site", cids[0])
			succeed(t, "provider", "quota", id, "--hashes", "150", "--dir", c.Dir)
			for _, p := range worker {
				p.Kill()
			}
			for _, size := range []int{30, 31, 100} {
				ends(t, 2, "is saved", slices.Concat([]string{"publish", "--ingest", ingest, "--dir", dir, "--context", "site", "--replace", "--protocol", "bitswap", "--timeout", "1s"}, cids[:size])...)
			}
			backup := copyOf(t, dir)
			for _, p := range worker {
				check(p.Start())
			}
			check(c.WaitReady(t.Context()))

			newer := startDaemon(t, localtest.Binary(t), "publish", "--ingest", ingest, "--dir", dir)
			localtest.Eventually(t, func() error {
				r, err := get(ingest + "/providers/" + id + "/contexts")
				if err != nil || r.StatusCode != http.StatusOK || strings.Count(string(r.body), `"Hashes"`) != 1 || !strings.Contains(string(r.body), `"Hashes":100`) {
					return fmt.Errorf("the contexts are %s: %w", r.body, err)
				}
				return nil
			})
			_ = newer.stop(syscall.SIGKILL)
			expectFound(t, c, true, cids[0], cids[99])

			o := run(t, program(t), "publish", "--ingest", ingest, "--dir", backup)
			if t.Logf("%+v", o); o.code == 0 {
				t.Error("it reports a replacement that has not ended as done")
			}
			expectFound(t, c, true, cids[0], cids[99])

			publishWith(t, c, backup, slices.Concat([]string{"--context", "site", "--replace"}, cids[:20])...)
			expectFound(t, c, true, cids[0])
			expectFound(t, c, false, cids[99])
		})
	}
}
