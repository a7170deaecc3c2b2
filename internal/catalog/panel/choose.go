package panel

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// maxSeats lets lookups go on without a zone and one more seat.
	maxSeats = 9
	// A grant lasts a second for each nodesPerSecond nodes, up to maxGrant. That keeps each seat to about 500 requests
	// a second up to 1,000 nodes. Shorter is better otherwise, since changes wait that long when the catalog returns.
	nodesPerSecond = 125
	maxGrant       = 4 * time.Second
)

type candidate struct {
	*session.Session
	group index.GroupID
}

// zone returns the node's host if it has no zone.
func (c candidate) zone() string { return placement.DomainOf(c.Node) }

// choose returns seats that are spread over the zones, and then over the groups. The same candidates give the same seats.
func choose(candidates []candidate) (seats []replication.Seat) {
	candidates = slices.SortedFunc(slices.Values(candidates), func(a, b candidate) int { return cmp.Compare(a.Panel.Process, b.Panel.Process) })
	var chosen []candidate
	inZone, inGroup := map[string]int{}, map[index.GroupID]int{}
	crowding := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(inZone[a.zone()], inZone[b.zone()]), cmp.Compare(inGroup[a.group], inGroup[b.group]))
	}
	for len(chosen) < maxSeats && len(candidates) > 0 {
		next := slices.MinFunc(candidates, crowding)
		chosen, candidates = append(chosen, next), slices.DeleteFunc(candidates, func(c candidate) bool { return c == next })
		inZone[next.zone()]++
		inGroup[next.group]++
	}
	// If a group or a zone has a bare quorum, its loss would make changes wait for the outlast period. With one seat less it has only half.
	if quorum := quorumOf(len(chosen)); len(chosen) > 3 && len(chosen)%2 == 1 {
		excess := func(c candidate) (score int) {
			if inGroup[c.group] == quorum {
				score += 2
			}
			if inZone[c.zone()] == quorum {
				score++
			}
			return score
		}
		worst := slices.MaxFunc(chosen, func(a, b candidate) int { return cmp.Or(cmp.Compare(excess(a), excess(b)), crowding(a, b)) })
		chosen = slices.DeleteFunc(chosen, func(c candidate) bool { return c == worst && excess(c) > 0 })
	}
	for _, c := range chosen {
		seats = append(seats, replication.Seat{Name: c.Node.Name, Mesh: c.Node.Mesh, Process: c.Panel.Process, HostLocks: c.HostLocks})
	}
	slices.SortFunc(seats, func(a, b replication.Seat) int { return cmp.Compare(a.Name, b.Name) })
	return seats
}

// quorumOf returns how many grants an answer needs. A publication needs the other seats and one more, which is half or a majority.
func quorumOf(seats int) int { return seats/2 + 1 }

// grantFor returns how long grants last in a cluster of so many nodes.
func grantFor(nodes int) time.Duration {
	return min(time.Duration(1+(nodes-1)/nodesPerSecond)*time.Second, maxGrant)
}
