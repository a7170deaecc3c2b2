package test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// keysInChanges is keysInBases for the files of changes. An entry without a value is a denial.
func keysInChanges(c *local.Cluster) map[index.Key]int {
	counts := map[index.Key]int{}
	for _, path := range must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/changes/*/*/[0-9][0-9][0-9]"))) {
		file := must(os.ReadFile(path))
		for _, change := range must(export.ReadChanges(must(export.Open(export.Signer(file), must(filepath.Rel(c.ExportDir(), path)), file, new(export.Changes))))) {
			for _, run := range change.Runs {
				for i := 0; run.ValueSize > 0 && i < run.Len(); i++ {
					counts[run.Key(i)]++
				}
			}
		}
	}
	return counts
}

// It also has what any fix must keep: no copy says "nobody" after an allow. See journal/denied-changes.md.
func TestKnownIssueTheChangesHaveDeniedContentThatIsAdvertisedLater(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p, from := newProvider(t, "", c.URLs(auth.Ingest)[0]), c.URLs(local.Export)[0]
	hashes := p.hashes(2)
	copies := []*local.Process{startCopy(t, c, "copy", from), startCopyOf(t, localtest.SeventhRelease.Binary(t), c, "old", from)}
	awaitCopy(t, copies[0])
	succeed(t, "content", "deny", cidOf(hashes[0]), "--dir", c.Dir)
	p.add("c", "m", hashes)
	p.publish()
	for _, each := range copies {
		awaitCopy(t, each)
		newReader(t, []string{each.URL}).expectDenied(hashes[0])
	}
	counts := keysInChanges(c)
	if counts[seal.ContentHash(hashes[1]).Second().Key()] == 0 {
		t.Fatal("the changes lack content that is not denied")
	} else if counts[seal.ContentHash(hashes[0]).Second().Key()] == 0 {
		t.Error("the bug is gone: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	succeed(t, "content", "allow", cidOf(hashes[0]), "--dir", c.Dir)
	for _, each := range copies {
		t.Log("asking", each.Name)
		awaitCopy(t, each)
		newReader(t, []string{each.URL}).expect(hashes, p.record("c", "m"))
	}
}

// In a large index a slot has megabytes, so a repair takes as long as the link needs. Here
// the link passes four slots a second, and the copy's clock runs faster, so that 60 slots stand for 600.
func TestKnownIssueALargeAllowMakesACopyRefuseEveryLookup(t *testing.T) {
	t.Parallel()
	const speed = 10
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, order := p.hashes(60), []string{"--dir", c.Dir}
	for _, hash := range hashes {
		order = append(order, cidOf(hash))
	}
	p.add("c", "m", hashes)
	p.publish()
	succeed(t, append([]string{"content", "deny"}, order...)...)
	awaitBase(t, c)

	began, link := time.Now(), startMiddleman(t, c.URLs(local.Export)...)
	copied := must(localcopy.Open(t.Context(), localcopy.Options{
		From: link.URL, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Now: func() time.Duration { return speed * time.Since(began) },
	}))
	t.Cleanup(func() { copied.Close() })
	inBackground(t, func(ctx context.Context) { check(copied.Run(ctx, must(net.Listen("tcp", "127.0.0.1:0")))) })
	localtest.Eventually(t, copied.Ready)

	var sending sync.Mutex
	delay := func(r *http.Request, reply []byte, _ [][]byte) []byte {
		if r.URL.Path == export.SlotsPath {
			sending.Lock()
			defer sending.Unlock()
			time.Sleep(time.Second / 4)
		}
		return reply
	}
	link.tamper.Store(&delay)
	succeed(t, append([]string{"content", "allow"}, order...)...)
	allowedAt := time.Now()
	for copied.Lag() >= speed*time.Since(allowedAt) { // until it shows the allow
		if err := copied.Ready(); err != nil && copied.Progress().Stage == localcopy.Repairing {
			t.Logf("expected failure, after %d requests for slots: %v", link.count(http.MethodPost+" "+export.SlotsPath), err)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	t.Error("the bug is gone: make this an ordinary test, and take it out of docs/known-issues.md")
}
