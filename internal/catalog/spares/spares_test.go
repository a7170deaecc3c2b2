package spares

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version"
)

func TestAReplacedNodeIsListedOnlyIfTheLogCanSayThatItHasRetired(t *testing.T) {
	for rules, want := range map[uint64]int{version.Seventh: 0, version.Eighth: 1} {
		log := logtest.New(1)
		log.Rules = rules
		r := NewRoster(log.Leader, session.NewTable(log.Leader), new(State))
		r.groups = []index.Group{{Nodes: []index.Node{{Name: "dead"}}}}
		if r.Tick(); len(r.listWithout("").names) != want {
			t.Errorf("under version %d, the list is %+v", rules, r.listWithout(""))
		}
	}
}
