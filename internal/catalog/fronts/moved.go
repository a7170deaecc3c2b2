package fronts

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// movedFor is how long a new address is still sent once it is published, so that every server can store that map.
const movedFor = 10 * time.Second

// movedNodes returns FrontList.Moved.
func (r *Roster) movedNodes() []index.Node {
	now, known := r.log.Now(), r.log.KnownMaps()
	maps.DeleteFunc(r.movedAt, func(_ string, at time.Duration) bool { return now-at >= movedFor })
	if r.log.MapAt > r.log.Published {
		last := map[string]index.Node{}
		for _, m := range known {
			for _, g := range m.Groups {
				for _, node := range g.Nodes {
					if before, found := last[node.Name]; found && before != node {
						r.movedAt[node.Name] = now
					}
					last[node.Name] = node
				}
			}
		}
	}
	return slices.DeleteFunc(r.groupedNodes(), func(node index.Node) bool {
		_, moved := r.movedAt[node.Name]
		return !moved
	})
}
