package raftlog

import (
	"errors"
	"fmt"
	"hash/fnv"
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// ErrNotLeader reports a change of members that was asked of a follower, or cut
// short by an election. Asking the leader again is safe.
var ErrNotLeader = errors.New("this member does not lead")

// A membership is the list of members that a committed entry set. Each entry has
// the whole list, so a member can take it from the log, a table or another member.
type membership struct {
	index uint64 // 0 for the list that was configured
	addrs []loop.Addr
}

// idOf gives an address its number in Raft, which reserves 0 and the highest ones.
func idOf(addr loop.Addr) uint64 {
	h := fnv.New64a()
	h.Write([]byte(addr))
	return h.Sum64()>>1 + 1
}

func (ms membership) has(addr loop.Addr) bool { return slices.Contains(ms.addrs, addr) }
func (ms membership) quorum() int             { return len(ms.addrs)/2 + 1 }

func (ms membership) confState() *pb.ConfState {
	state := &pb.ConfState{}
	for _, addr := range ms.addrs {
		state.Voters = append(state.Voters, idOf(addr))
	}
	return pb.EnsureConfState(state)
}

func (ms membership) append(dst []byte) []byte {
	return codec.AppendList(codec.AppendUint(dst, ms.index), ms.addrs, func(addr loop.Addr, dst []byte) []byte {
		return codec.AppendBytes(dst, addr)
	})
}

func readMembership(r *codec.Reader) membership {
	ms := membership{r.Uint64(), codec.List(r, func(r *codec.Reader) loop.Addr { return loop.Addr(r.Text()) })}
	if len(ms.addrs) == 0 {
		r.Fail()
	}
	return ms
}

func (s *logEntry) membership() membership {
	var change pb.ConfChangeV2
	err := proto.Unmarshal(s.data, &change)
	r := codec.NewReader(change.GetContext())
	ms := readMembership(r)
	if err = errors.Join(err, r.Close()); err != nil {
		panic(fmt.Errorf("committed change of members %d: %w", s.index, err))
	}
	ms.index = s.index
	return ms
}

// others yields the members but this one, in a fixed order.
func (m *Member) others() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for _, addr := range m.members.addrs {
			if addr != m.cfg.Self && !yield(m.peer(addr)) {
				return
			}
		}
	}
}

// adoptCommitted takes on the changes of members that were committed after index.
func (m *Member) adoptCommitted(index uint64) {
	for index = max(index, m.log.base.index, m.members.index) + 1; index <= m.log.commit; index++ {
		if s := m.log.get(index); s.members {
			m.adopt(s.membership())
		}
	}
}

func (m *Member) adopt(next membership) {
	previous := m.members
	m.members = next
	for _, addr := range next.addrs {
		m.peer(addr)
	}
	if m.node == nil {
		return
	}
	m.cfg.Log.Info("the catalog's members have changed", "members", next.addrs)
	apply := func(kind pb.ConfChangeType, addrs []loop.Addr, except membership) {
		for _, addr := range addrs {
			if !except.has(addr) {
				m.changeVoter(kind, idOf(addr))
			}
		}
	}
	apply(pb.ConfChangeAddNode, next.addrs, previous)
	apply(pb.ConfChangeRemoveNode, previous.addrs, next)
}

// A change is a call of Replace under way. It takes one entry for each member.
type change struct {
	remove, add  loop.Addr
	term         uint64
	index        uint64 // of its last entry
	began, asked int    // ticks
	done         func(error)
}

// Replace removes one member and then adds another; either may be "". The new
// one must already run, with an empty disk and the new list of members. done
// runs later. Whatever is already so is skipped, so the call can be repeated.
func (m *Member) Replace(remove, add loop.Addr, done func(error)) {
	var err error
	switch {
	case !m.leading():
		err = ErrNotLeader
	case m.change != nil:
		err = errors.New("another change of members is under way")
	case remove == add:
		err = errors.New("to replace a member at the same address, just start it with an empty folder")
	case remove == m.cfg.Self && m.HandOver():
		err = ErrNotLeader
	default:
		m.change = &change{remove: remove, add: add, term: m.term, began: m.ticks, asked: -1, done: done}
		m.env.Post(m.finishEvent)
		return
	}
	m.env.Post(func() { done(err) })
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
	case c.add != "" && !m.members.has(c.add) && !m.alive(m.peer(c.add)):
		if m.ticks-c.began < 2*secondTicks {
			if c.asked < m.ticks {
				c.asked = m.ticks
				m.ask(m.peer(c.add))
			}
			return
		}
		err = fmt.Errorf("%s does not answer: start it first, with the new list of members", c.add)
	case m.members.has(c.remove):
		err = m.proposeMembers(pb.ConfChangeRemoveNode, c.remove,
			slices.DeleteFunc(slices.Clone(m.members.addrs), func(addr loop.Addr) bool { return addr == c.remove }))
		if err == nil {
			return
		}
	case c.add != "" && !m.members.has(c.add):
		if err = m.proposeMembers(pb.ConfChangeAddNode, c.add, append(slices.Clone(m.members.addrs), c.add)); err == nil {
			return
		}
	}
	m.change = nil
	c.done(err)
}

func (m *Member) proposeMembers(kind pb.ConfChangeType, addr loop.Addr, addrs []loop.Addr) error {
	next, alive := membership{addrs: addrs}, 0
	for _, addr := range addrs {
		if addr == m.cfg.Self || m.alive(m.peer(addr)) {
			alive++
		}
	}
	if alive < next.quorum() {
		return fmt.Errorf("only %d of the members %v are alive, which is no majority", alive, addrs)
	}
	err := m.node.ProposeConfChange(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: &kind, NodeId: new(idOf(addr))}},
		Context: next.append(nil),
	})
	if errors.Is(err, raft.ErrProposalDropped) {
		return ErrNotLeader
	}
	m.pump()
	m.change.index = m.log.last().index
	return err
}
