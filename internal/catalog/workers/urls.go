package workers

import (
	"slices"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// DescribeProviders reports whether a reader that asks the workers in turn gets an answer in time.
func (r *Roster) DescribeProviders() bool {
	informed := r.anySays(func(w control.Joining) bool { return !w.Probing }) || len(r.absent()) == 0
	leftOut := r.leftOut()
	up := r.anySays(func(w control.Joining) bool { return !w.Stopping && !slices.Contains(leftOut, w.Name) })
	return up && informed && !slices.ContainsFunc(r.state.all(), r.untried) && len(r.hanging()) == 0
}

func (r *Roster) anySays(test func(control.Joining) bool) bool { return r.NamesWhere(test) != nil }

// hanging names the workers whose URLs hang. That of a running worker does not if another reaches it. If it answers nothing at all, it
// must have been reached before, since a firewall may let only readers through, and a lone accuser's link is at fault if it reaches itself.
func (r *Roster) hanging() []string {
	return slices.DeleteFunc(r.state.all(), func(name string) bool {
		if r.down(name) {
			return !r.anySays(func(w control.Joining) bool { return slices.Contains(w.Hanging, name) })
		}
		url := r.state.urls[name]
		reaching, failing := r.triedBy(name, url)
		return r.reached(name, url) || !r.stalls(name) && (!slices.Contains(r.state.everReached, name) || len(failing) <= len(reaching))
	})
}

// stalls reports whether a running worker's URL is said to answer only small requests.
func (r *Roster) stalls(name string) bool {
	return r.anySays(func(w control.Joining) bool { return slices.Contains(w.Stalled, name) })
}

// triedBy names the workers that reach a running one, and those for which its URL hangs. It may be among either itself.
func (r *Roster) triedBy(name, url string) (reaching, failing []string) {
	return r.NamesWhere(func(w control.Joining) bool { return url != "" && w.Reached[name] == url }),
		r.NamesWhere(func(w control.Joining) bool { return slices.Contains(w.Unreached, name) })
}

// reached reports whether another worker reaches one that is running.
func (r *Roster) reached(name, url string) bool {
	reaching, _ := r.triedBy(name, url)
	return len(except(reaching, name)) > 0
}

// untried reports whether a URL that would count if it hung has yet to be tried, since some worker has just started or ended.
func (r *Roster) untried(name string) bool {
	url := r.state.urls[name]
	if r.down(name) {
		return !r.anySays(func(w control.Joining) bool { return w.Harmless[name] == url || slices.Contains(w.Hanging, name) })
	}
	tried := slices.Concat(r.triedBy(name, url))
	if r.anySays(func(w control.Joining) bool { return w.Name != name && !w.Stopping }) {
		tried = except(tried, name)
	}
	return len(tried) == 0 && slices.Contains(r.state.everReached, name)
}

// harmless reports whether an absent worker's URL is known not to hang.
func (r *Roster) harmless(name, url string) bool {
	return r.anySays(func(w control.Joining) bool { return w.Harmless[name] == url }) && !slices.Contains(r.hanging(), name)
}
