package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func (c *archivedCluster) segments() []string {
	return must(filepath.Glob(filepath.Join(c.folder, "log/*/*/[0-9][0-9][0-9]")))
}

// noteUntil has the operator make notes until the log has passed a position. An unverified log takes no step from a worker.
func (c *archivedCluster) noteUntil(t *testing.T, position uint64) {
	asRole(t, c.Cluster, auth.Admin, func(ctx context.Context, catalog *control.Client) {
		for uint64(c.status().Committed) <= position {
			for range 10 {
				must(wire.Client{Catalog: wire.Blocking(catalog)}.Send(time.Now(), &wire.Note{Text: "unacknowledged"})(ctx))
			}
		}
	})
}

func TestRolledBackMembersLeaveTheArchiveWhole(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	expectFirst := c.publish("first")
	for _, member := range c.members {
		member.Kill()
	}
	for _, member := range c.members {
		check(os.CopyFS(member.Dir+".snapshot", os.DirFS(member.Dir)))
	}
	startAll(t, c.members...)
	expectSecond := c.publish("second")
	archived := uint64(c.status().Committed)

	destroy(c.members...)
	for _, member := range c.members {
		check(errors.Join(os.Rename(member.Dir+".snapshot", member.Dir), member.Start()))
	}
	before := len(c.segments())
	c.noteUntil(t, archived+40)
	time.Sleep(2 * time.Second) // The archiver tries every second.
	if now := len(c.segments()); now != before {
		t.Errorf("%d segments have become %d", before, now)
	}
	awaitStatus(t, c.Cluster, 1, "the archive has changes up to position .* that this catalog lacks")

	c.loseCatalog()
	c.restore(0, "Restored the catalog")
	startAll(t, c.Processes...)
	expectFirst()
	expectSecond()
}

// copyTableAgain has the leader make one more copy, by hiding a part of the newest from a verification.
func (c *archivedCluster) copyTableAgain() (part string) {
	newestPart := func() string { return slices.Max(must(filepath.Glob(filepath.Join(c.folder, "table/*/*/000000")))) }
	old := newestPart()
	check(os.Rename(old, old+".hidden"))
	c.order(1, "is missing", "archive", "verify")
	check(os.Rename(old+".hidden", old))
	awaitStatus(c.t, c.Cluster, 0, "Healthy")
	return newestPart()
}

func TestARestoreFromTheOlderTableIsAsExact(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	expectFirst, early := c.publish("first"), len(c.segments())
	c.order(0, "Denied: 1", "content", "deny", exampleCID)
	part := c.copyTableAgain()
	expectSecond := c.publish("second")
	c.loseCatalog()
	c.p.goAway()
	check(os.Truncate(part, 100))

	t.Log("the newer manifest shows that the log went on")
	late := c.segments()[early:]
	for _, segment := range late {
		check(os.Rename(segment, segment+".hidden"))
	}
	c.restore(2, must(filepath.Rel(c.folder, late[0]))+" is missing")
	for _, segment := range late {
		check(os.Rename(segment+".hidden", segment))
	}

	c.restore(0, "Looking for an older copy")
	startAll(t, c.Processes...)
	expectFirst()
	expectSecond()
	c.r.expectDenied(cid.MustParse(exampleCID).Hash())
}

// hideArchive makes the archive's folder unusable.
func (c *archivedCluster) hideArchive() (putBack func()) {
	check(os.Rename(c.folder, c.folder+".away"))
	return func() { check(errors.Join(os.RemoveAll(c.folder), os.Rename(c.folder+".away", c.folder))) }
}

func TestOrdersThatTheArchiveLacksAreNotUndoneSilently(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(0, "the entries of", "archive", "verify") // A later copy would show the loss by itself.
	before := len(c.segments())
	c.order(0, "Denied: 1", "content", "deny", exampleCID)
	c.loseCatalog()
	for _, segment := range c.segments()[before:] {
		check(os.Remove(segment))
	}
	c.restore(2, "the archive ends at", "--reindex") // No node is left to refuse it.
	c.restore(2, "has lost its newest objects")      // nor if they are lost too
	c.offline(1, "has lost its newest objects", "archive", "verify")
	c.restore(0, "Repeat the last commands", "--accept-rollback")

	t.Log("the nodes, which hold the takedown, refuse the catalog")
	for _, p := range slices.Concat(c.members, c.Role(auth.Node)) {
		check(p.Start())
	}
	awaitStatus(t, c.Cluster, 1, "hold changes that the catalog lacks")
}

func TestARestoreHeedsADetachThatIsNotedBesideAdminOrders(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	putBack := c.hideArchive()
	order := exec.Command(localtest.Binary(t), "key", "rotate", "--dir", c.Dir) // It waits for the archive.
	check(order.Start())
	t.Cleanup(func() { _, _ = order.Process.Kill(), order.Wait() })
	localtest.Eventually(t, func() error { _, err := os.Stat(c.Admin().OrdersFile()); return err })
	check(order.Process.Kill())
	c.loseCatalog()
	putBack()
	c.restore(0, "Repeat the last commands")
	startAll(t, c.Processes...)

	putBack = c.hideArchive() // admin/orders has the lost order, so it is not replaced.
	c.order(0, "not marked as detached yet", "archive", "detach")
	c.loseCatalog()
	putBack()
	c.offline(1, "only an old backup", "archive", "verify")
}

func TestAnArchiveThatTheClusterHasLeftIsOnlyABackup(t *testing.T) {
	t.Parallel()
	t.Run("after a restore by mistake", func(t *testing.T) {
		t.Parallel()
		c := startArchived(t, local.Options{Nodes: 3})
		c.publish("first")
		c.offline(0, "Restored the catalog", "catalog", "restore", "--nodes-stopped", "--dir", t.TempDir())
		awaitStatus(t, c.Cluster, 1, "has taken this one's place")
		c.order(0, "", "archive", "detach")
		c.publish("second")()
		c.offline(1, "only an old backup", "archive", "verify")
	})
	t.Run("after a reindex", func(t *testing.T) {
		t.Parallel()
		c := startArchived(t, local.Options{Nodes: 3})
		c.publish("first")
		destroy(slices.Concat(c.members, c.Role(auth.Node))...)
		c.restore(0, "creates a new cluster", "--reindex")
		for _, member := range c.members {
			member.SetFlags("--archive", c.url+"-second")
		}
		for _, p := range slices.Concat(c.members, c.Role(auth.Node)) {
			check(p.Start())
		}
		localtest.Eventually(t, func() error {
			if o := hushdex(t, "catalog", "open", "--dir", c.Dir); o.code != 0 {
				return fmt.Errorf("%+v", o)
			}
			return nil
		})
		c.order(0, "Denied: 1", "content", "deny", exampleCID)
		c.loseCatalog()
		c.offline(1, "only an old backup", "archive", "verify")
		c.restore(2, "only an old backup", "--reindex")
		c.restore(0, "creates a new cluster", "--reindex", "--keep", c.Admin().OrdersFile())
	})
}

func TestVerifyNamesDamageToWhatOnlyGoingBackInTimeNeeds(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(0, "the entries of", "archive", "verify")
	older := filepath.Dir(slices.Min(must(filepath.Glob(filepath.Join(c.folder, "index/*/manifest")))))
	c.publish("second")
	c.order(0, "whole new copy", "archive", "snapshot")
	if o := hushdex(t, "archive", "verify", "--dir", c.Dir); o.code != 0 || o.stderr != "" {
		t.Fatalf("%+v", o)
	}
	for _, pattern := range []string{"slots-*/000000", "manifest"} {
		for _, victim := range must(filepath.Glob(filepath.Join(older, pattern))) {
			check(os.Truncate(victim, 100))
		}
		start, _, _ := strings.Cut(pattern, "*")
		want := "every earlier time: archive object " + must(filepath.Rel(c.folder, older)) + "/" + start
		c.order(1, want, "archive", "verify")
		c.offline(1, want, "archive", "verify")
		awaitStatus(t, c.Cluster, 1, want)
	}
}

func TestACopyOfTheEntriesShowsThatTheLogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(0, "the entries of", "archive", "verify")
	before := len(c.segments())
	c.publish("second")
	c.order(0, "whole new copy", "archive", "snapshot")
	destroy(c.Processes...)
	lost := c.segments()[before:]
	for _, segment := range lost {
		check(os.Remove(segment))
	}
	c.restore(2, must(filepath.Rel(c.folder, lost[0]))+" is missing")
}

func TestAnAttachLeavesTheOldBackupUntilItHasACopy(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(0, "", "archive", "detach")
	manifests := func() []string { return must(filepath.Glob(filepath.Join(c.folder, "table/*/manifest"))) }
	old := len(manifests())
	c.order(0, "attached, and complete", "archive", "attach")
	c.loseCatalog()
	for _, manifest := range manifests()[old:] {
		check(os.Remove(manifest))
	}
	c.restore(2, "")
	c.restore(2, "only an old backup", "--reindex")
	c.restore(0, "creates a new cluster", "--reindex", "--keep", c.Admin().OrdersFile())
}
