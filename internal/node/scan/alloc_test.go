//go:build !race

package scan_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestAnsweringAndJoiningDoNotAllocate(t *testing.T) {
	r := newRig(t, 1<<12, 1<<10, vfs.NewMem(), "node")
	r.serve()
	v, err := r.Begin()
	must(t, err)
	defer v.Release()
	var s scan.Scanner
	var bucket, joined []byte
	own, answered := v.Records().Held(), 0
	queries := make([]lookup.Query, 100)
	for i := range queries {
		queries[i] = r.query()
		queries[i].Bits += 6 // many buckets of this small index have a pending entry
	}
	allocations := testing.AllocsPerRun(200, func() {
		for _, q := range queries {
			bucket, err = s.Append(bucket[:0], v, q, &own, scan.MaxBudget)
			if err == nil {
				joined, err = s.Join(joined[:0], v.Records(), q, bucket, &r.held, scan.MaxBudget)
			}
			if err == nil && len(joined) > 0 {
				answered++
			}
		}
	})
	if allocations != 0 || answered == 0 {
		t.Errorf("%v allocations for %d answers", allocations, answered)
	}
}
