package content_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func expect(u *ledgertest.Uploader, event, got, want string) {
	u.T.Helper()
	if got != want {
		u.T.Errorf("%s sends %q, want %q", event, got, want)
	}
}

func metadata(text string) func(*wire.Op) {
	return func(op *wire.Op) { op.Ad.Metadata = []byte(text) }
}

func removal(op *wire.Op) { op.Ad.Remove = true }

func TestWhatNodesAreSentOfASmallContext(t *testing.T) {
	for format, alias := range map[index.Format]string{index.Compact: "", index.IPNI: "inline "} {
		u := ledgertest.NewUploader(t, format, wire.SmallTier{Entries: 16})
		expect(u, "a new one", u.Advertise("a", 0, 3), "small inline")
		expect(u, "more entries", u.Advertise("a", 3, 16), "inline")
		expect(u, "the same metadata", u.Advertise("a", 0, 0), "")
		expect(u, "new metadata", u.Advertise("a", 0, 0, metadata("n")), "record small")
		expect(u, "new metadata with repeats", u.Advertise("a", 0, 9), "record small inline")
		expect(u, "long metadata", u.Advertise("a", 0, 0, metadata(strings.Repeat("n", 1000))), "record")
		expect(u, "short metadata again", u.Advertise("a", 0, 0), strings.TrimSpace("record small "+alias))
		expect(u, "one entry too many", u.Advertise("a", 16, 17), "record")
		expect(u, "entries of a large one", u.Advertise("a", 0, 1), "")
		tombstone, dropped := "", ""
		if format == index.IPNI {
			tombstone, dropped = "small inline ", " removed"
		}
		expect(u, "the removal of a large one", u.Advertise("a", 0, 0, removal), tombstone+"removed")
		expect(u, "its return", u.Advertise("a", 0, 16), "small inline"+dropped)
		expect(u, "the removal of a small one", u.Advertise("a", 0, 0, removal), tombstone+"removed")
		expect(u, "a new large one", u.Advertise("b", 0, 17), "record")
	}
}

func TestRepeatsLeaveAContextSmallAndGrowthDoesNot(t *testing.T) {
	u := ledgertest.NewUploader(t, index.Compact, wire.SmallTier{Entries: 128})
	u.Advertise("a", 0, 128)
	for i := range 100 {
		expect(u, "a repeat", u.Advertise("a", i, 128), "inline")
	}
	entries := 0
	for entries < 1000 && u.Advertise("b", entries, entries+1) != "record" {
		entries++
	}
	if entries < 128 || entries > 256 {
		t.Errorf("a context that grows one by one becomes large after %d entries", entries)
	}
}

func TestTheLimitFollowsTheIndexUntilTheOperatorSetsIt(t *testing.T) {
	u := ledgertest.NewUploader(t, index.IPNI, wire.SmallTier{Entries: 2}, wire.SmallTier{Contexts: 6, Entries: 8})
	for i := range 6 {
		expect(u, "an early context", u.Advertise(fmt.Sprint(i), 0, 5), "record")
	}
	expect(u, "a later context", u.Advertise("later", 0, 5), "small inline")
	expect(u, "a repeat in an early one", u.Advertise("0", 0, 5), "")
	u.Advertise("0", 0, 0, removal)
	u.Advertise("1", 0, 0, removal)
	expect(u, "a repeat once the index has shrunk", u.Advertise("later", 0, 5), "inline")
	if got, want := u.Status(), (wire.SmallStatus{Limit: operator.SmallLimit{Entries: 2}, Contexts: 5}); got != want {
		t.Errorf("the status is %+v", got)
	}
	for _, test := range []struct{ limit, records, small int }{{5, 4, 4}, {5, 0, 0}, {0, 5, 0}} {
		order := &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: uint64(test.limit)}}
		if err := ledgertest.Send(u.Catalog, auth.Admin, order); err != nil {
			t.Fatal(err)
		}
		var sent strings.Builder
		for u.Status().Converting && u.KeepUp() {
			sent.WriteString(u.Sent())
		}
		if all := sent.String(); strings.Count(all, "record") != test.records || strings.Count(all, "small") != test.small {
			t.Errorf("a limit of %d sends %q", test.limit, all)
		}
	}
	if ledgertest.Send(u.Catalog, auth.Admin, &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: wire.MaxSmallLimit + 1}}) == nil {
		t.Error("a limit past the highest was taken")
	}
}
