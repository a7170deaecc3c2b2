package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// usualCopies is what a bucket gets under the rules of newCopier, which are the default ones scaled down by 2^4.
const usualCopies = 128

func newCopier(t *testing.T, format index.Format, limit uint64) *uploader {
	u, rules := newUploader(t, format), wire.NewestRules()
	rules.CopySampleBits, rules.SmallTiers = rules.CopySampleBits-4, []wire.SmallTier{{Entries: limit}}
	rules.History = 1 << 20
	u.Adopt(rules)
	return u
}

// countSmall advertises so many new contexts of one hash, and counts those that are small.
func (u *uploader) countSmall(contexts int, hash func(i int) int) (small int) {
	for i := range contexts {
		small += strings.Count(u.advertise(fmt.Sprint(u.steps), hash(i), hash(i)+1), "small")
	}
	return small
}

func TestABucketGetsFewCopiesOfAProvidersRecords(t *testing.T) {
	u := newCopier(t, index.Compact, 16)
	if small := u.countSmall(600, func(i int) int { return 1 + i }); small != 600 {
		t.Errorf("%d of 600 usual contexts are small", small)
	}
	if small := u.countSmall(600, func(int) int { return 0 }); small < usualCopies/2 || small > 2*usualCopies {
		t.Errorf("%d contexts of one block are small", small)
	}
	if small := u.countSmall(200, func(i int) int { return 1000 + i }); small < 198 {
		t.Errorf("%d of 200 later contexts are small", small)
	}
	if small := u.convert(16); small != 0 {
		t.Errorf("a conversion makes %d more small", small)
	}
}

func TestAliasesCountAsCopies(t *testing.T) {
	u, small := newCopier(t, index.IPNI, 16), 0
	for i := 0; u.steps < 4*usualCopies; i++ {
		if alias := u.Sealer().Alias(provider, fmt.Append(nil, i)); alias[0] == 7 && alias[1] < 32 {
			small += strings.Count(u.advertise(fmt.Sprint(i), i, i+1), "small")
		}
	}
	if small > 2*usualCopies {
		t.Errorf("%d contexts with aliases in one bucket are small", small)
	}
}

// convert sets the limit, and counts the contexts that upkeep then makes small.
func (u *uploader) convert(limit uint64) (small int) {
	if err := send(u.Catalog, auth.Admin, &operator.Command{Verb: operator.SetSmallLimit, SmallLimit: operator.SmallLimit{Fixed: true, Entries: limit}}); err != nil {
		u.t.Fatal(err)
	}
	for u.KeepUp() {
		small += strings.Count(u.sent(), "small")
	}
	return small
}

func TestAConversionWaitsForRoomAndLeavesACrowdedBucketAlone(t *testing.T) {
	u := newCopier(t, index.Compact, 0)
	u.countSmall(100, func(i int) int { return 1 + i })
	u.countSmall(3*usualCopies, func(int) int { return 0 })
	if u.ShortOfRoom = true; u.convert(16) != 0 || !u.status().Converting {
		t.Error("it does not wait for room")
	}
	u.ShortOfRoom = false
	if small := u.convert(16); small < 95 || small > 100 {
		t.Errorf("%d contexts become small, of 100 usual ones", small)
	}
}
