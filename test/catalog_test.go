package test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// succeed runs a command that must work, and returns its output.
func succeed(t *testing.T, args ...string) string {
	t.Helper()
	result := hushdex(t, args...)
	if result.code != 0 {
		t.Fatalf("%q: %+v", args, result)
	}
	return result.stdout
}

func destroy(processes ...*local.Process) {
	for _, p := range processes {
		p.Kill()
		check(os.RemoveAll(p.Dir))
	}
}

func startAll(t testing.TB, processes ...*local.Process) {
	t.Helper()
	for _, p := range processes {
		check(p.Start())
	}
	for _, p := range processes {
		localtest.Eventually(t, func() error { return p.WaitReady(t.Context()) })
	}
}

func TestCatalogIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	members, r := c.Role(auth.Catalog), newReader(t, append(c.URLs(auth.Node), c.URLs(local.Front)...))
	p, denied := newProvider(t, "", c.URLs(auth.Ingest)[0]), newProvider(t, "denied", "")
	before, after := p.hashes(100), p.hashes(100)
	succeed(t, "provider", "deny", "--unseen", denied.id.String(), "--dir", c.Dir)
	p.add("films", "m1", before)
	p.publish()

	t.Log("nodes that have not moved on keep their data")
	backup := filepath.Join(t.TempDir(), "catalog.backup")
	for _, worker := range c.Role(auth.Ingest) {
		worker.Stop()
	}
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	if refused := hushdex(t, "catalog", "restore", "--accept-rollback", backup, "--dir", members[0].Dir); refused.code == 0 {
		t.Fatal("a restore overwrote a running member")
	}
	destroy(members...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", members[0].Dir)
	startAll(t, c.Processes...)
	p.add("music", "m2", after)
	p.publish()
	r.expect(before, p.record("films", "m1"))
	r.expect(after, p.record("music", "m2"))

	t.Log("now they have, so the same backup makes empty nodes ingest everything again, unannounced")
	destroy(c.Processes...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", members[1].Dir, "--reindex", "--same-index")
	nodes, workers := c.Role(auth.Node), c.Role(auth.Ingest)
	for _, node := range append(nodes, c.Role(local.Front)...) {
		check(node.Start())
	}
	startAll(t, members...)
	if early := hushdex(t, "catalog", "open", "--dir", c.Dir); early.code == 0 || !strings.Contains(early.stderr, p.id.String()) {
		t.Fatalf("the index opened with a chain missing: %+v", early)
	}
	startAll(t, workers...)
	p.await(p.head, "acknowledged")
	for _, reader := range r.clients {
		if records, err := reader.Find(t.Context(), before[0]); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("a closed index gave %v, %v", records, err)
		}
	}
	if status := hushdex(t, "status", "--dir", c.Dir); !strings.Contains(status.stdout, "catalog open") {
		t.Fatalf("the status does not say why: %+v", status)
	}
	succeed(t, "catalog", "open", "--dir", c.Dir)
	r.expect(before, p.record("films", "m1"))
	r.expect(after, p.record("music", "m2"))
	if status := succeed(t, "provider", "status", denied.id.String(), "--dir", c.Dir); !strings.Contains(status, "denied") {
		t.Fatalf("the policy was lost:\n%s", status)
	}
}

func TestALedgerOfAnotherVersionIsRefused(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	members, p := c.Role(auth.Catalog), newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("films", "m", p.hashes(3))
	p.publish()
	backup := filepath.Join(t.TempDir(), "catalog.backup")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	destroy(members...)

	const want = "the catalog's ledger has version 99"
	check(raftlog.Restore(vfs.Default, members[0].Dir, bytes.NewReader(must(os.ReadFile(backup))), func(w table.Writer) error {
		space := []byte{table.LedgerSpace}
		w.Scan(space, table.PrefixEnd(space), func(key, row []byte) bool {
			w.Set(key, append([]byte{99}, row[1:]...))
			return true
		})
		if err := ledger.ForgetIngested(w); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a restore with --reindex gave %v", err)
		}
		return nil
	}))
	if o := hushdex(t, members[0].Argv[1:]...); o.code != 2 || !strings.Contains(o.stderr, want) || strings.Contains(o.stderr, "panic") {
		t.Fatalf("%+v", o)
	}
}

func TestDeadMemberIsReplacedAtANewAddress(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	members, p := c.Role(auth.Catalog), newProvider(t, "", c.URLs(auth.Ingest)[0])
	dead, restarted, hashes := members[0], members[1], p.hashes(100)
	p.add("films", "m1", hashes)
	p.publish()

	t.Log("a member that restarts meanwhile needs the operator's word")
	destroy(dead)
	restarted.Kill()
	check(restarted.Start())
	cure := "--gone " + dead.Mesh
	awaitStatus(t, c, 2, "(?s)"+cure+".*node-3.*"+p.id.String())
	page := startDaemon(t, localtest.Binary(t), "status", "--dir", c.Dir, "--listen", "127.0.0.1:0").await(`http://\S+/`)
	shown := string(must(get(page)).body)
	for place, text := range map[string]string{"/ready": string(must(get(restarted.URL + "/ready")).body), "the log": restarted.LogTail(), "the page": shown} {
		if !strings.Contains(text, cure) {
			t.Errorf("%s does not say %s:\n%s", place, cure, text)
		}
	}
	if !strings.Contains(shown, "node-3") || !strings.Contains(shown, p.id.String()) || metric(restarted.URL, "hushdex_catalog_awaited_members") != 1 {
		t.Errorf("the page lacks a table, or the metric is not set:\n%s", shown)
	}
	restarted.Kill()
	restarted.Argv = append(restarted.Argv, "--gone", dead.Mesh)
	startAll(t, restarted)

	oldAddr, newAddr := dead.Mesh, c.SpareAddr(0)
	if refused := hushdex(t, "catalog", "replace", oldAddr, newAddr, "--dir", c.Dir); !strings.Contains(refused.stderr, "start it first") {
		t.Fatalf("a member that is not running was added: %+v", refused)
	}
	dead.Argv = slices.Clone(dead.Argv)
	for i, arg := range dead.Argv {
		dead.Argv[i] = strings.ReplaceAll(arg, oldAddr, newAddr)
	}
	check(dead.Start())
	localtest.Eventually(t, func() error { _, err := get(dead.URL + "/health"); return err })
	if list := succeed(t, "catalog", "replace", oldAddr, newAddr, "--dir", c.Dir); !strings.Contains(list, newAddr) || strings.Contains(list, oldAddr) {
		t.Fatal(list)
	}
	startAll(t, dead)

	t.Log("the new member now makes a majority")
	restarted.Stop()
	p.add("films", "m2", nil)
	p.publish()
	readerOf(t, c).expect(hashes, p.record("films", "m2"))
}
