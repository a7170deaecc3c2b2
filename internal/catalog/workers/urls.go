package workers

import (
	"slices"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// DescribeProviders reports whether a reader that asks the workers in turn gets an answer in time.
func (r *Roster) DescribeProviders() bool {
	informed := r.anySays(func(w control.Joining) bool { return !w.Probing }) || len(r.absent()) == 0
	return r.AnyUp() && informed && len(r.hanging()) == 0
}

func (r *Roster) anySays(test func(control.Joining) bool) bool { return r.NamesWhere(test) != nil }

// hanging names the workers whose URLs hang. That of a running worker must hang for all who have tried it, since one's own link
// may be at fault. It must also have been reached before, since a firewall may let only readers through.
func (r *Roster) hanging() []string {
	return slices.DeleteFunc(r.state.all(), func(name string) bool {
		if r.down(name) {
			return !r.anySays(func(w control.Joining) bool { return slices.Contains(w.Hanging, name) })
		}
		return !slices.Contains(r.state.everReached, name) || r.reached(name, r.state.urls[name]) ||
			!r.anySays(func(w control.Joining) bool { return slices.Contains(w.Unreached, name) })
	})
}

// reached reports whether another worker reaches one that is running.
func (r *Roster) reached(name, url string) bool {
	return url != "" && r.anySays(func(w control.Joining) bool { return w.Reached[name] == url })
}

// harmless reports whether an absent worker's URL is known not to hang.
func (r *Roster) harmless(name, url string) bool {
	return r.anySays(func(w control.Joining) bool { return w.Harmless[name] == url }) && !slices.Contains(r.hanging(), name)
}
