package relay

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/ohttp"
)

func TestRequestsForWholeRecordsLeaveInShorterParts(t *testing.T) {
	of := func(n, size int) (batch []*request) {
		for range n {
			batch = append(batch, &request{encapsulated: make([]byte, size)})
		}
		return batch
	}
	const named, whole = ohttp.NamedRequestSize, ohttp.NamedRequestSize + 64
	for _, c := range []struct {
		batch []*request
		want  []int
	}{
		{nil, nil},
		{of(200, named), []int{128, 72}},
		{of(96, whole), []int{32, 32, 32}},
		{append(of(101, named), of(10, whole)...), []int{108, 3}},
	} {
		parts := slices.Collect(partsOf(c.batch))
		var sizes []int
		for _, part := range parts {
			sizes = append(sizes, len(part))
		}
		if !slices.Equal(sizes, c.want) || !slices.Equal(slices.Concat(parts...), c.batch) {
			t.Errorf("the parts have %v requests, want %v, and all in order", sizes, c.want)
		}
	}
}
