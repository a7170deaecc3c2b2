package test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestOrdersAtTheirLimitsGoThroughTheArchiveABackupAndABranch(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	c.order(0, "whole new copy", "archive", "snapshot")
	c.publish("second")
	point, backup := fmt.Sprint(c.status().Committed), filepath.Join(t.TempDir(), "backup")

	var names []string // of 1,024 bytes each, for one full step and one more
	for i := range wire.MaxTakedown + 1 {
		hash := must(multihash.Sum(fmt.Appendf(nil, "%0634d", i), multihash.IDENTITY, -1))
		names = append(names, cid.NewCidV1(cid.Raw, hash).String())
	}
	reason, most := strings.Repeat("r", wire.MaxReason), fmt.Sprint(uint64(math.MaxUint64))
	orders := [][]string{
		append([]string{"content", "deny"}, names...),
		{"provider", "deny", c.p.id.String()},
		{"provider", "quota", "--hashes", most, "--contexts", most, "--crowding", most, "--advertisements", "1"},
		{"key", "size", "1e13"},
		{"catalog", "small-contexts", fmt.Sprint(wire.MaxSmallLimit)}, // which a branch leaves out
	}
	for _, order := range orders {
		c.order(0, "", append(order, "--reason", reason)...)
	}
	c.order(0, "", "catalog", "backup", backup)
	expect := func(kept int) {
		t.Helper()
		startAll(t, c.members...)
		localtest.Eventually(t, func() error {
			denied := strings.Count(hushdex(t, "content", "list", "--dir", c.Dir).stdout, reason)
			listed := strings.Count(hushdex(t, "catalog", "history", "--dir", c.Dir).stdout, reason)
			if denied != len(names) || listed < kept {
				return fmt.Errorf("%d CIDs are denied, and %d orders are listed", denied, listed)
			}
			return nil
		})
		destroy(c.members...)
	}
	destroy(c.Processes...)

	c.offline(0, "separate index", "catalog", "restore", "--dir", c.members[0].Dir, "--until", point, "--into", c.url+"-branch")
	check(errors.Join(os.Rename(c.folder, c.folder+"-original"), os.Rename(c.folder+"-branch", c.folder)))
	expect(len(orders) - 1)
	check(errors.Join(os.RemoveAll(c.folder), os.Rename(c.folder+"-original", c.folder)))
	c.restore(0, "Restored the catalog")
	expect(len(orders))
	ends(t, 0, "Restored the catalog", "catalog", "restore", backup, "--keep", backup, "--nodes-stopped", "--dir", c.members[0].Dir)
	expect(len(orders))
}
