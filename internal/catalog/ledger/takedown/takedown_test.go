package takedown_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func takedownOf(deny bool, keys ...index.Key) *wire.Takedown {
	slices.SortFunc(keys, index.Key.Compare)
	order := &wire.Takedown{Deny: deny}
	for _, key := range slices.Compact(keys) {
		order.Content = append(order.Content, wire.Content{Key: key, Name: fmt.Sprintf("%x", key[:3])})
	}
	return order
}

// Orders also land in the middle of the pass that follows a reindex.
func TestNodesHaveExactlyTheDenialsInForce(t *testing.T) {
	c, random, rules := ledgertest.New(t, index.Compact), rand.New(rand.NewPCG(1, 2)), wire.NewestRules()
	rules.RefreshRows = 4
	c.Adopt(rules)
	admin, want := c.Client(auth.Admin), map[index.Key]bool{}
	for step := range 600 {
		keys := make([]index.Key, 1+random.IntN(12))
		for i := range keys {
			binary.BigEndian.PutUint16(keys[i][:], []uint16{0, 1, 2, 700, 701, 9000, 0xfffe, 0xffff}[random.IntN(8)])
			keys[i][2] = byte(random.IntN(4))
		}
		order := takedownOf(random.IntN(2) == 0, keys...)
		at, err := admin.Send(time.Time{}, order)(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, h := range order.Content {
			if want[h.Key] = true; !order.Deny {
				delete(want, h.Key)
			}
		}
		if step%40 == 20 {
			c.Reindex()
		}
		if random.IntN(2) == 0 {
			c.KeepUp()
		}
		wanted := slices.SortedFunc(maps.Keys(want), index.Key.Compare)
		shown, _ := admin.Shown(t.Context())
		if got := c.Denied(); shown > 0 && !slices.Equal(got, wanted) || step%40 == 19 && shown < at {
			t.Fatalf("step %d at %d, shown through %d: nodes deny %x, want %x", step, at, shown, got, wanted)
		}
		listed, _ := admin.Denials(t.Context())
		count, _ := admin.CountDenials(t.Context())
		if int(count) != len(want) || !slices.EqualFunc(listed, wanted, func(d wire.Denial, key index.Key) bool { return d.Key == key }) {
			t.Fatalf("step %d: %d are counted and %d listed, of %d", step, count, len(listed), len(want))
		}
	}
}

func TestEachOrderIsKeptWithItsTimeAndReason(t *testing.T) {
	c, noon := ledgertest.New(t, index.Compact), time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	admin := c.Client(auth.Admin)
	for i, command := range []wire.Command{
		takedownOf(true, index.Key{1}), takedownOf(true, index.Key{1}, index.Key{2}), &operator.Command{Verb: operator.Reset, Peer: ledgertest.Provider},
		&operator.Command{Verb: operator.SetStanding, Peer: ledgertest.Provider, Standing: operator.Denied}, &wire.Note{Text: "key rotate"},
	} {
		admin.Reason = fmt.Sprint("case ", i)
		if err := ledgertest.Give(admin, noon.Add(time.Duration(i)*time.Hour), command); (err != nil) != (i == 2) { // there is nothing to reset
			t.Fatalf("order %d: %v", i, err)
		}
	}
	c.Reindex()
	var got []string
	orders, _ := admin.PastCommands(t.Context())
	for _, o := range orders {
		got = append(got, fmt.Sprint(o.Time.Hour(), " ", o.Text, ": ", o.Reason))
	}
	denials, _ := admin.Denials(t.Context())
	for _, d := range denials {
		got = append(got, fmt.Sprint(d.Time.Hour(), " ", d.Name, ": ", d.Reason))
	}
	want := []string{
		"12 content deny 010000: case 0", "13 content deny 010000 020000: case 1", "15 provider deny " + ledgertest.Provider.String() + ": case 3",
		"16 key rotate: case 4", "12 010000: case 0", "13 020000: case 1",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestATakedownIsRefusedWhole(t *testing.T) {
	c, old := ledgertest.New(t, index.Compact), ledgertest.NewUnderFirstRules(t, index.Compact)
	one, wordy := takedownOf(true, index.Key{1}), c.Client(auth.Admin)
	wordy.Reason = strings.Repeat("x", wire.MaxReason+1)
	for want, err := range map[string]error{
		"credential of role admin": ledgertest.Give(c.Client(auth.Ingest), time.Time{}, one),
		"every catalog member":     ledgertest.Give(old.Client(auth.Admin), time.Time{}, one),
		"a reason may take":        ledgertest.Give(wordy, time.Time{}, one),
		"out of order":             ledgertest.Give(c.Client(auth.Admin), time.Time{}, &wire.Takedown{Deny: true, Content: slices.Repeat(one.Content, 2)}),
	} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if got := append(c.Denied(), old.Denied()...); len(got) > 0 {
		t.Errorf("nodes deny %x", got)
	}
}

func TestContentThatWasAllowedAgainIsToldFromWhatWasNeverDenied(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	admin, all := c.Client(auth.Admin), takedownOf(false, index.Key{1}, index.Key{2}, index.Key{3}, index.Key{4}).Content
	for _, order := range []*wire.Takedown{{Deny: true, Content: all[:2]}, {Content: all[1:3]}} {
		if err := ledgertest.Give(admin, time.Time{}, order); err != nil {
			t.Fatal(err)
		}
	}
	c.Reindex()
	if never, err := admin.NeverDenied(t.Context(), all); err != nil || !slices.Equal(never, all[2:]) {
		t.Fatal(never, err)
	}
}

func TestARestoreKeepsLaterTakedowns(t *testing.T) {
	backup, present := ledgertest.New(t, index.Compact), ledgertest.New(t, index.Compact)
	order := func(c *ledgertest.Catalog, deny bool, keys ...index.Key) {
		if err := ledgertest.Give(c.Client(auth.Admin), time.Time{}, takedownOf(deny, keys...)); err != nil {
			t.Fatal(err)
		}
	}
	order(backup, true, index.Key{1})
	order(present, true, index.Key{1}, index.Key{2}, index.Key{3})
	order(present, false, index.Key{1})
	backup.ReindexKeeping(present)
	order(backup, true, index.Key{4})
	backup.KeepUp()

	count, _ := backup.Client(auth.Admin).CountDenials(t.Context())
	past, _ := backup.Client(auth.Admin).PastCommands(t.Context())
	if got := backup.Denied(); !slices.Equal(got, []index.Key{{2}, {3}, {4}}) || count != 3 || len(past) != 3 {
		t.Errorf("nodes deny %x, %d are counted, and the past orders are %v", got, count, past)
	}
}
