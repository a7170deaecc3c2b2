package test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// Every later release must restore the archives in testdata/archives. Never replace those that a release wrote.
var saveArchives = flag.String("save-archives", "", "write archives to testdata/archives, under this `name`")

// savedAnswers is a file beside a saved archive's objects.
type savedAnswers struct {
	// Key stands for the credential, which would expire.
	Key     archive.Key
	Records map[string][]string
	Denied  []multihash.Multihash
}

const answersFile = "answers.json"

func TestSavedArchivesAreRestored(t *testing.T) {
	t.Parallel()
	if *saveArchives != "" {
		saveArchive(t, index.Compact)
		saveArchive(t, index.IPNI)
	}
	for _, file := range must(os.ReadDir("testdata/archives")) {
		t.Run(file.Name(), func(t *testing.T) {
			t.Parallel()
			saved, answers := must(zip.OpenReader(filepath.Join("testdata/archives", file.Name()))), savedAnswers{}
			defer saved.Close()
			format, _, _ := strings.Cut(file.Name(), "-")
			c := startArchived(t, local.Options{Nodes: 3, Format: index.Format(format)})
			destroy(c.Processes...)
			check(errors.Join(os.RemoveAll(c.folder), os.CopyFS(c.folder, saved), json.Unmarshal(must(fs.ReadFile(saved, answersFile)), &answers)))
			check(must(archive.New(must(objects.Open(t.Context(), c.url))).Unlock(t.Context(), &answers.Key)).StoreKey(t.Context(), c.key()))
			c.offline(0, "can be restored", "archive", "verify")
			c.offline(0, "operator: content deny", "archive", "log")
			c.restore(0, "Restored the catalog")
			startAll(t, c.Processes...)
			c.r.expectDenied(answers.Denied...)
			for hash, records := range answers.Records {
				c.r.expect([]multihash.Multihash{must(multihash.FromB58String(hash))}, records...)
			}
		})
	}
}

// saveArchive writes one with large and small contexts, updates, removals and takedowns, both in its copy and in its log.
func saveArchive(t *testing.T, format index.Format) {
	c := startArchived(t, local.Options{Nodes: 3, Format: format})
	p, answers := c.p, savedAnswers{Key: *c.key(), Records: map[string][]string{}}
	expect := func(hashes []multihash.Multihash, records ...string) {
		for _, hash := range hashes {
			answers.Records[hash.B58String()] = records
		}
	}
	c.order(0, "", "catalog", "small-contexts", "4")
	for _, where := range []string{"copied ", "logged "} {
		for class, size := range map[string]int{"small": 2, "large": 20} {
			kept, removed, denied := p.hashes(size), p.hashes(size), p.hashes(1)
			p.add(where+class, "old", append(denied, kept...))
			p.add(where+class+", removed", "old", removed)
			p.publish()
			c.order(0, "Denied: 1", "content", "deny", cidOf(denied[0]))
			expect(kept, p.record(where+class, "new"))
			expect(removed)
			answers.Denied = append(answers.Denied, denied[0])
		}
		if where == "copied " {
			c.copyTableAgain()
			c.order(0, "whole new copy", "archive", "snapshot")
		}
	}
	for _, id := range []string{"copied small", "copied large", "logged small", "logged large"} {
		p.add(id, "new", nil)
		p.remove(id + ", removed")
	}
	p.publish()
	c.Close()
	check(os.WriteFile(filepath.Join(c.folder, answersFile), must(json.Marshal(answers)), 0o600))
	file := must(os.Create(filepath.Join("testdata/archives", string(format)+"-"+*saveArchives+".zip")))
	w := zip.NewWriter(file)
	check(errors.Join(w.AddFS(os.DirFS(c.folder)), w.Close(), file.Close()))
}
