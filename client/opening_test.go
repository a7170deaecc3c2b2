package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestAnOpeningEndsAtItsDeadline(t *testing.T) {
	entries := slices.Repeat(honest([]lookup.Query{{Key: key(1), Bits: index.KeyBits}})[0].Entries, 2*openStride)
	for left, want := range map[time.Duration]error{time.Hour: nil, -time.Second: ErrOverloaded} {
		records, err := new(opener).open(index.Compact, seal.ContentHash(hash(1)), key(1), entries, time.Now().Add(left))
		if !errors.Is(err, want) || (len(records) > 0) != (want == nil) {
			t.Errorf("with %v left: %d records, %v", left, len(records), err)
		}
	}
}
