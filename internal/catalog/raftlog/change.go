package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// ErrNotLeader reports a change of members that was asked of a follower, or cut
// short by an election. Asking the leader again is safe.
var ErrNotLeader = errors.New("this member does not lead")

// ErrCatchingUp reports that the new member is still taking the log. It goes on only if the call is repeated.
var ErrCatchingUp = errors.New("the new member is catching up")

// changeTicks is how long a change waits for enough members to show that they are fit.
const changeTicks = 4 * secondTicks

// A change is a call of Replace under way. It takes one entry for each member.
type change struct {
	remove, add loop.Addr
	cause       []byte
	term        uint64
	// trial is an empty entry by which members show that they can write, and after the stamp that their answers must be later than.
	trial        uint64
	after        time.Duration
	index        uint64 // of its last entry
	began, asked int    // ticks
	done         func(error)
}

// Replace removes one member and adds another; either may be "". Neither happens until the new one has caught up.
// It must already run, with an empty disk and the new list of members. A member that works is removed last, and any
// other first. done runs later. Whatever is already so is skipped, so the call can be repeated.
// cause, unless it is nil, is the data of an entry that is logged just before the first change of the list.
func (m *Member) Replace(remove, add loop.Addr, cause []byte, done func(error)) {
	var err error
	switch {
	case !m.leading():
		err = ErrNotLeader
	case m.change != nil:
		err = errors.New("another change of members is under way")
	case remove == add:
		err = errors.New("to replace a member at the same address, just start it with an empty folder")
	case remove == m.cfg.Self && len(m.members.addrs) == 1 && add == "":
		err = errors.New("the catalog's only member cannot be removed")
	case remove == m.cfg.Self && len(m.members.addrs) == 1: // The next call has somebody to hand over to.
		m.Replace("", add, cause, func(err error) { done(cmp.Or(err, ErrNotLeader)) })
		return
	case remove == m.cfg.Self && m.HandOver():
		err = ErrNotLeader
	case m.node.Propose(nil) != nil:
		err = ErrNotLeader
	default:
		m.pump()
		m.change = &change{remove: remove, add: add, cause: cause, term: m.term, trial: m.log.last().index, after: m.incarnation.stamp, began: m.ticks, asked: -1, done: done}
		m.env.Post(m.finishEvent)
		return
	}
	m.env.Post(func() { done(err) })
}

// A changeStep adds or removes one member.
type changeStep struct {
	kind pb.ConfChangeType
	addr loop.Addr
	next membership
}

// stepsLeft returns those of the change that are not yet committed.
func (m *Member) stepsLeft(c *change) (steps []changeStep) {
	addrs := m.members.addrs
	if m.members.has(c.remove) {
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr loop.Addr) bool { return addr == c.remove })
		steps = append(steps, changeStep{pb.ConfChangeRemoveNode, c.remove, membership{addrs: addrs}})
	}
	if c.add != "" && !m.members.has(c.add) {
		steps = append(steps, changeStep{pb.ConfChangeAddNode, c.add, membership{addrs: append(slices.Clone(addrs), c.add)}})
	}
	return steps
}

func (m *Member) advanceChange() {
	c := m.change
	var err error
	switch {
	case c == nil:
		return
	case !m.leading() || m.term != c.term:
		err = ErrNotLeader
	case m.node.BasicStatus().Applied < max(c.index, m.members.index):
		return // Raft takes one change at a time.
	default:
		var ended bool
		if ended, err = m.stepChange(c); !ended {
			return
		}
	}
	m.change = nil
	c.done(err)
}

// stepChange proposes the next step once all that are left are known to be safe.
func (m *Member) stepChange(c *change) (ended bool, err error) {
	steps := m.stepsLeft(c)
	if len(steps) == 0 && (c.add == "" || c.index == 0 && !m.responsive(m.peer(c.add))) {
		return true, nil
	}
	var step changeStep
	if len(steps) > 0 {
		step, err = m.nextStep(c, steps)
	}
	wanted := err == nil && c.add != ""
	if wanted {
		err = m.catchUp(c, m.peer(c.add))
	}
	if err != nil {
		if c.asked < m.ticks {
			c.asked = m.ticks
			m.askAll()
			if wanted && !m.members.has(c.add) {
				m.invite(m.peer(c.add))
			}
			if c.add != "" {
				m.ask(m.peer(c.add))
			}
		}
		return m.ticks-c.began >= changeTicks, err
	}
	if len(steps) == 0 {
		return true, nil
	}
	if c.cause != nil && m.node.Propose(c.cause) != nil {
		return true, ErrNotLeader
	}
	c.cause = nil
	err = m.proposeMembers(step.kind, step.addr, step.next)
	c.index, c.began = m.log.last().index, m.ticks
	return err != nil, err
}

// catchUp returns an error until the new member has the log and, once it is listed, votes.
func (m *Member) catchUp(c *change, p *peer) error {
	listed := m.members.has(p.addr)
	switch a := p.answer; {
	case listed && m.fit(c, p):
		return nil
	case a == nil || a.after <= c.after:
		return fmt.Errorf("%s was added, but does not answer", p.addr)
	case !a.writing:
		return fmt.Errorf("%s was added, but cannot write: its /ready says why", p.addr)
	case listed:
	case !a.learning:
		return fmt.Errorf("%s does not accept this catalog's log: start it with an empty folder", p.addr)
	case slices.ContainsFunc(a.unheard, func(addr loop.Addr) bool { return addr != c.remove && m.responsive(m.peer(addr)) }):
		return fmt.Errorf("%s does not reach the members %v: check its network", p.addr, a.unheard)
	case !m.feed(p):
		return fmt.Errorf("%s answers, but takes in nothing of the log: check its /ready, and its network for a loss of large packets", p.addr)
	case m.progress(p).Match >= c.trial && m.responsive(p):
		return nil
	}
	return ErrCatchingUp
}

// nextStep adds before it removes a member that works, so that no death between the two leaves a list that cannot regain a majority.
func (m *Member) nextStep(c *change, steps []changeStep) (changeStep, error) {
	err := m.checkSteps(c, steps)
	if c.add == "" || !m.members.has(c.remove) {
		return steps[0], err
	}
	old, added := m.peer(c.remove), m.members.has(c.add)
	works := m.fit(c, old)
	switch {
	case !works && m.responsive(old) && m.ticks-c.began < changeTicks/2:
		return changeStep{}, fmt.Errorf("%s has yet to show whether it works", c.remove)
	case works && !added:
		return changeStep{pb.ConfChangeAddNode, c.add, membership{addrs: append(slices.Clone(m.members.addrs), c.add)}}, err
	}
	return steps[0], err
}

func (m *Member) checkSteps(c *change, steps []changeStep) error {
	for _, step := range slices.Backward(steps) {
		if p := m.peer(step.addr); step.kind == pb.ConfChangeAddNode && !m.fit(c, p) {
			switch {
			case p.foreign && p.heard > c.after:
				return fmt.Errorf("%s holds another catalog. If new members have created it among themselves, stop them and empty their folders. "+
					"Then start one at a time, with the present members and itself in --catalog", c.add)
			case p.answer != nil && p.answer.after > c.after:
				return fmt.Errorf("%s cannot write: its /ready says why", c.add)
			}
			return fmt.Errorf("%s does not answer: start it first, with the present members and itself in --catalog", c.add)
		}
	}
	for _, step := range steps {
		unfit := slices.DeleteFunc(slices.Clone(step.next.addrs), func(addr loop.Addr) bool { return m.fit(c, m.peer(addr)) })
		if len(step.next.addrs)-len(unfit) < step.next.quorum() {
			return fmt.Errorf("the members %v would have no majority, since %v are down, catching up or cannot write", step.next.addrs, unfit)
		}
	}
	return nil
}

// fit reports whether p has shown, since the change began, that it can help to commit.
func (m *Member) fit(c *change, p *peer) bool {
	if p.id == m.id {
		return m.log.durable >= c.trial
	}
	a := p.answer
	return a != nil && a.after > c.after && a.writing && (!m.members.has(p.addr) || !a.abstaining && m.progress(p).Match >= c.trial)
}

func (m *Member) proposeMembers(kind pb.ConfChangeType, addr loop.Addr, next membership) error {
	err := m.node.ProposeConfChange(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: new(idOf(addr))}},
		Context: next.append(nil),
	})
	if errors.Is(err, raft.ErrProposalDropped) {
		return ErrNotLeader
	}
	m.pump()
	return err
}
