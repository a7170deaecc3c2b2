package localcopy

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// A fullStore fails the updates that need the disk.
type fullStore struct{ store.Store }

func (s fullStore) Apply(u store.Update) error {
	if len(u.Imports)+len(u.Drop) > 0 {
		return syscall.ENOSPC
	}
	return s.Store.Apply(u)
}

func TestAnAllowOnAFullDiskLeavesLookupsTheirLastWholeState(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	c, stop := start(t, Options{From: serveMock(t, m), Dir: t.TempDir()})
	m.expectAll(t, c, 1)
	must(0, stop())
	d := must(c.openData())
	defer d.close()
	confirm := func() {
		t.Helper()
		if err := d.confirm(&head{Head: m.head, askedAt: c.Now()}); err != nil {
			t.Fatalf("the copy closes its store: %v", err)
		}
	}
	confirm()
	shownAt, roomy, next := c.caughtUpAt.Load(), d.store, *d.state()
	next.withhold([]export.Withheld{{Cause: export.Cause{Denial: 99}, Slots: index.Spans{{First: 5, Last: 5}}}}) // No such denial is in force.
	must(0, d.write(store.Update{}, next))

	d.store = fullStore{roomy}
	confirm()
	m.expectAll(t, c, 1)
	if c.caughtUpAt.Load() != shownAt || !errors.Is(d.failure, syscall.ENOSPC) {
		t.Errorf("lookups are shown a state that lacks a slot, or the failure is not noted: %v", d.failure)
	}
	d.store, d.failedAt = roomy, time.Time{}
	if confirm(); d.state().missing().Len() != 1 {
		t.Errorf("with room again, the copy is to fetch %v", d.state().missing())
	}
}
