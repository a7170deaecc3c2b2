package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// expectedFronts are those that ought to be running. They are in the log so that one is missed
// even if the leader died with it. This is a record, which replaces the list, and the row that keeps it.
type expectedFronts []index.Node

var expectedFrontsKey = []byte{table.CatalogSpace, 'f'}

func (e expectedFronts) append(dst []byte) []byte { return codec.AppendList(dst, e, index.Node.Append) }

func readExpectedFronts(r *codec.Reader) expectedFronts { return codec.List(r, index.ReadNode) }

func (e expectedFronts) index(name string) int {
	return slices.IndexFunc(e, func(n index.Node) bool { return n.Name == name })
}

func (l *leader) frontDown(n index.Node) bool {
	return !slices.ContainsFunc(l.fronts, func(f *front) bool { return f.Node.Name == n.Name })
}

func (l *leader) frontsDown() []index.Node {
	down := slices.DeleteFunc(slices.Clone(l.expected), func(n index.Node) bool { return !l.frontDown(n) })
	slices.SortFunc(down, func(a, b index.Node) int { return cmp.Compare(a.Name, b.Name) })
	return down
}

// expectFronts adds each new front, in the place of one that is down if there is one.
// It drops one that is stopping in good order, unless that is the last, or would come back in the place of another.
func (l *leader) expectFronts() {
	if l.frontList == nil || l.expectedAt > l.committed {
		return
	}
	next := slices.Clone(l.expected)
	for _, f := range l.fronts {
		i, serving := next.index(f.Node.Name), slices.Contains(l.frontList.Fronts, f.Node)
		if i < 0 && serving {
			i = slices.IndexFunc(next, l.frontDown)
		}
		switch {
		case serving && i < 0:
			next = append(next, f.Node)
		case serving && !slices.Contains(l.frontList.Fronts, next[i]): // two of one name must not take turns
			next[i] = f.Node
		case f.state == replication.FrontStopping && i >= 0 && next[i] == f.Node && len(next) > 1 && !slices.ContainsFunc(next, l.frontDown):
			next = slices.Delete(next, i, i+1)
		}
	}
	if !slices.Equal(next, l.expected) {
		l.proposeExpected(next)
	}
}

func (l *leader) proposeExpected(next expectedFronts) bool {
	at, ok := l.propose(next.append(recordOf(kindExpectedFronts)))
	if ok {
		l.expectedAt = at
	}
	return ok
}

func (l *leader) forgetFront(from caller, name string) {
	switch i := l.expected.index(name); {
	case l.expectedAt > l.committed:
		l.onceApplied(from, l.expectedAt, func() { l.forgetFront(from, name) })
	case i < 0:
		l.refuse(from, fmt.Sprintf("no front named %q is expected", name))
	case !l.frontDown(l.expected[i]):
		l.refuse(from, fmt.Sprintf("front %q has been heard from in the last %v: stop it first", name, silentAfter))
	case l.proposeExpected(slices.Delete(slices.Clone(l.expected), i, i+1)):
		l.replyWhenApplied(from, l.expectedAt, fmt.Sprintf("front %s is no longer expected", name))
	default:
		l.reply(from, control.Unavailable, nil)
	}
}
