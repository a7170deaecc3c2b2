package catalog

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// readiness is why a member cannot do its job, or empty.
type readiness struct{ reason atomic.Pointer[string] }

// set reports whether the reason is new.
func (r *readiness) set(reason string) bool {
	old := r.reason.Swap(&reason)
	return old == nil || *old != reason
}

// Ready returns nil if the member knows a leader, has caught up, and can write. Any goroutine may call it.
func (c *Catalog) Ready() error {
	if reason := *c.readiness.reason.Load(); reason != "" {
		return errors.New(reason)
	}
	return nil
}

// observe updates the readiness and the gauges.
func (c *Catalog) observe() {
	status := c.member.Status()
	if reason := c.unready(status); c.readiness.set(reason) && len(status.Awaited) > 0 {
		c.cfg.Log.Warn("waiting for other members", "reason", reason)
	}
	c.metrics.awaited.Set(float64(len(status.Awaited)))
	c.metrics.observe(c)
}

// unready says why the member cannot do its job and what ends that, or returns "".
func (c *Catalog) unready(status raftlog.Status) string {
	const startEmpty = "Start each, and one that is lost for good with an empty folder at the same address"
	switch {
	case status.Trouble != "":
		return status.Trouble
	case c.mismatched && c.lead == nil:
		return c.mismatch()
	case status.MayGoOnWithout:
		return fmt.Sprintf("this member has restarted, and cannot vote until it hears from %s. Start what is down. "+
			"If it is lost for good, and this member's disk was not rolled back, restart this member with --gone %[1]s", join(status.Awaited))
	case len(status.Awaited) > 0:
		return fmt.Sprintf("this member cannot vote until it hears from %s. %s", join(status.Awaited), startEmpty)
	case status.Abstaining:
		return "this member is catching up"
	case status.Leader == "" && len(status.Members)-len(status.Silent) <= len(status.Members)/2:
		return fmt.Sprintf("the catalog has no leader, since this member hears nothing from %s. %s", join(status.Silent), startEmpty)
	case status.Leader == "" || c.state.Cluster == 0:
		return "the catalog has no leader"
	}
	return ""
}

// join writes addresses as a flag takes them.
func join(addrs []loop.Addr) string {
	texts := make([]string, len(addrs))
	for i, addr := range addrs {
		texts[i] = string(addr)
	}
	return strings.Join(texts, ",")
}
