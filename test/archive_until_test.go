package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// emptyBeside returns a cluster of stopped, empty processes with the same names and credentials, and an empty archive.
func (c *archivedCluster) emptyBeside(o local.Options) *archivedCluster {
	other := startArchived(c.t, o)
	destroy(other.Processes...)
	check(errors.Join(os.RemoveAll(other.folder), os.RemoveAll(other.Credentials()), os.Symlink(c.Credentials(), other.Credentials())))
	return other
}

func TestGoingBackUndoesRemovalsAndKeepsTakedowns(t *testing.T) {
	t.Parallel()
	options := local.Options{Nodes: 6, Fronts: 1}
	c := startArchived(t, options)
	p, banned, past := c.p, newProvider(t, "banned", c.p.ingest), c.emptyBeside(options)
	copied, logged, late := p.hashes(2000), p.hashes(10), p.hashes(10)
	p.add("copied", "m", copied)
	banned.add("c", "m", copied[:100])
	p.publish()
	banned.publish()
	c.order(0, "Denied: 1", "content", "deny", cidOf(copied[0]))
	c.order(0, "whole new copy", "archive", "snapshot")
	p.add("logged", "m", logged)
	p.publish()

	p.remove("copied")
	p.remove("logged")
	p.add("late", "m", late)
	p.publish()
	newcomer := newProvider(t, "newcomer", c.p.ingest)
	first := newcomer.hashes(10)
	newcomer.add("first", "m", first)
	newcomer.publish()
	thief := newProvider(t, "thief", c.p.ingest)
	c.order(0, "", "provider", "allow-publisher", banned.id.String(), thief.id.String())
	thief.addFor(banned, thief, "stolen", thief.hashes(1))
	thief.publish()
	c.order(0, "whole new copy", "archive", "snapshot")
	c.order(0, "Denied: 2", "content", "deny", cidOf(copied[1]), cidOf(copied[2]), "--reason", "a court")
	c.order(0, "", "content", "allow", cidOf(copied[0]), cidOf(copied[2]))
	c.order(0, "", "provider", "deny", banned.id.String())
	c.order(0, "", "key", "rotate")
	c.order(0, "", "key", "retire")
	c.order(0, "", "reader", "add", "later", "--floor", "3")

	listed := hushdex(t, "archive", "log", "--archive", c.url, "--credentials", c.Credentials())
	mistake := regexp.MustCompile(`(\d+)  provider ` + p.id.String() + `: \d added or updated, [12] removed`).FindStringSubmatch(listed.stdout)
	if mistake == nil {
		t.Fatalf("%+v", listed)
	}
	point := fmt.Sprint(must(strconv.Atoi(mistake[1])) - 1)
	goBack := func(code int, want, until, into string, flags ...string) {
		t.Helper()
		c.offline(code, want, append([]string{"catalog", "restore", "--dir", past.members[0].Dir, "--until", until, "--into", into}, flags...)...)
	}
	for _, outside := range []string{"1", "999999", "2020-01-01T00:00:00Z", time.Now().Add(time.Hour).Format(time.RFC3339)} {
		goBack(2, "the archive has only positions", outside, past.url)
	}
	for _, into := range []string{c.url, c.url + "/log/x", c.url + "/.."} {
		goBack(2, "neither contains --archive nor lies inside it", point, into)
	}
	segments := c.segments()
	hidden := segments[len(segments)-4]
	check(os.Rename(hidden, hidden+".hidden"))
	goBack(2, must(filepath.Rel(c.folder, hidden))+" is missing. So a later takedown may be undone", point, past.url)
	c.offline(0, "commands may be missing", "catalog", "restore", "--dir", t.TempDir(), "--until", point, "--into", past.url+"-other", "--accept-rollback")
	check(os.Rename(hidden+".hidden", hidden))
	c.offline(0, "could repeat the mistake", "catalog", "restore", "--dir", t.TempDir(), "--until", point, "--into", past.url+"-third")
	goBack(0, "kept      provider deny "+banned.id.String(), point, past.url)

	startAll(t, past.Processes...)
	awaitStatus(t, past.Cluster, 1, "ingestion is paused")
	expectPast := func() {
		t.Helper()
		past.r.expectDenied(copied[:2]...)
		past.r.expect(copied[2:200], p.record("copied", "m"))
		past.r.expect(logged, p.record("logged", "m"))
		past.r.expect(late)
	}
	expectPast()
	if got, want := past.status().Map.OHTTP.IDs(), c.status().Map.OHTTP.IDs(); got != want {
		t.Errorf("the keys are %q, not %q", got, want)
	}
	past.order(0, "later +3 ", "reader", "list")
	past.order(0, "a court", "catalog", "history")

	t.Log("the original goes on, and each index can be restored from its own archive")
	past.order(0, "Denied: 1", "content", "deny", exampleCID)
	c.publish("after")()
	c.r.expect(slices.Concat(copied[2:50], logged))
	awaitStatus(t, c.Cluster, 0, "Healthy")
	c.offline(0, "can be restored", "archive", "verify")
	past.order(0, "can be restored", "archive", "verify")
	destroy(slices.Concat(c.Processes, past.Processes)...)
	check(os.RemoveAll(c.folder))
	past.restore(0, "Restored the catalog")
	startAll(t, past.Processes...)
	awaitStatus(t, past.Cluster, 1, "ingestion is paused")
	expectPast()

	past.order(0, "ingestion goes on", "ingest", "resume")
	awaitStatus(t, past.Cluster, 0, "Healthy")
	p.ingest, newcomer.ingest = past.URLs(auth.Ingest)[0], past.URLs(auth.Ingest)[0]
	newcomer.await(newcomer.head, "acknowledged") // with no new announce
	past.r.expect(first, newcomer.record("first", "m"))
	p.publish()
	past.r.expect(logged)
	past.r.expect(late, p.record("late", "m"))
}

func TestGoingBackInAClosedIndexKeepsTrackOfProvidersAllowedLater(t *testing.T) {
	t.Parallel()
	options := local.Options{Nodes: 3}
	c := startArchived(t, options)
	past := c.emptyBeside(options)
	c.publish("before")()
	c.order(0, "", "settings", "set", "open", "false")
	c.order(0, "whole new copy", "archive", "snapshot")
	point := fmt.Sprint(c.status().Published)

	newcomer := newProvider(t, "newcomer", c.p.ingest)
	hashes := newcomer.hashes(10)
	c.order(0, "", "provider", "allow", newcomer.id.String())
	newcomer.add("c", "m", hashes)
	newcomer.publish()
	c.offline(0, "is followed there once ingestion resumes", "catalog", "restore", "--dir", past.members[0].Dir, "--until", point, "--into", past.url)

	startAll(t, past.Processes...)
	awaitStatus(t, past.Cluster, 1, "ingestion is paused")
	past.order(0, "ingestion goes on", "ingest", "resume")
	newcomer.ingest = past.URLs(auth.Ingest)[0]
	newcomer.await(newcomer.head, "waiting") // although the workers have --open
	past.r.expect(hashes)
	past.order(0, "", "provider", "allow", newcomer.id.String())
	newcomer.await(newcomer.head, "acknowledged") // with no new announce
	past.r.expect(hashes, newcomer.record("c", "m"))
}
