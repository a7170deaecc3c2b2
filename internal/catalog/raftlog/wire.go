package raftlog

import (
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/catalog/raftlog/filespb"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const wireVersion = 5

type kind byte

const (
	raftKind    kind = 1 + iota // a Raft message
	askKind                     // asks for an answer
	answerKind                  // a member's term and log
	fetchKind                   // asks for a page of the table
	pageKind                    // a page of the table
	probeKind                   // padding, to show that large messages pass
	inviteKind                  // asks a process to be a learner
	chunkKind                   // a part of one of the table's files, from version 7 on
	requestKind                 // asks for such parts
)

// An envelope starts every message between members.
type envelope struct {
	kind kind
	from loop.Addr
	// fromIncarnation is the sender's incarnation, and toIncarnation the receiver's as the sender knows it.
	fromIncarnation, toIncarnation uint64
	// sent is the sender's clock. echo is the latest sent that it has had from the
	// receiver, so the message is known to be later than that on the receiver's own clock.
	sent, echo time.Duration
	// wanted is the index after which some member lacks entries, if the sender leads.
	wanted   uint64
	identity identity
	// settled is the sender's newest committed entry. parted says that it has found the receiver's log to differ from its own.
	settled entryID
	parted  bool
}

func (e envelope) encode() []byte {
	dst := codec.AppendBytes([]byte{loop.ConsensusProtocol, wireVersion, byte(e.kind)}, e.from)
	for _, v := range []uint64{e.fromIncarnation, e.toIncarnation, uint64(e.sent), uint64(e.echo), e.wanted, e.identity.lineage, e.identity.founding} {
		dst = codec.AppendUint(dst, v)
	}
	return codec.AppendBool(e.settled.append(dst), e.parted)
}

func readEnvelope(r *codec.Reader) envelope {
	if codec.Uint[byte](r) != loop.ConsensusProtocol || codec.Uint[byte](r) != wireVersion {
		r.Fail()
	}
	return envelope{
		kind: codec.Uint[kind](r), from: loop.Addr(r.Text()), fromIncarnation: r.Uint64(), toIncarnation: r.Uint64(),
		sent: time.Duration(r.Uint64()), echo: time.Duration(r.Uint64()), wanted: r.Uint64(), identity: identity{r.Uint64(), r.Uint64()},
		settled: readEntryID(r), parted: r.Bool(),
	}
}

// A peer is another process that speaks this protocol, usually a member.
type peer struct {
	id   uint64
	addr loop.Addr
	// loading sends the messages to it that wait for the disk.
	loading []func()
	// identity is that of its last message, and heard this member's age then. foreign is set if it holds another log than this member.
	identity identity
	heard    time.Duration
	foreign  bool
	// parted is set if this member has found that their logs differ, although their identities agree.
	parted bool
	// rewriter is an incarnation of it that has tried to replace committed entries.
	rewriter uint64
	// followedAt is the tick at which any incarnation of it last replied to this member as its leader.
	followedAt int
	contact
}

// A contact is what is known of a peer's present incarnation.
type contact struct {
	incarnation uint64
	sent, echo  time.Duration // the latest of each that it has sent
	lapsed      bool          // Raft holds nothing that this incarnation acknowledged
	answer      *answer
	bulk        bulkLane
	// wroteAt is this member's age when it last acknowledged an append.
	wroteAt time.Duration
	// awaitedSince is this member's age at its first question since the last answer, or 0. took is how long that answer took.
	awaitedSince, took time.Duration
	pace
}

func (m *Member) peer(addr loop.Addr) *peer {
	id := idOf(addr)
	if m.peers[id] == nil {
		m.peers[id] = &peer{id: id, addr: addr}
	}
	return m.peers[id]
}

// head returns the start of a message to p.
func (m *Member) head(p *peer, k kind) []byte {
	m.incarnation.stamp = max(m.incarnation.stamp+1, m.age())
	return envelope{k, m.cfg.Self, m.incarnation.id, p.incarnation, m.incarnation.stamp, p.sent, m.writer.wanted, m.identity, m.settled(), p.parted}.encode()
}

// Receive takes a message of loop.ConsensusProtocol.
func (m *Member) Receive(msg loop.Message) {
	if msg.Role != auth.Catalog {
		return
	}
	r := codec.NewReader(msg.Payload)
	e := readEnvelope(r)
	err := r.Err()
	if err == nil && e.from != m.cfg.Self {
		err = m.dispatch(msg.From, e, r)
	}
	if err != nil {
		m.cfg.Log.Warn("dropped a message from a member; do all run the same version?", "from", msg.From, "error", err)
	}
	m.finishEvent()
}

func (m *Member) dispatch(from loop.Addr, e envelope, r *codec.Reader) error {
	p := m.peer(e.from)
	p.identity, p.heard = e.identity, m.age()
	p.parted = !e.identity.conflicts(m.identity) && (m.rulesOut(e.settled) || p.rewriter == e.fromIncarnation)
	p.foreign = e.identity.conflicts(m.identity) || p.parted || e.parted
	if !m.heeds(p) {
		if p.contact != (contact{}) {
			p.contact = contact{}
			m.forgetProgress(p)
		}
		if p.foreign && e.kind == askKind {
			m.sendAnswer(p) // so that it can tell its operator why it is ignored
		}
		return nil
	}
	if p.incarnation != e.fromIncarnation {
		p.contact = contact{incarnation: e.fromIncarnation, bulk: bulkLane{passedAt: m.ticks}}
		m.noteRestart(p)
		m.forgetProgress(p)
	}
	p.sent = max(p.sent, e.sent)
	if e.toIncarnation != m.incarnation.id {
		// It was meant for an earlier incarnation, whose log may have been different. The answer introduces this one.
		m.sendAnswer(p)
		return nil
	}
	p.echo = max(p.echo, e.echo)
	if p.id == m.leader {
		m.writer.wanted = e.wanted
	}
	switch e.kind {
	case raftKind:
		if m.node == nil && !m.members.has(p.addr) {
			m.ask(p) // It may lead members that this disk has not heard of.
		}
		msg, err := readRaft(r)
		if msg.GetType() == pb.MsgApp {
			m.noteBulk(p, from, e)
		}
		if err == nil && msg.GetFrom() == p.id {
			m.receiveRaft(p, msg)
		}
		return err
	case probeKind:
		r.Rest()
		m.noteBulk(p, from, e)
	case askKind:
		m.sendAnswer(p)
	case answerKind:
		if a := readAnswer(r); r.Close() == nil {
			a.after = e.echo
			m.receiveAnswer(p, a)
		}
	case inviteKind:
		if term, members := r.Uint64(), readMembership(r); r.Close() == nil {
			m.acceptInvitation(p, term, members)
		}
	case fetchKind:
		if f := readFetch(r); r.Close() == nil {
			m.serveFetch(p, f)
		}
	case pageKind:
		if pg := readPage(r); r.Close() == nil {
			m.noteBulk(p, from, e)
			m.receivePage(pg)
		}
	case chunkKind:
		k := chunk{Chunk: &filespb.Chunk{}}
		if readProto(r, k.Chunk); r.Err() == nil {
			if k.data = r.Rest(); k.GetCheckpoint() != 0 { // The others come on the other lane.
				m.noteBulk(p, from, e)
			}
			m.receiveChunk(k, e.echo)
		}
	case requestKind:
		request := &filespb.Request{}
		if readProto(r, request); r.Close() == nil {
			m.serveChunks(p, request)
		}
	default:
		r.Fail()
	}
	return r.Close()
}

// appendProto puts the message's length first, so that more can follow it.
func appendProto(dst []byte, msg proto.Message) []byte {
	data, err := proto.Marshal(msg)
	if err != nil {
		panic(err) // Only a string could fail to encode, and the names of Pebble's files are ASCII.
	}
	return codec.AppendBytes(dst, data)
}

func readProto(r *codec.Reader, msg proto.Message) {
	if proto.Unmarshal(r.Bytes(), msg) != nil {
		r.Fail()
	}
}

func appendRaft(dst []byte, msg *pb.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, msg)
	if err != nil {
		panic(err) // Raft's messages have no field that can fail to encode.
	}
	return dst
}

func readRaft(r *codec.Reader) (*pb.Message, error) {
	msg := &pb.Message{}
	if err := proto.Unmarshal(r.Rest(), msg); err != nil {
		return nil, err
	}
	if msg.GetTerm() == 0 {
		return nil, errors.New("no term") // Raft would take it for a command of this member's own.
	}
	for i, e := range msg.GetEntries() {
		if e.GetIndex() != msg.GetIndex()+1+uint64(i) {
			return nil, errors.New("entries are out of order")
		}
	}
	return msg, nil
}
