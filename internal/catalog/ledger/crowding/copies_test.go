package crowding_test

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

// usualCopies is what a bucket gets under the rules of newCopier, which are the default ones scaled down by 2^4.
const usualCopies = 128

func newCopier(t *testing.T, format index.Format, limit uint64) *ledgertest.Uploader {
	u, rules := ledgertest.NewUploader(t, format), wire.NewestRules()
	rules.CopySampleBits, rules.SmallTiers = rules.CopySampleBits-4, []wire.SmallTier{{Entries: limit}}
	rules.History = 1 << 20
	u.Adopt(rules)
	return u
}

// countSmall advertises so many new contexts of one hash, and counts those that are small.
func countSmall(u *ledgertest.Uploader, contexts int, hash func(i int) int) (small int) {
	for i := range contexts {
		small += strings.Count(u.Advertise(fmt.Sprint(u.Steps), hash(i), hash(i)+1), "small")
	}
	return small
}

func TestABucketGetsFewCopiesOfAProvidersRecords(t *testing.T) {
	u := newCopier(t, index.Compact, 16)
	if small := countSmall(u, 600, func(i int) int { return 1 + i }); small != 600 {
		t.Errorf("%d of 600 usual contexts are small", small)
	}
	if small := countSmall(u, 600, func(int) int { return 0 }); small < usualCopies/2 || small > 2*usualCopies {
		t.Errorf("%d contexts of one block are small", small)
	}
	if small := countSmall(u, 200, func(i int) int { return 1000 + i }); small < 198 {
		t.Errorf("%d of 200 later contexts are small", small)
	}
	if small := convert(u, 16); small != 0 {
		t.Errorf("a conversion makes %d more small", small)
	}
}

func TestAliasesCountAsCopies(t *testing.T) {
	u, small := newCopier(t, index.IPNI, 16), 0
	for i := 0; u.Steps < 4*usualCopies; i++ {
		if alias := u.Sealer().Alias(ledgertest.Provider, fmt.Append(nil, i)); alias[0] == 7 && alias[1] < 32 {
			small += strings.Count(u.Advertise(fmt.Sprint(i), i, i+1), "small")
		}
	}
	if small > 2*usualCopies {
		t.Errorf("%d contexts with aliases in one bucket are small", small)
	}
}

// convert sets the limit, and counts the contexts that upkeep then makes small.
func convert(u *ledgertest.Uploader, limit uint64) (small int) {
	if err := ledgertest.Send(u.Catalog, auth.Admin, &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: limit}}); err != nil {
		u.T.Fatal(err)
	}
	for u.KeepUp() {
		small += strings.Count(u.Sent(), "small")
	}
	return small
}

func TestAConversionWaitsForRoomAndLeavesACrowdedBucketAlone(t *testing.T) {
	u := newCopier(t, index.Compact, 0)
	countSmall(u, 100, func(i int) int { return 1 + i })
	countSmall(u, 3*usualCopies, func(int) int { return 0 })
	if u.ShortOfRoom = true; convert(u, 16) != 0 || !u.Status().Converting {
		t.Error("it does not wait for room")
	}
	u.ShortOfRoom = false
	if small := convert(u, 16); small < 95 || small > 100 {
		t.Errorf("%d contexts become small, of 100 usual ones", small)
	}
}

func TestAConversionFindsACrowdedBucketAmongManyOtherEntries(t *testing.T) {
	const crowding = 3 * usualCopies
	u := newCopier(t, index.Compact, 0)
	u.Advertise("others", 1, 300*crowding)
	countSmall(u, crowding, func(int) int { return 0 })
	if small := convert(u, 16); small > 2*usualCopies {
		t.Errorf("%d of %d contexts in one bucket become small", small, crowding)
	}
}

func TestAConversionFindsABucketThatLongerContextsCrowd(t *testing.T) {
	const contexts, size = 300, 300
	u, rules := ledgertest.NewUploader(t, index.Compact), wire.NewestRules()
	rules.SampleBits -= 8
	u.Adopt(rules)
	for i := range 2 * contexts {
		if u.Advertise(fmt.Sprint(i), 1+i*size, (i+1)*size); i%2 == 0 {
			u.Advertise(fmt.Sprint(i), 0, 1)
		}
	}
	if small := convert(u, 2*size); small < contexts*9/10 || small > contexts*3/2 {
		t.Errorf("%d contexts become small, of %d usual ones and as many in one bucket", small, contexts)
	}
}
