package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hushdex/hushdex/internal/export"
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
