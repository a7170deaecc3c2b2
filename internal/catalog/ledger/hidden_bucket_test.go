package ledger_test

import (
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

// A conversion knows a large context's entries only by their first byte. This test fails once it finds the bucket all the same.
func TestKnownIssueAConversionMissesACrowdedBucketAmongManyOtherEntries(t *testing.T) {
	const crowding = 3 * usualCopies
	u := newCopier(t, index.Compact, 0)
	u.advertise("others", 1, 300*crowding)
	u.countSmall(crowding, func(int) int { return 0 })
	if small := u.convert(16); small != crowding {
		t.Errorf("only %d of %d contexts in one bucket become small", small, crowding)
	}
}
