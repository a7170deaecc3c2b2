package chain

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Each range deletion costs a member work for all that came before it.
func TestLongChainsMakeFewRangeDeletions(t *testing.T) {
	const ads = 1000
	for name, story := range map[string]func(p, mirror *source){
		"a late mirror passes its list": func(p, mirror *source) {
			p.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
			mirror.lacks = p.link([]int{0})
			_ = mirror.round()
			p.sync()
			mirror.sync()
		},
		"contexts are removed during a reset": func(p, _ *source) {
			p.sync()
			p.order(operator.Command{Verb: operator.Reset, Peer: p.id})
			for n := range ads {
				p.remove(fmt.Sprint(n))
			}
			p.sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p, mirror := w.publisher("p"), w.publisher("mirror")
			for n := range ads {
				mirror.head = p.add(fmt.Sprint(n), "m", n)
			}
			mirror.sync()
			if story(p, mirror); w.RangeDeletions() > ads/100 {
				t.Fatalf("%d range deletions", w.RangeDeletions())
			}
		})
	}
}
