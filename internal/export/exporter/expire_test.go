package exporter

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
)

func TestEachBasesGraceRunsFromTheOneThatReplacedIt(t *testing.T) {
	store, err := objects.Open(t.Context(), "file://"+t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	s := newSeries(&Exporter{cfg: Config{KeepChanges: time.Hour}}, 1)
	s.ID, s.files = "series", files{store: store, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	for i, age := range []time.Duration{3 * baseGrace, 2 * baseGrace, -1, baseGrace / 2, 0} {
		s.base = &export.Base{Plan: export.Plan{Number: uint64(i + 1)}, Finished: time.Now().Add(-age)}
		name := s.BaseFolder(s.base.Number).Manifest()
		if age < 0 { // It was never finished.
			name = s.BaseFolder(s.base.Number).Plan()
		}
		if err := store.Create(t.Context(), name, export.Sign(s.key, name, s.base)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.expireOwn(t.Context()); err != nil {
		t.Fatal(err)
	}
	if left, err := numbered(t.Context(), store, s.BasesFolder()); err != nil || !slices.Equal(left, []uint64{2, 3, 4, 5}) {
		t.Errorf("the bases %v are left: %v", left, err)
	}
}
