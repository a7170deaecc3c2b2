package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/version"
)

const (
	// MaxHold is how long the catalog keeps a step waiting for room before it answers ErrBusy.
	MaxHold = 5 * time.Second
	// MaxHeld bounds the bytes of all the steps that wait so.
	MaxHeld = 128 << 20
	// AnnounceSource is the Source of all announces.
	AnnounceSource = "announces"
	// MaxAnnouncesSize is the size up to which their steps never queue behind bulk data.
	MaxAnnouncesSize = 128 << 10
	// MaxAwait is how long the leader holds an AwaitPublication.
	MaxAwait = 200 * time.Millisecond
	// CallTimeout is how long a client waits without a sign of a reply. It covers MaxHold and an election.
	CallTimeout = MaxHold + 3*time.Second

	clientTick = 100 * time.Millisecond
	// A leader that has been silent for pingAfter is pinged, and after searchAfter every member is.
	pingAfter   = 200 * time.Millisecond
	searchAfter = 600 * time.Millisecond
	// learnEvery is how often a client in use asks its leader who the members are.
	learnEvery = 500 * time.Millisecond
	// resendAfter is the silence after which a request that is safe to repeat counts as lost.
	resendAfter = time.Second
	// probeTimeout is how long a member has to answer a probe.
	probeTimeout = 2 * time.Second
)

// A Client calls the catalog's leader, wherever that is. Any goroutine may make
// a call. Its done runs on the loop, exactly once. Callers bound their own calls in flight.
type Client struct {
	env loop.Env
	// members are the given ones and those that the leader last named.
	given, members []loop.Addr
	// learntAt is when it did so or was asked to, and calledAt when the last call began.
	learntAt, calledAt time.Duration
	// leader is the member that last answered a ping as leader. Requests wait while it is empty.
	leader  loop.Addr
	heardAt time.Duration
	lastID  uint64
	calls   []*call // by rising ID
	// garbled is why the last message could not be read, or nil. Calls that fail meanwhile name it.
	garbled error
	detour  detour
	crawl   crawl
	traffic map[connection]*traffic
	// These are nil unless StampCommands was called.
	beforeCommand func()
	stamp         *Stamp
}

type call struct {
	Frame
	// once is set if the request must never be sent again.
	once bool
	// to is the member that it is for, or empty for the leader.
	to   loop.Addr
	done func(body []byte, err error)
	sent bool
	timing
}

// repeatable reports whether a request may be sent again when its fate is unknown.
func (c *call) repeatable() bool { return c.Kind != Commit && c.Kind != Administer && !c.once }

// NewClient returns a client that knows some or all of the catalog's members.
func NewClient(env loop.Env, members []loop.Addr) *Client {
	c := &Client{env: env, given: slices.Clone(members), members: slices.Clone(members), traffic: map[connection]*traffic{}}
	c.detour.passedAt, c.detour.echoedAt = map[loop.Addr]time.Duration{}, map[loop.Addr]time.Duration{}
	env.Post(func() {
		// A reply meant for an earlier incarnation of this process must match no call.
		c.lastID = env.Rand().Uint64() >> 8
		loop.Every(env, clientTick, c.tick)
	})
	return c
}

// Commit appends a step to the log. Steps go out in the order of the calls.
func (c *Client) Commit(step Step, done func(Receipt, error)) {
	send := func(body []byte, done func([]byte, error)) { c.call(Commit, body, done) }
	if c.stamp != nil {
		send = c.giveStep
	}
	send(step.Append(make([]byte, 0, step.Size()+256)), func(body []byte, err error) {
		var receipt Receipt
		if err == nil {
			receipt.Position, receipt.Reply, err = readPositioned(body)
		}
		done(receipt, err)
	})
}

// Query asks the Ledger.
func (c *Client) Query(query []byte, done func(Answer, error)) { c.call(Query, query, asAnswer(done)) }

// AwaitPublication calls done once something past a position is published, or after about MaxAwait.
func (c *Client) AwaitPublication(past index.Position, done func(struct{}, error)) {
	c.call(AwaitPublication, Positioned(past, nil), func(_ []byte, err error) { done(struct{}{}, err) })
}

// LocalQuery asks one member's Ledger, leader or not. The answer may be out of date.
func (c *Client) LocalQuery(member loop.Addr, query []byte, done func(Answer, error)) {
	c.start(&call{Frame: Frame{Kind: LocalQuery, Body: query}, to: member, done: asAnswer(done)}, CallTimeout)
}

func asAnswer(done func(Answer, error)) func([]byte, error) {
	return func(body []byte, err error) {
		var answer Answer
		if err == nil {
			answer.Published, answer.Reply, err = readPositioned(body)
		}
		done(answer, err)
	}
}

// Join keeps a worker on the roster for the next few seconds. The zero Joining only reads
// the roster. Only a worker's credential gets the sealing secret.
func (c *Client) Join(j Joining, done func(Roster, error)) {
	j.Program, j.StepsLost = version.Program, c.detour.stuck.Load()
	callJSON(c, Join, j, done)
}

// Status describes the cluster.
func (c *Client) Status(done func(Status, error)) { callJSON(c, Inspect, struct{}{}, done) }

// RollCall is Status, but shows no process as up that had died before the call. It may take two seconds.
func (c *Client) RollCall(done func(Status, error)) { callJSON(c, RollCall, struct{}{}, done) }

// Probe asks one member about itself.
func (c *Client) Probe(member loop.Addr, done func(Probe, error)) {
	c.start(&call{Frame: Frame{Kind: ProbeMember}, to: member, done: asJSON(done)}, probeTimeout)
}

// Examine is Probe, and also has the member try the archive for a while. So the first replies may say that it does not know yet.
// A member of release ab2859b0 takes it for a Probe.
func (c *Client) Examine(member loop.Addr, done func(Probe, error)) {
	c.start(&call{Frame: Frame{Kind: ProbeMember, Body: []byte{1}}, to: member, done: asJSON(done)}, probeTimeout)
}

// Members gives the addresses at which the client looks for members.
func (c *Client) Members(done func([]loop.Addr, error)) {
	c.env.Post(func() { done(slices.Clone(c.members), nil) })
}

func callJSON[Reply any](c *Client, kind Kind, request any, done func(Reply, error)) {
	c.call(kind, toJSON(request), asJSON(done))
}

func asJSON[Reply any](done func(Reply, error)) func([]byte, error) {
	return func(body []byte, err error) {
		var reply Reply
		if err == nil {
			err = json.Unmarshal(body, &reply)
		}
		done(reply, err)
	}
}

func (c *Client) call(kind Kind, body []byte, done func([]byte, error)) {
	c.start(&call{Frame: Frame{Kind: kind, Body: body}, done: done}, CallTimeout)
}

func (c *Client) start(pending *call, timeout time.Duration) {
	c.env.Post(func() {
		now := c.env.Now()
		if len(c.calls) == 0 { // silence counts only while a reply is owed
			c.heardAt = now
		}
		c.lastID, c.calledAt = c.lastID+1, now
		pending.ID, pending.timeout, pending.whole.Began = c.lastID, timeout, now
		c.calls = append(c.calls, pending)
		if c.leader != "" || pending.to != "" {
			c.send(pending)
		} else if len(c.calls) == 1 {
			c.ping(c.members...)
		}
	})
}

func (c *Client) send(pending *call) {
	to := cmp.Or(pending.to, c.leader)
	pending.sent = true
	pending.noteSent(to, pending.Lane(), c.env.Now())
	c.env.Send(to, pending.Lane(), pending.Payload())
	if !pending.repeatable() {
		pending.Body = nil
	}
}

func (c *Client) ping(members ...loop.Addr) {
	for _, member := range members {
		c.env.Send(member, loop.Control, Frame{Kind: Ping}.Payload())
	}
}

func (c *Client) tick() {
	now := c.env.Now()
	c.timeCalls()
	c.watchLargeMessages()
	c.leaveCrawlingWay()
	c.failWhere(func(pending *call) bool { return pending.expired })
	for _, pending := range c.calls {
		if pending.to != "" && pending.lost() {
			c.send(pending)
		}
	}
	if c.leader != "" && c.calledAt > c.learntAt && now-c.learntAt >= learnEvery {
		c.learntAt = now
		c.ping(c.leader)
	}
	switch silence := now - c.heardAt; {
	case c.leader == "" && now < c.crawl.turningUntil:
		c.ping(c.crawl.better)
	case len(c.calls) == 0:
	case c.leader == "" || silence >= searchAfter:
		c.ping(c.members...)
	case silence >= pingAfter:
		c.ping(c.leader)
	default:
		for _, pending := range c.calls {
			if pending.repeatable() && pending.lost() {
				c.send(pending)
			}
		}
	}
}

func (c *Client) failWhere(lost func(*call) bool) {
	c.calls = slices.DeleteFunc(c.calls, func(pending *call) bool {
		if !lost(pending) {
			return false
		}
		pending.done(nil, cmp.Or(c.garbled, ErrUnavailable)) // a call that it makes is posted, so c.calls stays put
		return true
	})
}

// follow turns to a new leader, or to none. What the old one was sent either goes again or fails.
func (c *Client) follow(leader loop.Addr) {
	c.leader = leader
	c.failWhere(func(pending *call) bool { return pending.sent && !pending.repeatable() })
	if leader == "" {
		c.ping(c.members...)
		return
	}
	for _, pending := range c.calls {
		if pending.to == "" {
			c.redirect(pending)
		}
	}
}

// find returns the place of a call, or -1.
func (c *Client) find(id uint64) int {
	return slices.IndexFunc(c.calls, func(pending *call) bool { return pending.ID == id })
}

// learn takes the members from the leader's reply to a ping.
func (c *Client) learn(body []byte) {
	c.members, c.learntAt = slices.Clone(c.given), c.env.Now()
	for _, member := range loop.ReadAddrs(codec.NewReader(body)) {
		if !slices.Contains(c.members, member) {
			c.members = append(c.members, member)
		}
	}
}

// Receive handles a message of loop.CatalogProtocol, on the loop.
func (c *Client) Receive(m loop.Message) {
	if m.Role != auth.Catalog {
		return
	}
	reply, err := ParseFrame(m.Payload)
	if err != nil {
		c.garbled = fmt.Errorf("%w: a reply from %s: %w", ErrUnavailable, m.From, err)
		return
	}
	c.garbled = nil
	if reply.ID == trialID {
		c.onTrial(m.From)
		return
	}
	if reply.Kind == NotLeader {
		if hint := loop.Addr(reply.Body); hint != "" && !slices.Contains(c.members, hint) {
			c.members = append(c.members, hint)
		}
		if i := c.find(reply.ID); i >= 0 && c.calls[i].Lane() == loop.Pages { // A follower of release 7273c2bc passes on a query only from a connection that pings.
			c.env.Send(m.From, loop.Pages, Frame{Kind: Ping}.Payload())
		}
		if m.From == c.leader {
			c.follow("")
		}
		return
	}
	if reply.ID == 0 && m.From != c.leader && !c.avoids(m.From) && (c.leader == "" || c.env.Now()-c.heardAt >= searchAfter) {
		c.follow(m.From)
	}
	if m.From == c.leader {
		c.heardAt = c.env.Now()
		if reply.ID == 0 {
			c.learn(reply.Body)
		}
	}
	if reply.ID == bulkPingID {
		c.detour.notePassed(m.From, BulkPing, c.env.Now())
	}
	if reply.Kind == Underway {
		c.onUnderway(m.From, reply.Body)
	} else if i := c.find(reply.ID); i >= 0 {
		pending := c.calls[i]
		c.noteAnswered(pending, m.From)
		c.calls = slices.Delete(c.calls, i, i+1)
		if pending.Kind == Commit {
			c.detour.notePassed(m.From, Commit, c.env.Now())
		}
		if pending.isBulkStep() {
			c.crawl.ways.Finished(c.env, m.From)
		}
		pending.done(reply.Body, reply.failure())
	}
}

func (f Frame) failure() error {
	switch f.Kind {
	case Done:
		return nil
	case Busy:
		return ErrBusy
	case Outdated:
		return errOutdated
	case CatchingUp:
		return ErrCatchingUp
	case Refused:
		return fmt.Errorf("%w: %s", ErrRefused, f.Body)
	default:
		return ErrUnavailable
	}
}
