package raftlog

import "testing"

// A first fetch that comes late, as after the source's restart, fixes another state under the copy's ID.
func TestACopyTakesNoPageOfAnotherState(t *testing.T) {
	c := runningCluster(t, 5)
	source, followers := c.roles()
	empty := followers[0]
	c.wipeAfterATrim(empty)
	m, from := machineOf(empty), machineOf(source)
	c.await("some pages", func() bool { return m.copying != nil && len(m.copying.want.first) > 1 })
	first, thaw := m.copying, empty.Freeze()
	c.await("a later state", func() bool {
		return from.applier.applied.index > first.index && !from.snapshotSessions[empty.Addr].reading
	})
	from.endSession(empty.Addr)
	from.readSnapshot(empty.Addr, PageQuery{ID: first.want.copyID}, func(Page, error) {})
	thaw()
	c.await("the end of the copy", func() bool { return m.copying != first })
	if first.installing {
		t.Error("a copy of two states was installed")
	}
	c.awaitProgress(followers...)
}
