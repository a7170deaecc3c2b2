package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
)

// An uploader sends one advertisement in each step.
type uploader struct {
	*ledgertest.Catalog
	t     *testing.T
	steps int
}

func newUploader(t *testing.T, format index.Format, tiers ...wire.SmallTier) *uploader {
	u, rules := &uploader{Catalog: ledgertest.New(t, format), t: t}, wire.NewestRules()
	rules.SmallTiers, rules.RefreshRows = tiers, 3
	u.Adopt(rules)
	return u
}

// advertise gives a context the hashes from first up to end, if any, and returns what nodes were sent.
func (u *uploader) advertise(context string, first, end int, edits ...func(*wire.Op)) string {
	op, keys := add(u.steps, context), []index.Key{}
	for i := first; i < end; i++ {
		keys = append(keys, seal.ContentHash(name(i).Hash()).Second().Key())
	}
	slices.SortFunc(keys, index.Key.Compare)
	run := index.Run{ValueSize: 1}
	for _, k := range keys {
		run.Data = append(append(run.Data, k[:]...), 1)
	}
	if op.Ad.Entries = cid.Undef; len(keys) > 0 {
		op.Ad.Entries, op.Run, op.Hashes = name(fmt.Sprint("entries", u.steps)), 1, uint64(len(keys))
	}
	for _, edit := range edits {
		edit(&op)
	}
	step := advance(uint64(u.steps), op)
	step.Sealing = wire.Fingerprint(u.Sealer())
	if _, err := u.Client(auth.Ingest).Send(time.Unix(1e9, 0), step, run)(u.t.Context()); err != nil {
		u.t.Fatal(err)
	}
	u.steps++
	return u.sent()
}

func (u *uploader) sent() string {
	c := u.LastChange()
	return strings.TrimSpace(strings.Repeat("record ", len(c.Contexts)) + strings.Repeat("small ", len(slices.Collect(c.Small.All()))) +
		strings.Repeat("inline ", len(c.Inline)) + strings.Repeat("removed ", len(c.Removed)))
}

func (u *uploader) expect(event, got, want string) {
	u.t.Helper()
	if got != want {
		u.t.Errorf("%s sends %q, want %q", event, got, want)
	}
}

func (u *uploader) status() wire.SmallStatus {
	status, err := u.Client(auth.Admin).SmallStatus(u.t.Context())
	if err != nil {
		u.t.Fatal(err)
	}
	return status
}

func metadata(text string) func(*wire.Op) {
	return func(op *wire.Op) { op.Ad.Metadata = []byte(text) }
}

func removal(op *wire.Op) { op.Ad.Remove = true }

func TestWhatNodesAreSentOfASmallContext(t *testing.T) {
	for format, alias := range map[index.Format]string{index.Compact: "", index.IPNI: "inline "} {
		u := newUploader(t, format, wire.SmallTier{Entries: 16})
		u.expect("a new one", u.advertise("a", 0, 3), "small inline")
		u.expect("more entries", u.advertise("a", 3, 16), "inline")
		u.expect("the same metadata", u.advertise("a", 0, 0), "")
		u.expect("new metadata", u.advertise("a", 0, 0, metadata("n")), "record small")
		u.expect("new metadata with repeats", u.advertise("a", 0, 9), "record small inline")
		u.expect("long metadata", u.advertise("a", 0, 0, metadata(strings.Repeat("n", 1000))), "record")
		u.expect("short metadata again", u.advertise("a", 0, 0), strings.TrimSpace("record small "+alias))
		u.expect("one entry too many", u.advertise("a", 16, 17), "record")
		u.expect("entries of a large one", u.advertise("a", 0, 1), "")
		tombstone, dropped := "", ""
		if format == index.IPNI {
			tombstone, dropped = "small inline ", " removed"
		}
		u.expect("the removal of a large one", u.advertise("a", 0, 0, removal), tombstone+"removed")
		u.expect("its return", u.advertise("a", 0, 16), "small inline"+dropped)
		u.expect("the removal of a small one", u.advertise("a", 0, 0, removal), tombstone+"removed")
		u.expect("a new large one", u.advertise("b", 0, 17), "record")
	}
}

func TestRepeatsLeaveAContextSmallAndGrowthDoesNot(t *testing.T) {
	u := newUploader(t, index.Compact, wire.SmallTier{Entries: 128})
	u.advertise("a", 0, 128)
	for i := range 100 {
		u.expect("a repeat", u.advertise("a", i, 128), "inline")
	}
	entries := 0
	for entries < 1000 && u.advertise("b", entries, entries+1) != "record" {
		entries++
	}
	if entries < 128 || entries > 256 {
		t.Errorf("a context that grows one by one becomes large after %d entries", entries)
	}
}

func TestTheLimitFollowsTheIndexUntilTheOperatorSetsIt(t *testing.T) {
	u := newUploader(t, index.IPNI, wire.SmallTier{Entries: 2}, wire.SmallTier{Contexts: 6, Entries: 8})
	for i := range 6 {
		u.expect("an early context", u.advertise(fmt.Sprint(i), 0, 5), "record")
	}
	u.expect("a later context", u.advertise("later", 0, 5), "small inline")
	u.expect("a repeat in an early one", u.advertise("0", 0, 5), "")
	u.advertise("0", 0, 0, removal)
	u.advertise("1", 0, 0, removal)
	u.expect("a repeat once the index has shrunk", u.advertise("later", 0, 5), "inline")
	if got, want := u.status(), (wire.SmallStatus{Limit: operator.SmallLimit{Entries: 2}, Contexts: 5}); got != want {
		t.Errorf("the status is %+v", got)
	}
	for _, test := range []struct{ limit, records, small int }{{5, 4, 4}, {5, 0, 0}, {0, 5, 0}} {
		order := &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: uint64(test.limit)}}
		if err := send(u.Catalog, auth.Admin, order); err != nil {
			t.Fatal(err)
		}
		var sent strings.Builder
		for u.status().Converting && u.KeepUp() {
			sent.WriteString(u.sent())
		}
		if all := sent.String(); strings.Count(all, "record") != test.records || strings.Count(all, "small") != test.small {
			t.Errorf("a limit of %d sends %q", test.limit, all)
		}
	}
	if send(u.Catalog, auth.Admin, &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: wire.MaxSmallLimit + 1}}) == nil {
		t.Error("a limit past the highest was taken")
	}
}
