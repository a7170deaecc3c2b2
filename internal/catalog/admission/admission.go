// Package admission lets steps into the log as earlier ones are published, taking their sources in turn.
package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/fade"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// The steps that are in the log but not published are bounded, and with them the memory of members and nodes.
	// minUnpublished rides out a dead node's lease during a burst. A large cluster has sharePerGroup for each group,
	// up to maxUnpublished: a bulk load moves half of that in a round, and a round waits for the slowest of all nodes.
	minUnpublished = 64 << 20
	maxUnpublished = 3 * minUnpublished
	// bulkLoad is the unpublished bytes from which steps that wait for room count as a bulk load.
	bulkLoad = minUnpublished / 4
	// shareOfFree is how many times the room that is still free one source may hold. So a lone source
	// gets three quarters of the bound, which sets its pace, and a few always leave room for another.
	shareOfFree = 3
	// BurstPerGroup is half a second of a full burst.
	BurstPerGroup = 1 << 20
	// sharePerGroup lowers that in a small cluster, where a small advertisement would wait over a second behind a large one.
	sharePerGroup = 4 * BurstPerGroup
	// Bulk data has only twice the room of what was published in about the last paceWindow, or leastPerGroup. Steps are
	// published in order, so whatever the nodes' pace, a new one then waits a few seconds behind those of a flood.
	paceWindow    = 2 * time.Second
	leastPerGroup = 2 * sharePerGroup
	// minCharge makes the bounds hold for the number of steps too.
	minCharge = 4 << 10
	// smallStepReserve is extra room for small steps, such as announces, removals
	// and an operator's commands, which should not queue behind bulk data.
	smallStepReserve = 16 << 20
	// reassureEvery is less than the silence after which a worker suspects its link.
	reassureEvery = 500 * time.Millisecond
	// maxFraming is what a step may spend on its source's name and its runs' headers.
	maxFraming = 1 << 20
)

// Members says how much more the catalog's members can take.
type Members interface {
	// HasRoom reports whether the log can take another record.
	HasRoom() bool
	// Overrun returns by how many bytes the slowest member is too far behind.
	Overrun() int64
}

// Metrics are what a Queue counts.
type Metrics struct {
	Bytes, TurnedAway prometheus.Counter
	AcknowledgeTime   prometheus.Observer
}

// A Reply answers a step's sender. It is called once, apart from any control.Underway before that.
type Reply func(kind control.Kind, body []byte)

// A Queue holds the steps that a leader has received, from then until they are published.
type Queue struct {
	log     *logstate.Leader
	nodes   *session.Table
	members Members
	metrics Metrics
	// logBudget is how many bytes the log may keep for degraded groups.
	logBudget func() int64
	updates   func(command []byte) bool
	// takesWorkers reports whether workers' steps may go in.
	takesWorkers func() bool

	sources map[string]*source
	// turns are the sources with steps held back. The first goes next.
	turns []*source
	// admitted are the unpublished steps, and awaiting those not yet applied, both in log order.
	admitted          []Step
	awaiting          []heldStep
	unpublished, held int
	// fullGroup is a group that cannot log more data, or 0. Its nodes would have to spend their reserves on it, to reach the next map.
	fullGroup index.GroupID
	// updatedWhileFull is the size of the updates that have been admitted since a group became full.
	updatedWhileFull int
	// diskRoom is how much may be unpublished for the sake of the smallest such reserve, or 0 for no limit.
	diskRoom int
	// shortage is that of a majority of the members. shortages is empty until any has had one.
	shortage   Shortage
	shortSince time.Duration
	shortages  map[loop.Addr]Shortage
	small      control.SmallContexts
	// pace is the bytes that were lately published.
	pace        fade.Sum
	reassuredAt time.Duration
}

type source struct {
	name        string
	held        []heldStep
	unpublished int
}

type heldStep struct {
	role          auth.Role
	reply         Reply
	record        []byte
	wrap          func([]byte) []byte
	size, entries int
	// copies is the most bytes that nodes may add to it.
	copies  int
	hasRuns bool
	// small is set for a step within minCharge, and for a batch of announces.
	small bool
	// update is its size if it changes records and came while a group was full, and otherwise 0.
	update int
	// room is how much may be unpublished when the step goes in.
	room       int
	receivedAt time.Duration
	at         index.Position
}

// A Step is one that is in the log, and not yet published.
type Step struct {
	At            index.Position
	Size, Entries int
	AdmittedAt    time.Duration

	receivedAt time.Duration
	source     *source
}

// New returns the Queue of a new leader. What earlier leaders left unpublished counts as one step. updates is control.Ledger.Updates.
// Workers' steps wait while takesWorkers is false.
func New(log *logstate.Leader, nodes *session.Table, members Members, logBudget func() int64, updates func(command []byte) bool, takesWorkers func() bool, metrics Metrics) *Queue {
	q := &Queue{
		log: log, nodes: nodes, members: members, logBudget: logBudget, updates: updates, takesWorkers: takesWorkers, metrics: metrics,
		sources: map[string]*source{}, shortages: map[loop.Addr]Shortage{}, pace: fade.Sum{Window: paceWindow},
	}
	if log.Head > log.Published {
		q.unpublished = int(log.BytesSince(log.Published))
		q.admitted = []Step{{source: &source{unpublished: q.unpublished}, At: log.Head, Size: q.unpublished, receivedAt: log.Since}}
	}
	return q
}

// Backlogged reports whether steps are waiting for a publication, so that rounds should not pause.
func (q *Queue) Backlogged() bool { return len(q.turns) > 0 }

// BulkLoad reports whether steps are waiting behind much that is unpublished.
func (q *Queue) BulkLoad() bool { return q.Backlogged() && q.unpublished >= bulkLoad }

// Unpublished returns the steps that are in the log and not yet published, in order. The caller must not change them.
func (q *Queue) Unpublished() []Step { return q.admitted }

// Bytes returns the size of those steps, and of the ones that wait for room.
func (q *Queue) Bytes() (unpublished, held int) { return q.unpublished, q.held }

// FullGroup returns a group whose disks are too full for additions, or 0.
func (q *Queue) FullGroup() index.GroupID { return q.fullGroup }

// Offer takes an encoded step, and replies once it is applied or turned away. It returns the size of its command, if it is taken.
func (q *Queue) Offer(by auth.Role, body []byte, reply Reply) (commandBytes int) {
	return q.offer(by, body, nil, reply)
}

// OfferCommand is Offer for an operator's step. wrap turns its record into the entry, just before that is proposed.
func (q *Queue) OfferCommand(body []byte, wrap func(record []byte) []byte, reply Reply) {
	q.offer(auth.Admin, body, wrap, reply)
}

func (q *Queue) offer(by auth.Role, body []byte, wrap func([]byte) []byte, reply Reply) (commandBytes int) {
	r := codec.NewReader(body)
	step := control.ReadStep(r)
	size := max(len(body), minCharge)
	small := size == minCharge || step.Source == control.AnnounceSource && size <= control.MaxAnnouncesSize
	switch {
	case r.Close() != nil || slices.ContainsFunc(step.Runs, func(run index.Run) bool { return !run.Sorted() }):
		reply(control.Refused, []byte("the step is malformed"))
		return 0
	case step.Size() > control.MaxStepSize || len(body) > control.MaxStepSize+maxFraming:
		reply(control.Refused, fmt.Appendf(nil, "a step may hold %d bytes", control.MaxStepSize))
		return 0
	case q.held+size > control.MaxHeld && !small || q.held > control.MaxHeld+smallStepReserve,
		q.held > control.MaxHeld/2 && q.lacksDisk(by, len(step.Runs) > 0): // or those would leave no place for a removal to wait
		q.turnAway(reply)
		return 0
	}
	s := q.sources[step.Source]
	if s == nil {
		s = &source{name: step.Source}
		q.sources[s.name] = s
	}
	if len(s.held) == 0 {
		q.turns = append(q.turns, s)
	}
	room := min(max(sharePerGroup*len(q.log.Groups()), minUnpublished), cmp.Or(q.diskRoom, maxUnpublished))
	if small {
		room += smallStepReserve
	}
	held := heldStep{role: by, wrap: wrap, reply: reply, record: logstate.EncodeStep(q.log.Epoch, by, body), size: size, small: small, hasRuns: len(step.Runs) > 0, room: room, receivedAt: q.log.Now()}
	if q.fullGroup != 0 && !held.hasRuns && q.updates(step.Command) {
		held.update = len(body)
	}
	for _, run := range step.Runs {
		held.entries, held.copies = held.entries+run.Len(), held.copies+q.mostCopies(run)
	}
	s.held, q.held = append(s.held, held), q.held+size
	q.Admit()
	return len(step.Command)
}

// Applied passes on the ledger's reply to the step at a position. Copies is the InlineBytes of its change. Admit uses any room that this frees.
func (q *Queue) Applied(at index.Position, reply []byte, copies int) {
	if len(q.awaiting) > 0 && q.awaiting[0].at == at {
		step := q.awaiting[0]
		q.awaiting = q.awaiting[1:]
		step.reply(control.Done, control.Positioned(at, reply))
		q.resize(at, copies-step.copies)
	}
}

// Published frees the room of the steps that are now published. Refill uses it.
func (q *Queue) Published() {
	now := q.log.Now()
	for len(q.admitted) > 0 && q.admitted[0].At <= q.log.Published {
		step := q.admitted[0]
		q.admitted = q.admitted[1:]
		q.unpublished, step.source.unpublished = q.unpublished-step.Size, step.source.unpublished-step.Size
		q.pace.Add(now, float64(step.Size))
		q.forgetIfIdle(step.source)
		q.metrics.AcknowledgeTime.Observe((now - step.receivedAt).Seconds())
	}
}

// Refill admits the steps that there is now room for.
func (q *Queue) Refill() {
	q.reviewDisks()
	q.Admit()
}

// Tick refills, and turns away every step of a source whose oldest has waited too long, since the rest build on it.
func (q *Queue) Tick() {
	q.Refill()
	q.dropHeld(func(s *source) bool { return q.log.Now()-s.held[0].receivedAt >= control.MaxHold })
}

// Reassure tells workers whose steps are not yet committed to wait, for as long as the log is on its way to other members.
// Otherwise each would give up on a narrow link, and put its step in the log again.
func (q *Queue) Reassure(replicating func() bool) {
	now := q.log.Now()
	if len(q.awaiting) == 0 || now-q.awaiting[0].receivedAt < reassureEvery || now-q.reassuredAt < reassureEvery || !replicating() {
		return
	}
	q.reassuredAt = now
	for _, step := range q.awaiting {
		if step.role == auth.Ingest && step.at > q.log.Committed && now-step.receivedAt >= reassureEvery {
			step.reply(control.Underway, nil)
		}
	}
}

// Close fails the steps that are held or not yet applied, so that their workers try the next leader.
func (q *Queue) Close() {
	q.dropHeld(func(*source) bool { return true })
	for _, step := range q.awaiting {
		step.reply(control.Unavailable, nil)
	}
}

func (q *Queue) turnAway(reply Reply) {
	q.metrics.TurnedAway.Inc()
	reply(control.Busy, nil)
}

// Admit proposes held steps, one from each source in turn, while there is room.
// Workers plan for rules that are in the log, so their steps wait for the first.
func (q *Queue) Admit() {
	for passed := 0; passed < len(q.turns) && q.log.Shards != nil && q.log.Rules > 0 && q.members.HasRoom(); {
		s := q.turns[0]
		q.turns = q.turns[1:]
		bulk, room := !s.held[0].small, s.held[0].room
		if bulk {
			room = min(room, max(2*int(q.pace.At(q.log.Now())), leastPerGroup*len(q.log.Shards.Groups)))
		}
		if s.held[0].role == auth.Ingest && !q.takesWorkers() ||
			q.lacksDisk(s.held[0].role, s.held[0].hasRuns) || q.updateMustWait(s.held[0].update) || s.held[0].waitsFor(q.members.Overrun()) ||
			s.unpublished >= min(shareOfFree*(room-q.unpublished), sharePerGroup*len(q.log.Shards.Groups)) {
			q.turns, passed = append(q.turns, s), passed+1
			continue
		}
		step := q.takeHeld(s)
		passed = 0
		if len(s.held) > 0 {
			q.turns = append(q.turns, s)
		}
		if step.wrap != nil {
			step.record = step.wrap(step.record)
		}
		var ok bool
		step.at, ok = q.log.Propose(step.record)
		if !ok {
			q.turnAway(step.reply)
			q.forgetIfIdle(s)
			continue
		}
		step.record, q.updatedWhileFull = nil, q.updatedWhileFull+step.update
		q.awaiting = append(q.awaiting, step)
		stored := step.size + step.copies
		q.admitted = append(q.admitted, Step{step.at, stored, step.entries, q.log.Now(), step.receivedAt, s})
		q.unpublished, s.unpublished = q.unpublished+stored, s.unpublished+stored
		q.metrics.Bytes.Add(float64(step.size))
	}
}

// waitsFor reports whether a step must wait for a slow member. Announces and commands do not queue behind bulk data.
func (h *heldStep) waitsFor(overrun int64) bool {
	if h.small || h.role == auth.Admin {
		return overrun > smallStepReserve
	}
	return overrun > 0
}

// reviewDisks finds a group that needs its full nodes. Each addition would be more for their reserves to take, on the way to the map that relieves them.
// A group goes on with one complete node that has room to spare, except while the others are spending theirs on a move that they can follow.
// A node that has reached its capacity still follows the log, so it stops its group by itself.
func (q *Queue) reviewDisks() {
	q.fullGroup, q.diskRoom = 0, 0
	for _, g := range q.log.Groups() {
		full, able, spending, roomy := 0, 0, false, false
		for _, node := range g.Nodes {
			s := q.nodes.Latest(node.Name)
			if !q.nodes.Up(s) {
				continue
			}
			if s.Space.Reached(s.DiskBytes) && q.log.Shards.Owns(g.ID) {
				q.fullGroup = g.ID
			}
			if s.Full || s.LogFull {
				full, spending = full+1, spending || s.Full && q.awaitsRelief(s, g.ID)
			} else {
				able, roomy = able+1, roomy || s.Spare > 0 && q.nodes.Complete(s, q.log.Shards)
			}
			if s.Backlog != 0 {
				q.diskRoom = int(min(s.Backlog, uint64(cmp.Or(q.diskRoom, maxUnpublished))))
			}
		}
		if full > 0 && able < g.Majority() && (spending || !roomy) && q.log.Shards.Owns(g.ID) {
			q.fullGroup = g.ID
		}
	}
	if q.fullGroup == 0 {
		q.updatedWhileFull = 0
	}
}

// awaitsRelief reports whether shards are leaving a group by the published map, and its node s has logged that map.
func (q *Queue) awaitsRelief(s *session.Session, group index.GroupID) bool {
	m := q.log.PublishedMap()
	return m != nil && s.MapVersion >= m.Version && m.GivesUpShards(group)
}

func (q *Queue) takeHeld(s *source) heldStep {
	step := s.held[0]
	s.held = slices.Delete(s.held, 0, 1)
	q.held -= step.size
	return step
}

func (q *Queue) forgetIfIdle(s *source) {
	if len(s.held) == 0 && s.unpublished == 0 && q.sources[s.name] == s {
		delete(q.sources, s.name)
	}
}

func (q *Queue) dropHeld(drop func(*source) bool) {
	q.turns = slices.DeleteFunc(q.turns, func(s *source) bool {
		if !drop(s) {
			return false
		}
		for len(s.held) > 0 {
			q.turnAway(q.takeHeld(s).reply)
		}
		q.forgetIfIdle(s)
		return true
	})
}
