package lineage

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

func TestTheReindexOfABranchHasLostNothingOfItsOriginal(t *testing.T) {
	rows := logtest.Rows{Rows: table.Rows{}}
	Lineage{Origin: 1, Cluster: 1, Head: 10}.Branch(rows, false)
	branch, branchErr := Read(rows)
	branch.Cluster, branch.Head = 2, 20
	branch.Refound(rows, false)
	reindexed, err := Read(rows)
	if got := reindexed.Inherited(); errors.Join(branchErr, err) != nil || !slices.Equal(got, []index.Position{math.MaxUint64, 20}) {
		t.Errorf("it has inherited %v: %v, %v", got, branchErr, err)
	}
}
