package test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	cidlink "github.com/ipld/go-ipld-prime/linking/cid"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestForcedOpenThatIsRefusedSkipsNothing(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	backup := filepath.Join(t.TempDir(), "backup")
	unheard := newProvider(t, "unheard", "")
	succeed(t, "provider", "allow", unheard.id.String(), "--dir", c.Dir)
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	succeed(t, "content", "deny", exampleCID, "--dir", c.Dir)

	destroy(slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node))...)
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--keep", backup)
	for _, p := range slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node)) {
		check(p.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "status", "--dir", c.Dir).differs(1, "has undone") })
	// What is missing is listed as it is skipped.
	if r := hushdex(t, "catalog", "open", "--force", "--dir", c.Dir); r.differs(2, "has undone") != nil || strings.Contains(r.stderr, "Not back") {
		t.Fatalf("%+v", r)
	}
	ends(t, 0, "is open", "catalog", "open", "--force", "--accept-rollback", "--dir", c.Dir)
}

func TestARestoreDoesNotUndoAResetInSilence(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	backup, p := filepath.Join(t.TempDir(), "backup"), newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(10))
	p.publish()
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	succeed(t, "provider", "reset", "--forget", p.id.String(), "--dir", c.Dir)

	processes := slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node))
	destroy(processes...)
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", processes[0].Dir, "--reindex", "--keep", filepath.Join(c.Dir, "credentials", "admin", "orders"))
	for _, p := range processes {
		check(p.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(2, "undoes a rebuild") })
}

func TestOpenWaitsForAPublisherThatOnlyAWorkerRemembers(t *testing.T) { testOpenWaits(t, false) }

// Releases up to 949f21bb noted no more than that.
func TestOpenWaitsForAPublisherOfWhichAWorkerHasOnlyTheID(t *testing.T) { testOpenWaits(t, true) }

func testOpenWaits(t *testing.T, onlyIDs bool) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	late := newProvider(t, "late", c.URLs(auth.Ingest)[0])
	hashes := late.hashes(10)
	late.add("c", "m", hashes)
	late.publish()

	for _, worker := range c.Role(auth.Ingest) {
		worker.Kill()
		for _, notes := range must(filepath.Glob(filepath.Join(worker.Dir, "publishers-*"))) {
			if onlyIDs {
				check(os.WriteFile(notes, regexp.MustCompile(" .*").ReplaceAll(must(os.ReadFile(notes)), nil), 0o600))
			}
		}
	}
	late.faults.Store(cidlink.Link{Cid: late.head}, func() error { return errors.New("disk failure") })
	destroy(slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node))...)
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--keep", backup)
	for _, p := range c.Processes {
		check(p.Start())
	}
	for _, url := range c.URLs(auth.Ingest) {
		localtest.Eventually(t, func() error {
			r, err := get(url + "/ready")
			if err == nil && r.StatusCode != http.StatusOK {
				err = errors.New(string(r.body))
			}
			return err
		})
	}
	reason := "has not been read to its head"
	if onlyIDs {
		reason = "must announce again"
	}
	ends(t, 2, late.id.String()+".*"+reason, "catalog", "open", "--dir", c.Dir)
	if late.faults.Delete(cidlink.Link{Cid: late.head}); onlyIDs {
		late.publish()
	}
	localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(0, "is open") })
	readerOf(t, c).expect(hashes, late.record("c", "m"))
}

func TestAForcedIndexShowsAShortChainOnlyByName(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	backup, p := filepath.Join(t.TempDir(), "backup"), newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	late := newProvider(t, "late", c.URLs(auth.Ingest)[0])
	succeed(t, "provider", "allow-publisher", p.id.String(), late.id.String(), "--dir", c.Dir)
	late.add("own", "m", late.hashes(1)) // and it could have removed p's content
	late.publish()
	late.faults.Store(cidlink.Link{Cid: late.head}, func() error { return errors.New("disk failure") })

	for _, worker := range c.Role(auth.Ingest) {
		worker.Stop()
	}
	destroy(slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node))...)
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--keep", filepath.Join(c.Dir, "credentials", "admin", "orders"))
	for _, process := range slices.Concat(c.Role(auth.Catalog), c.Role(auth.Node)) {
		check(process.Start())
	}
	localtest.Eventually(t, func() error {
		return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(2, "have not said which publishers")
	})
	startAll(t, c.Role(auth.Ingest)...)
	p.await(p.head, "acknowledged")
	ends(t, 0, "Left out of answers: "+p.id.String(), "catalog", "open", "--force", "--dir", c.Dir)
	r := readerOf(t, c)
	r.expect(hashes)
	localtest.Eventually(t, func() error { // once its worker has given up the first try
		return hushdex(t, "provider", "status", p.id.String(), "--dir", c.Dir).differs(0, late.id.String()+" has not been read to its head")
	})
	succeed(t, "provider", "accept-rollback", p.id.String(), "--dir", c.Dir)
	r.expect(hashes, p.record("c", "m"))
}
