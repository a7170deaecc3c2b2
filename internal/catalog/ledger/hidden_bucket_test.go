package ledger_test

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func TestAConversionFindsACrowdedBucketAmongManyOtherEntries(t *testing.T) {
	const crowding = 3 * usualCopies
	u := newCopier(t, index.Compact, 0)
	u.advertise("others", 1, 300*crowding)
	u.countSmall(crowding, func(int) int { return 0 })
	if small := u.convert(16); small > 2*usualCopies {
		t.Errorf("%d of %d contexts in one bucket become small", small, crowding)
	}
}

func TestAConversionFindsABucketThatLongerContextsCrowd(t *testing.T) {
	const contexts, size = 300, 300
	u, rules := newUploader(t, index.Compact), wire.NewestRules()
	rules.SampleBits -= 8
	u.Adopt(rules)
	for i := range 2 * contexts {
		if u.advertise(fmt.Sprint(i), 1+i*size, (i+1)*size); i%2 == 0 {
			u.advertise(fmt.Sprint(i), 0, 1)
		}
	}
	if small := u.convert(2 * size); small < contexts*9/10 || small > contexts*3/2 {
		t.Errorf("%d contexts become small, of %d usual ones and as many in one bucket", small, contexts)
	}
}
