package rules6

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

func TestTheFifthRulesCountEveryEntryOfASharedBlock(t *testing.T) {
	fifth := NewestRules()
	fifth.Version = fifthVersion
	stored := table.Rows{string(key(rulesSpace)): encodeAs(fifthEncoding, &fifth)}
	if r := newState(stored).rules(); r.Version != fifthVersion || r.SharedFrom != 0 || r.weigh(make([]uint64, 100)) != 100 {
		t.Errorf("got %+v", r)
	}
}
