package raftlog

import (
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	maxAppendBytes = 1 << 20
	// maxInflightBytes lets a follower take 50 MB/s with syncs of a third of a second.
	maxInflightBytes = 16 << 20
	maxInflightMsgs  = 512
	// maxLoading bounds the messages to one member that wait for the disk.
	maxLoading = 64
	// maxProbeBytes bounds what is sent with every heartbeat to a member whose log's end is unknown.
	maxProbeBytes = 16 << 10
	// quorumTicks is how often Raft checks that a majority has replied. Only a leader is ticked, so its election timeout means no more.
	quorumTicks = 2 * electionTicks
	// phantom is a number that idOf never gives.
	phantom = 1<<63 + 1
)

func (m *Member) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: storage{m}, Applied: m.log.commit, Logger: libraryLog{m.cfg.Log},
		ElectionTick: quorumTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxBacklog,
		MaxInflightMsgs: maxInflightMsgs, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		panic(err) // The configuration is fixed.
	}
	m.node = node
}

func (m *Member) receiveRaft(p *peer, msg *pb.Message) {
	if m.node == nil || m.learning() && !m.mayLearn(p, msg) || !m.admit(p, msg) {
		return
	}
	if msg.GetTerm() == m.term && (msg.GetType() == pb.MsgAppResp || msg.GetType() == pb.MsgHeartbeatResp) {
		p.followedAt = m.ticks
	}
	if msg.GetType() == pb.MsgPreVote {
		m.noteCampaign(entryID{msg.GetLogTerm(), msg.GetIndex()})
	}
	commit, replies := m.log.commit, len(m.writer.next.replies)
	m.step(msg)
	if msg.GetType() == pb.MsgAppResp && !msg.GetReject() {
		p.wroteAt = m.age()
	}
	if msg.GetType() == pb.MsgApp && len(msg.GetEntries()) == 0 && m.log.commit > commit {
		m.dropAcknowledgement(replies)
	}
	// A leader that has stepped down still sends other things, such as requests for votes.
	if m.leader == p.id && msg.GetTerm() == m.term && (msg.GetType() == pb.MsgHeartbeat || msg.GetType() == pb.MsgApp) {
		m.heardLeader()
	}
}

// dropAcknowledgement drops the reply to an append that only told of a commit. It would repeat the one
// before it. If that was lost, the leader asks again with its next heartbeat, and tells of no new commit.
func (m *Member) dropAcknowledgement(from int) {
	replies := m.writer.next.replies
	kept := slices.DeleteFunc(replies[from:], func(reply *pb.Message) bool { return reply.GetType() == pb.MsgAppResp && !reply.GetReject() })
	m.writer.next.replies = replies[:from+len(kept)]
}

// admit reports whether Raft may see a message.
func (m *Member) admit(p *peer, msg *pb.Message) bool {
	switch msg.GetType() {
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVoteResp, pb.MsgVoteResp:
		return true
	case pb.MsgTransferLeader:
		return m.role == raft.StateLeader // A follower would pass it on, with a term that Raft forbids.
	case pb.MsgApp:
		if m.rewrites(msg) {
			p.rewriter = p.incarnation
			return false
		}
		return !m.backlogged()
	case pb.MsgAppResp:
		p.lapsed = p.lapsed && !m.alive(p)
		return m.alive(p)
	case pb.MsgVote, pb.MsgPreVote:
		return !m.backlogged() && m.mayBack(entryID{msg.GetLogTerm(), msg.GetIndex()})
	case pb.MsgTimeoutNow:
		return m.mayLead()
	case pb.MsgSnap:
		return !m.backlogged() && m.admitSnapshot(p, msg)
	default:
		return false
	}
}

// step gives Raft a message, after voiding the promises that have grown too old to count.
func (m *Member) step(msg *pb.Message) {
	if msg.GetType() == pb.MsgVoteResp && m.age()-m.election.began > promiseTTL {
		return
	}
	if msg.GetType() == pb.MsgAppResp {
		for p := range m.others() {
			if !p.lapsed && !m.alive(p) {
				m.forgetProgress(p)
			}
		}
	}
	_ = m.node.Step(msg) // It fails only for a reply from a process that is no member.
	m.ready()
}

// forgetProgress makes a leader forget what p has acknowledged. Raft has no call
// for that but to remove p and add it again. A phantom that never acknowledges
// anything stands in meanwhile, so that the quorum never shrinks.
//
// Raft then takes p for active, which yieldIfUnfollowed makes up for, and drops a hand-over to p.
func (m *Member) forgetProgress(p *peer) {
	p.lapsed = true
	if p == m.learner.peer {
		m.dropLearner()
	}
	if m.role != raft.StateLeader || !m.members.has(p.addr) {
		return
	}
	if term := m.term; m.node.BasicStatus().LeadTransferee == p.id {
		m.env.Post(func() { // not from inside a step
			if m.term == term {
				m.HandOver()
			}
		})
	}
	m.changeVoter(pb.ConfChangeAddNode, phantom)
	m.changeVoter(pb.ConfChangeRemoveNode, p.id)
	m.changeVoter(pb.ConfChangeAddNode, p.id)
	m.changeVoter(pb.ConfChangeRemoveNode, phantom)
}

func (m *Member) changeVoter(kind pb.ConfChangeType, id uint64) {
	m.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
}

// pump does all that Raft has asked for, and calls nothing of the machine's.
func (m *Member) pump() {
	for {
		m.ready()
		m.write()
		if m.writer.busy || len(m.writer.next.replies) == 0 {
			return
		}
	}
}

// ready brings the log, term and role up to date with Raft, and sends its messages.
func (m *Member) ready() {
	for m.node != nil && m.node.HasReady() {
		rd := m.node.Ready()
		for _, msg := range rd.Messages {
			if msg.GetTo() == raft.LocalAppendThread {
				m.enqueue(msg)
			}
		}
		committed := m.log.commit
		if !raft.IsEmptyHardState(rd.HardState) {
			m.noteVote(rd.GetTerm(), rd.GetVote())
			m.log.setCommit(rd.GetCommit())
		}
		if rd.SoftState != nil {
			m.noteRole(rd.RaftState, rd.Lead)
		}
		m.adoptCommitted(committed)
		for _, msg := range rd.Messages {
			switch msg.GetTo() {
			case raft.LocalAppendThread, phantom:
			case raft.LocalApplyThread:
				// deliver follows the commit index by itself: Raft would wait for this member's disk.
				for _, response := range msg.GetResponses() {
					_ = m.node.Step(response)
				}
			default:
				m.sendRaft(msg)
			}
		}
	}
}

// reply passes on the messages that waited for the disk.
func (m *Member) reply(replies []*pb.Message) {
	for _, msg := range replies {
		if msg.GetTo() == m.id {
			m.step(msg)
		} else {
			m.sendRaft(msg)
		}
	}
}

func (m *Member) sendRaft(msg *pb.Message) {
	p := m.peers[msg.GetTo()]
	if msg.GetType() == pb.MsgApp {
		m.sendAppend(p, msg)
		return
	}
	m.env.Send(p.addr, loop.Control, appendRaft(m.head(p, raftKind), msg))
	if msg.GetType() == pb.MsgSnap {
		// Raft then says it again after each heartbeat, until the member has its table.
		m.node.ReportSnapshot(p.id, raft.SnapshotFailure)
	}
}

// sendAppend puts the data into an append, from the disk if need be, keeping the order of messages.
func (m *Member) sendAppend(p *peer, msg *pb.Message) {
	first, n := msg.GetIndex()+1, uint64(len(msg.GetEntries()))
	if m.log.bytesSince(first-1)-m.log.bytesSince(first-1+n) > maxProbeBytes && m.progress(p).State == tracker.StateProbe {
		n = 0
	}
	head, entries := m.head(p, raftKind), m.log.span(first, first-1+n, math.MaxInt)
	send := func() {
		if m.log.fill(entries) != nil {
			return // as if the message were lost
		}
		msg.Entries = make([]*pb.Entry, len(entries))
		for i := range entries {
			msg.Entries[i] = entries[i].raftEntry(entries[i].data)
		}
		m.env.Send(p.addr, loop.Bulk, appendRaft(head, msg))
	}
	switch {
	case len(p.loading) == 0 && !slices.ContainsFunc(entries, func(s logEntry) bool { return !s.loaded() }):
		send()
	case len(p.loading) < maxLoading:
		if p.loading = append(p.loading, send); len(p.loading) == 1 {
			m.sendLoading(p)
		}
	}
}

// sendLoading sends all that waits in one job, since most of it waits only to keep the order.
func (m *Member) sendLoading(p *peer) {
	sends := slices.Clone(p.loading)
	m.env.Work("consensus-send-"+loop.Queue(p.addr), func() {
		for _, send := range sends {
			send()
		}
	}, func() {
		if p.loading = slices.Delete(p.loading, 0, len(sends)); len(p.loading) > 0 {
			m.sendLoading(p)
		}
	})
}

// progress returns what a leader knows of p's log.
func (m *Member) progress(p *peer) (progress tracker.Progress) {
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == p.id {
			progress = pr
		}
	})
	return progress
}

// libraryLog passes on the warnings of Raft and Pebble. Both expect Fatal and Panic not to return.
type libraryLog struct{ log *slog.Logger }

func (libraryLog) Debug(...any)                  {}
func (libraryLog) Debugf(string, ...any)         {}
func (libraryLog) Info(...any)                   {}
func (libraryLog) Infof(string, ...any)          {}
func (l libraryLog) Warning(v ...any)            { l.log.Warn(fmt.Sprint(v...)) }
func (l libraryLog) Warningf(f string, v ...any) { l.log.Warn(fmt.Sprintf(f, v...)) }
func (l libraryLog) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l libraryLog) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (libraryLog) Fatal(v ...any)                { panic(fmt.Sprint(v...)) }
func (libraryLog) Fatalf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
func (libraryLog) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (libraryLog) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
