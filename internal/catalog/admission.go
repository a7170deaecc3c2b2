package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// The steps that are in the log but not acknowledged are bounded, and with them the memory of members and nodes.
	// minUnpublished rides out a dead node's lease during a burst. A large cluster has sharePerGroup for each group,
	// up to maxUnpublished: a bulk load moves half of that in a round, and a round waits for the slowest of all nodes.
	minUnpublished = 64 << 20
	maxUnpublished = 3 * minUnpublished
	// shareOfFree is how many times the room that is still free one source may hold. So a lone source
	// gets three quarters of the bound, which sets its pace, and a few always leave room for another.
	shareOfFree = 3
	// sharePerGroup lowers that in a small cluster, where a small advertisement would wait over a second behind a large one.
	sharePerGroup = 4 * roundSizePerGroup
	// Bulk data has only twice the room of what was published in about the last paceWindow, or leastPerGroup. Steps are
	// published in order, so whatever the nodes' pace, a new one then waits a few seconds behind those of a flood.
	paceWindow    = 2 * time.Second
	leastPerGroup = 2 * sharePerGroup
	// maxHeld bounds the steps that wait for room.
	maxHeld = 128 << 20
	// minCharge makes the bounds hold for the number of steps too.
	minCharge = 4 << 10
	// smallStepReserve is extra room for steps within minCharge, such as announces, removals
	// and an operator's commands, which should not queue behind bulk data.
	smallStepReserve = 16 << 20
	// maxFraming is what a step may spend on its source's name and its runs' headers.
	maxFraming = 1 << 20
)

// admission lets steps into the log as earlier ones are published, taking the sources in turn.
type admission struct {
	sources map[string]*source
	// turns are the sources with steps held back. The first goes next.
	turns []*source
	// charges are the unpublished steps, and awaiting those not yet applied, both in log order.
	charges           []charge
	awaiting          []heldStep
	unpublished, held int
	// fullGroup is a group that cannot log more data, or 0. Its nodes would have to spend their reserves on it, to reach the next map.
	fullGroup index.GroupID
	// diskRoom is how much may be unpublished for the sake of the smallest such reserve, or 0 for no limit.
	diskRoom int
	// pace is the bytes that had been published at paceAt, each fading with its age.
	pace   float64
	paceAt time.Duration
}

func (a *admission) paceNow(now time.Duration) float64 {
	return a.pace * math.Exp(-float64(now-a.paceAt)/float64(paceWindow))
}

type source struct {
	name        string
	held        []heldStep
	unpublished int
}

type heldStep struct {
	caller
	record        []byte
	size, entries int
	// room is how much may be unpublished when the step goes in.
	room       int
	receivedAt time.Duration
	at         index.Position
}

type charge struct {
	source                 *source
	at                     index.Position
	size, entries          int
	receivedAt, admittedAt time.Duration
}

// chargeInherited accounts for what earlier leaders left unpublished.
func (l *leader) chargeInherited() {
	l.sources = map[string]*source{}
	if l.state.Head > l.state.Published {
		l.unpublished = int(l.member.BytesSince(uint64(l.state.Published)))
		l.charges = []charge{{source: &source{unpublished: l.unpublished}, at: l.state.Head, size: l.unpublished, receivedAt: l.since}}
	}
}

// backlogged reports whether steps are waiting for a publication, so that rounds should not pause.
func (l *leader) backlogged() bool { return len(l.turns) > 0 }

func (l *leader) onStep(from caller, body []byte) {
	r := codec.NewReader(body)
	step := control.ReadStep(r)
	size := max(len(body), minCharge)
	switch {
	case r.Close() != nil || slices.ContainsFunc(step.Runs, func(run index.Run) bool { return !run.Sorted() }):
		l.refuse(from, "the step is malformed")
	case step.Size() > control.MaxStepSize || len(body) > control.MaxStepSize+maxFraming:
		l.refuse(from, fmt.Sprintf("a step may hold %d bytes", control.MaxStepSize))
	case l.held+size > maxHeld && size > minCharge || l.held > maxHeld+smallStepReserve:
		l.turnAway(from)
	default:
		s := l.sources[step.Source]
		if s == nil {
			s = &source{name: step.Source}
			l.sources[s.name] = s
		}
		if len(s.held) == 0 {
			l.turns = append(l.turns, s)
		}
		room := min(max(sharePerGroup*len(l.groups()), minUnpublished), cmp.Or(l.diskRoom, maxUnpublished))
		if size == minCharge {
			room += smallStepReserve
		}
		held := heldStep{caller: from, record: encodeStep(l.epoch, from.role, body), size: size, room: room, receivedAt: l.env.Now()}
		for _, run := range step.Runs {
			held.entries += run.Len()
		}
		s.held = append(s.held, held)
		l.held, l.commandBytes = l.held+size, l.commandBytes+len(step.Command)
		l.admit()
	}
}

func (l *leader) turnAway(from caller) {
	l.metrics.busy.Inc()
	l.reply(from, control.Busy, nil)
}

// admit proposes held steps, one from each source in turn, while there is room.
// Workers plan for rules that are in the log, so their steps wait for the first.
func (l *leader) admit() {
	for passed := 0; passed < len(l.turns) && l.shards != nil && l.state.Rules > 0 && l.member.HasRoom(); {
		s := l.turns[0]
		l.turns = l.turns[1:]
		bulk, room := s.held[0].size > minCharge, s.held[0].room
		if bulk {
			room = min(room, max(2*int(l.paceNow(l.env.Now())), leastPerGroup*len(l.shards.Groups)))
		}
		if bulk && l.fullGroup != 0 || s.held[0].waitsFor(l.member.Overrun()) || s.unpublished >= min(shareOfFree*(room-l.unpublished), sharePerGroup*len(l.shards.Groups)) {
			l.turns, passed = append(l.turns, s), passed+1
			continue
		}
		step := l.takeHeld(s)
		passed = 0
		if len(s.held) > 0 {
			l.turns = append(l.turns, s)
		}
		var ok bool
		step.at, ok = l.propose(step.record)
		if !ok {
			l.turnAway(step.caller)
			l.forgetIfIdle(s)
			continue
		}
		step.record = nil
		l.awaiting = append(l.awaiting, step)
		l.charges = append(l.charges, charge{s, step.at, step.size, step.entries, step.receivedAt, l.env.Now()})
		l.unpublished, s.unpublished = l.unpublished+step.size, s.unpublished+step.size
		l.metrics.stepBytes.Add(float64(step.size))
	}
}

// waitsFor reports whether a step must wait for a slow member. Announces and orders do not queue behind bulk data.
func (h *heldStep) waitsFor(overrun int64) bool {
	if h.size == minCharge || h.role == auth.Admin {
		return overrun > smallStepReserve
	}
	return overrun > 0
}

func (l *leader) reviewDisks() {
	l.fullGroup, l.diskRoom = 0, 0
	for _, g := range l.groups() {
		full, able := 0, 0
		for _, node := range g.Nodes {
			s := l.latest[node.Name]
			if !l.up(s) {
				continue
			}
			if s.Full {
				full++
			} else {
				able++
			}
			if s.Backlog != 0 {
				l.diskRoom = int(min(s.Backlog, uint64(cmp.Or(l.diskRoom, maxUnpublished))))
			}
		}
		if full > 0 && able < g.Majority() && l.shards.Owns(g.ID) {
			l.fullGroup = g.ID
		}
	}
}

func (l *leader) takeHeld(s *source) heldStep {
	step := s.held[0]
	s.held = slices.Delete(s.held, 0, 1)
	l.held -= step.size
	return step
}

func (l *leader) forgetIfIdle(s *source) {
	if len(s.held) == 0 && s.unpublished == 0 && l.sources[s.name] == s {
		delete(l.sources, s.name)
	}
}

func (l *leader) onApplied(at index.Position, reply []byte) {
	if len(l.awaiting) > 0 && l.awaiting[0].at == at {
		l.reply(l.awaiting[0].caller, control.Done, control.Positioned(at, reply))
		l.awaiting = l.awaiting[1:]
	}
}

// discharge frees the room of the steps that are now published.
func (l *leader) discharge() {
	for len(l.charges) > 0 && l.charges[0].at <= l.state.Published {
		c := l.charges[0]
		l.charges = l.charges[1:]
		l.unpublished, c.source.unpublished = l.unpublished-c.size, c.source.unpublished-c.size
		l.pace, l.paceAt = l.paceNow(l.env.Now())+float64(c.size), l.env.Now()
		l.forgetIfIdle(c.source)
		l.metrics.acknowledgeTime.Observe((l.env.Now() - c.receivedAt).Seconds())
	}
	l.env.Post(func() { // not from inside the log's own callback
		if l.current() {
			l.reviewDisks()
			l.admit()
		}
	})
}

// expireSteps turns away every step of a source whose oldest has waited too long, since the rest build on it.
func (l *leader) expireSteps() {
	l.reviewDisks()
	l.admit()
	l.dropHeld(func(s *source) bool { return l.env.Now()-s.held[0].receivedAt >= control.MaxHold })
}

func (l *leader) dropHeld(drop func(*source) bool) {
	l.turns = slices.DeleteFunc(l.turns, func(s *source) bool {
		if !drop(s) {
			return false
		}
		for len(s.held) > 0 {
			l.turnAway(l.takeHeld(s).caller)
		}
		l.forgetIfIdle(s)
		return true
	})
}

// resign fails the steps that are held or not yet applied, so that their workers try the next leader.
func (l *leader) resign() {
	l.wakeWatchers(math.MaxInt64)
	l.dropHeld(func(*source) bool { return true })
	for _, step := range l.awaiting {
		l.reply(step.caller, control.Unavailable, nil)
	}
}
