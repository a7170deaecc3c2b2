package archiver

import (
	"errors"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
)

func TestAStaleCatalogLearnsThatTheArchiveIsAhead(t *testing.T) {
	for name, state := range map[string]func(*Config){
		"attached":                         func(*Config) {},
		"detached while the store is away": func(c *Config) { c.Detached = true },
		"of an earlier attachment":         func(c *Config) { c.Attachment.ID = 9 },
		"detached from an earlier one":     func(c *Config) { c.Attachment.ID, c.Detached = 9, true },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.catalog.change = &archivepb.Change{Epoch: 1}
			a, stop := r.start()
			r.publish(a, 5)
			stop()
			written := len(r.glob("log/*/*/*"))
			r.catalog.applied.Store(3)
			r.catalog.published.Store(3)
			state(&r.Config)
			stale, _ := r.start()
			r.world.Run(20 * time.Second)
			if p := stale.Progress(); !errors.Is(p.LogTrouble, AheadError(5)) || p.Compared || len(r.glob("log/*/*/*")) != written {
				t.Fatalf("its progress is %+v", p)
			}
		})
	}
}

func TestAnArchiveThatIsAheadByNoChangeOnlyHoldsUpChanges(t *testing.T) {
	r := newRig(t)
	a, stop := r.start()
	r.publish(a, 8)
	stop()
	r.catalog.applied.Store(2)
	r.catalog.published.Store(2)
	restored, _ := r.start()
	if r.awaitTrouble(restored, errParted.Error()); !restored.Progress().Compared {
		t.Fatal("the archive does not vouch for the log")
	}
}

func TestADetachThatTheLogLacksShowsThatItIsStale(t *testing.T) {
	r := newRig(t)
	a, stop := r.start()
	r.publish(a, 5)
	stop()
	if err := must(r.Archive.Resume(t.Context(), r.Attachment)).MarkDetached(t.Context()); err != nil {
		t.Fatal(err)
	}
	stale, _ := r.start()
	r.awaitTrouble(stale, AheadError(5).Error())
}
