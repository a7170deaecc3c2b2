package scan_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	must       = storetest.Must
	hot        = index.Key{0x42, 1, 2, 3, 4}
	everything = lookup.Query{}
)

func provider(n index.ProviderNumber, text string) index.Change {
	return index.Change{Providers: []index.Provider{{Number: n, Sealed: fmt.Append(nil, "provider ", n, " ", text)}}}
}

func deny(n index.ProviderNumber) index.Change {
	c := provider(n, "")
	c.Providers[0].Hidden = true
	return c
}

func context(g index.Generation, p index.ProviderNumber, class index.Class, text string, keys ...index.Key) index.Change {
	return index.Change{
		Contexts: []index.Context{{Generation: g, Provider: p, Class: class, Sealed: fmt.Append(nil, "context ", g, " ", text)}},
		Runs:     []index.Run{storetest.MakeRun(g, 16, keys)},
	}
}

func randomKeys(seed uint64, n int) []index.Key {
	random, keys := rand.New(rand.NewPCG(seed, 0)), make([]index.Key, n)
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][:], random.Uint64())
	}
	return keys
}

func heldBy(n *replicatest.Node) lookup.Held {
	records := n.Records()
	defer records.Release()
	return records.Held()
}

// scanners are used again, as a node's are, so that what one lookup leaves behind shows in the next.
var scanners = sync.Pool{New: func() any { return new(scan.Scanner) }}

func ask(t *testing.T, n *replicatest.Node, q lookup.Query, held lookup.Held, budget int) (lookup.Bucket, error) {
	t.Helper()
	v, err := n.Begin()
	must(t, err)
	defer v.Release()
	s := scanners.Get().(*scan.Scanner)
	defer scanners.Put(s)
	return s.Append(nil, v, q, &held, budget)
}

func answer(t *testing.T, n *replicatest.Node, q lookup.Query, held lookup.Held) []lookup.Entry {
	t.Helper()
	bucket, err := ask(t, n, q, held, scan.MaxBudget)
	must(t, err)
	entries, err := bucket.AppendEntries(nil)
	must(t, err)
	return entries
}

// shape has two letters for each entry: C or c for a whole or named context, and P or p likewise.
func shape(entries []lookup.Entry) string {
	var text []byte
	for _, e := range entries {
		text = append(text, "cC"[min(len(e.Context), 1)], "pP"[min(len(e.Provider), 1)], ' ')
	}
	return string(bytes.TrimSpace(text))
}

func threeContexts(t *testing.T) *replicatest.Catalog {
	c := replicatest.New(t, index.Compact)
	c.Publish(provider(1, ""), provider(2, ""), context(1, 1, 1, "", hot), context(2, 1, 1, "", hot), context(3, 2, 1, "", hot))
	return c
}

func TestRecordsAreNamedOnlyIfHeldAndUnchanged(t *testing.T) {
	c := threeContexts(t)
	n := c.Start(replicatest.Owner)
	held := heldBy(n)
	c.Epoch++
	c.Publish(context(2, 1, 1, "changed"), provider(2, "moved"), context(4, 1, 1, "", hot), provider(3, ""), context(5, 3, 1, "", hot))
	const whole = "CP CP CP CP CP"
	for name, test := range map[string]struct {
		alter func(*lookup.Held)
		want  string
	}{
		"as it was":            {func(*lookup.Held) {}, "cp Cp cP Cp CP"},
		"as it is":             {func(h *lookup.Held) { *h = heldBy(n) }, "cp cp cp cp cp"},
		"some contexts":        {func(h *lookup.Held) { h.Contexts[0].First = 2 }, "Cp Cp cP Cp CP"},
		"no providers":         {func(h *lookup.Held) { h.Providers = 0 }, "cP CP cP CP CP"},
		"nothing":              {func(h *lookup.Held) { *h = lookup.Held{} }, whole},
		"another cluster":      {func(h *lookup.Held) { h.Mark.Cluster++ }, whole},
		"an unknown leader":    {func(h *lookup.Held) { h.Mark.Epoch = 99 }, whole},
		"a rolled-back past":   {func(h *lookup.Held) { h.Mark.Position++ }, whole},
		"a position yet to be": {func(h *lookup.Held) { *h = heldBy(n); h.Mark.Position++ }, whole},
	} {
		asker := held
		test.alter(&asker)
		if got := shape(answer(t, n, everything, asker)); got != test.want {
			t.Errorf("holding %s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestChangesFromBeforeARestartAreNotForgotten(t *testing.T) {
	c, fs := threeContexts(t), vfs.NewMem()
	n := c.StartOn(replicatest.Owner, fs, "node")
	held := heldBy(n)
	// So much makes the store flush, and the record's change is then in no log.
	c.Publish(context(2, 1, 1, "changed"), context(4, 1, 1, string(make([]byte, 48<<20))))
	c.Publish(provider(3, ""))
	n.Stop()
	n = c.StartOn(replicatest.Owner, fs, "node")
	if got := shape(answer(t, n, everything, held)); got != "CP CP CP" {
		t.Errorf("for a holder from before the flush: %s", got)
	}
	if got := shape(answer(t, n, everything, heldBy(n))); got != "cp cp cp" {
		t.Errorf("for a present holder: %s", got)
	}
}

func TestAFrontDecidesAgainForEachReader(t *testing.T) {
	c := threeContexts(t)
	n, front := c.Start(replicatest.Owner), c.Start("front")
	behind := heldBy(n)
	c.Publish(context(1, 1, 1, "second"))
	own := front.Records()
	defer own.Release()
	front.Lag()
	c.Publish(context(2, 1, 1, "third"), provider(2, "moved"))
	ahead := heldBy(n)
	bucket, err := ask(t, n, everything, own.Held(), scan.MaxBudget)
	must(t, err)

	lagging := front.Records()
	defer lagging.Release()
	var s scan.Scanner
	for name, test := range map[string]struct {
		own  *replica.Records
		held lookup.Held
		want string
	}{
		"nothing":                         {own, lookup.Held{}, "CP CP CP"},
		"an older version":                {own, behind, "Cp Cp cP"},
		"the front's version":             {own, own.Held(), "cp Cp cP"},
		"a version the front has not had": {own, ahead, "CP CP CP"},
		"a version pending at the front":  {lagging, ahead, "cp Cp cP"},
	} {
		joined, err := s.Join(nil, test.own, everything, bucket, &test.held, scan.MaxBudget)
		must(t, err)
		entries, err := lookup.Bucket(joined).AppendEntries(nil)
		if got := shape(entries); err != nil || got != test.want {
			t.Errorf("holding %s: got %s, want %s, %v", name, got, test.want, err)
		}
	}

	got, err := s.Entries(own, bucket, scan.MaxBudget)
	must(t, err)
	if want := answer(t, n, everything, lookup.Held{}); !slices.EqualFunc(got, want, sameContent) {
		t.Errorf("joined %v, want %v", got, want)
	}
}

// After a rollback a node can name a record that the reader, and the front's log, have in a later version.
func TestAFrontNamesNothingThatItsOwnLogHasChanged(t *testing.T) {
	c := threeContexts(t)
	n, front := c.Start(replicatest.Owner), c.Start("front")
	bucket, err := ask(t, n, everything, heldBy(front), scan.MaxBudget)
	must(t, err)
	front.Lag()
	c.Publish(context(2, 1, 1, "changed"), provider(2, "moved"))
	own, ahead := front.Records(), heldBy(n)
	defer own.Release()
	joined, err := new(scan.Scanner).Join(nil, own, everything, bucket, &ahead, scan.MaxBudget)
	must(t, err)
	if entries, err := lookup.Bucket(joined).AppendEntries(nil); err != nil || shape(entries) != "cp Cp cP" || entries[1].ProviderNumber != 1 {
		t.Errorf("named what has changed: %s, %v", shape(entries), err)
	}
}

func sameContent(a, b lookup.Entry) bool {
	a.Generation, a.ProviderNumber, b.Generation, b.ProviderNumber = 0, 0, 0, 0
	return reflect.DeepEqual(a, b)
}

func TestANamedRecordThatIsMissingIsAnError(t *testing.T) {
	c := threeContexts(t)
	n := c.Start(replicatest.Owner)
	bucket, err := ask(t, n, everything, heldBy(n), scan.MaxBudget)
	must(t, err)
	c.Publish(index.Change{Removed: []index.Generation{2}})
	own := n.Records()
	defer own.Release()
	if _, err := new(scan.Scanner).Entries(own, bucket, scan.MaxBudget); !errors.Is(err, scan.ErrMissingRecord) {
		t.Errorf("got %v", err)
	}
}

func TestTheCutKeepsEveryProviderAndClass(t *testing.T) {
	const each = 4350
	c := replicatest.New(t, index.Compact)
	var changes []index.Change
	rare := map[index.ProviderNumber]int{1: 0, 2: 0, 3: 0, 4: each / 2, 5: each - 1, 6: each - 70}
	for p := range index.ProviderNumber(6) {
		changes = append(changes, provider(p+1, ""))
	}
	for i := range each {
		for p := index.ProviderNumber(1); p <= 6; p++ {
			class, text := index.Class(1), "graphsync"
			if i == rare[p] {
				class, text = 2, "http"
			}
			changes = append(changes, context(index.Generation(6*i)+index.Generation(p), p, class, text, hot))
		}
	}
	changes = append(changes, provider(7, ""), context(6*each+1, 7, 1, "lone", hot, index.Key{0x43}))
	c.Publish(changes...)
	n := c.Start(replicatest.Owner)

	count := func(entries []lookup.Entry, text string) (n int) {
		for _, e := range entries {
			n += bytes.Count(e.Context, []byte(text))
			if lone := bytes.Contains(e.Context, []byte("lone")); e.More == lone && len(entries) < each {
				t.Errorf("%s: more is %v", e.Context, e.More)
			}
		}
		return n
	}
	entries := answer(t, n, everything, lookup.Held{})
	if http, lone := count(entries, "http"), count(entries, "lone"); http != 6 || lone != 2 || len(entries) != 6*lookup.MaxContexts+5+2 {
		t.Errorf("%d entries, of which %d offer HTTP and %d are the small provider's", len(entries), http, lone)
	}
	if named := answer(t, n, everything, heldBy(n)); !slices.EqualFunc(named, entries, func(a, b lookup.Entry) bool {
		return a.Context == nil && bytes.Equal(a.Value, b.Value) && a.More == b.More
	}) {
		t.Errorf("a holder of the records gets %d entries, which are not the same", len(named))
	}
	if all := answer(t, n, lookup.Query{All: true}, lookup.Held{}); len(all) != 6*each+2 {
		t.Errorf("all contexts are %d", len(all))
	}
}

// Such records are more than ingestion now admits, and an earlier release stored them.
func TestLargeRecordsOfSomeProvidersLeaveRoomForOthers(t *testing.T) {
	c := replicatest.New(t, index.Compact)
	changes := []index.Change{provider(9, ""), context(1, 9, 1, "honest", hot)}
	for p := index.ProviderNumber(1); p <= 8; p++ {
		changes = append(changes, provider(p, ""))
		for i := range index.Generation(64) {
			changes = append(changes, context(64*index.Generation(p)+i, p, 1, string(make([]byte, 63_000)), hot))
		}
	}
	c.Publish(changes...)
	n := c.Start(replicatest.Owner)
	entries := answer(t, n, lookup.Query{Key: hot, Bits: index.KeyBits}, lookup.Held{})
	if len(entries) != 9 || !bytes.HasSuffix(entries[0].Context, []byte("honest")) || entries[0].More || !entries[1].More {
		t.Errorf("%d entries", len(entries))
	}
	if _, err := ask(t, n, lookup.Query{All: true}, lookup.Held{}, scan.MaxBudget); !errors.Is(err, scan.ErrTooLarge) {
		t.Errorf("all contexts, which take 32 MB: %v", err)
	}
}

func TestDenyingCuresABucketTooLargeToServe(t *testing.T) {
	crowd := crowdOf(scan.MaxBudget + 1)
	c := replicatest.New(t, index.Compact)
	n := c.Start(replicatest.Owner)
	c.Publish(provider(1, ""), context(1, 1, 1, "", crowd...), provider(2, ""), context(2, 2, 1, "honest", hot))
	q := lookup.Query{Key: hot, Bits: 22}
	if _, err := ask(t, n, q, lookup.Held{}, scan.MaxBudget); !errors.Is(err, scan.ErrTooLarge) {
		t.Errorf("before the deny: %v", err)
	}
	c.Publish(deny(1))
	if _, err := ask(t, n, q, lookup.Held{}, 2048); !errors.Is(err, scan.ErrOverBudget) {
		t.Errorf("hidden entries cost nothing of a small budget: %v", err)
	}
	if got := answer(t, n, q, lookup.Held{}); len(got) != 1 || got[0].Key != hot {
		t.Errorf("%d entries after the deny", len(got))
	}
}

func TestUnclassedContextsAreNeverCut(t *testing.T) {
	c := replicatest.New(t, index.Compact)
	n := c.Start(replicatest.Owner)
	old, classed := []index.Change{provider(1, "")}, []index.Change{}
	for g := index.Generation(1); g <= 100; g++ {
		old, classed = append(old, context(g, 1, index.Unclassed, "", hot)), append(classed, context(g, 1, 1, ""))
	}
	c.Publish(old...)
	if got := len(answer(t, n, everything, lookup.Held{})); got != 100 {
		t.Errorf("%d of 100 unclassed contexts", got)
	}
	c.Commit(classed...)
	if _, err := ask(t, n, everything, lookup.Held{}, scan.MaxBudget); !errors.Is(err, replica.ErrInDoubt) {
		t.Errorf("while they are being classed: %v", err)
	}
	c.Publish()
	if got := len(answer(t, n, everything, lookup.Held{})); got != lookup.MaxContexts {
		t.Errorf("%d contexts of one class", got)
	}
}

func TestACrowdedBucketIsAnsweredAndDenyingShrinksIt(t *testing.T) {
	crowd := crowdOf(100_000)
	c := replicatest.New(t, index.Compact)
	n := c.Start(replicatest.Owner)
	c.Publish(provider(1, string(make([]byte, 8<<10))), context(1, 1, 1, string(make([]byte, 5<<10)), crowd...), provider(2, ""), context(2, 2, 1, "honest", hot))
	q := lookup.Query{Key: hot, Bits: 22}
	if _, err := ask(t, n, q, lookup.Held{}, 2048); !errors.Is(err, scan.ErrOverBudget) {
		t.Errorf("within a small budget: %v", err)
	}
	for _, held := range []lookup.Held{{}, heldBy(n)} {
		if got := len(answer(t, n, q, held)); got != len(crowd)+1 {
			t.Errorf("%d entries", got)
		}
	}
	c.Publish(deny(1))
	if got := answer(t, n, q, lookup.Held{}); len(got) != 1 || got[0].Key != hot {
		t.Errorf("%d entries after the deny", len(got))
	}
}

func TestTheEstimateCountsWhatReadersCanSee(t *testing.T) {
	c, fs := replicatest.New(t, index.Compact), vfs.NewMem()
	n := c.StartOn(replicatest.Owner, fs, "node")
	check := func(when string, want float64) {
		t.Helper()
		if got := float64(n.KeyEstimate()); got < 0.8*want || got > 1.25*want {
			t.Errorf("%s: the estimate is %.0f, want about %.0f", when, got, want)
		}
	}
	check("empty", 1)
	c.Publish(provider(1, ""), context(1, 1, 1, "", randomKeys(1, 20_000)...))
	check("small", 20_000)
	c.Publish(provider(2, ""), context(2, 2, 1, "", randomKeys(2, 180_000)...), context(3, 2, 1, "", randomKeys(1, 20_000)...))
	check("grown", 200_000)
	c.Publish(deny(2))
	check("after a deny", 20_000)
	n.Stop()
	n = c.StartOn(replicatest.Owner, fs, "node")
	check("after a restart", 20_000)
	c.Publish(deny(1))
	check("with everything hidden", 220_000/64)
	c.Publish(provider(1, ""), index.Change{RemovedProviders: []index.ProviderNumber{2}})
	check("after an expiry", 20_000)
	if got := c.Start("spare").KeyEstimate(); got != 0 {
		t.Errorf("a spare estimates %d", got)
	}
}

func TestAPanicFailsOnlyItsLookup(t *testing.T) {
	n := threeContexts(t).Start(replicatest.Owner)
	q, s := lookup.Query{Key: hot, Bits: index.KeyBits}, new(scan.Scanner)
	want, err := ask(t, n, q, lookup.Held{}, scan.MaxBudget)
	must(t, err)
	named, err := ask(t, n, q, heldBy(n), scan.MaxBudget)
	must(t, err)
	_, appendErr := s.Append(nil, nil, q, &lookup.Held{}, scan.MaxBudget)
	_, joinErr := s.Join(nil, nil, q, named, &lookup.Held{}, scan.MaxBudget)
	_, entriesErr := s.Entries(nil, named, scan.MaxBudget)
	for _, err := range []error{appendErr, joinErr, entriesErr} {
		if !errors.Is(err, contain.ErrBug) {
			t.Errorf("got %v", err)
		}
	}
	v, err := n.Begin()
	must(t, err)
	defer v.Release()
	if got, err := s.Append(nil, v, q, &lookup.Held{}, scan.MaxBudget); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the next lookup got %x, %v", got, err)
	}
}
