package raftlog

import (
	"errors"
	"fmt"
	"hash/fnv"
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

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
	return loop.AppendAddrs(codec.AppendUint(dst, ms.index), ms.addrs)
}

func readMembership(r *codec.Reader) membership {
	ms := membership{r.Uint64(), loop.ReadAddrs(r)}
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

// MembersChangedAt returns the index of the entry that made the present list of members.
func (m *Member) MembersChangedAt() uint64 { return m.members.index }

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
	m.members, m.seating.moved, m.election.countedFrom = next, false, m.ticks
	for _, addr := range next.addrs {
		m.peer(addr)
	}
	if m.learner.peer != nil && next.has(m.learner.addr) {
		m.learner = learner{}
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
