package catalog

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/agreement"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/distance/distancepb"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// This file is what members tell each other, apart from Raft's messages and the calls that they pass on.

// Between members, the byte after loop.CatalogProtocol says what a message is.
const (
	outcomesReport byte = 1 + iota
	proxiedRequest
	proxiedReply
	termQuestion
	termAnswer
	trustNotice
	distancePing
)

// A memberReport goes from a follower to the leader.
type memberReport struct {
	from loop.Addr
	// rules is the newest version that the member can follow, and newest its last checkpoint.
	rules  uint64
	newest logstate.Checkpoint
	// outlast is the member's Config.Outlast.
	outlast time.Duration
	archive archiving.Access
	// foundLog is the Found of its archiving.Member.
	foundLog uint64
	// joinedAt is that of raftlog.Member.
	joinedAt index.Position
	shortage admission.Shortage
	trust    trust
}

func (m memberReport) encode() []byte {
	dst := codec.AppendUint(codec.AppendBytes([]byte{loop.CatalogProtocol, outcomesReport}, m.from), m.rules)
	dst = codec.AppendUint(codec.AppendUint(dst, m.newest.At), m.newest.Digest)
	dst = codec.AppendUint(codec.AppendUint(dst, uint64(m.outlast)), m.shortage)
	dst = codec.AppendUint(codec.AppendUint(dst, m.archive), m.foundLog)
	return m.trust.append(codec.AppendUint(dst, m.joinedAt))
}

func decodeMemberReport(body []byte) (memberReport, error) {
	r := codec.NewReader(body)
	m := memberReport{from: loop.Addr(r.Text()), rules: r.Uint64(), newest: logstate.ReadCheckpoint(r)}
	m.outlast, m.shortage = time.Duration(r.Uint64()), codec.Uint[admission.Shortage](r)
	m.archive, m.foundLog = codec.Uint[archiving.Access](r), r.Uint64()
	m.joinedAt, m.trust = codec.Uint[index.Position](r), readTrust(r)
	return m, r.Close()
}

// reportToLeader runs on every tick, and once for each batch of changes applied.
func (c *Catalog) reportToLeader() {
	c.reportDue = false
	if leader := c.member.Leader(); leader != "" && leader != c.cfg.Self {
		c.env.Send(leader, loop.Control, memberReport{
			from: c.cfg.Self, rules: c.rules.Version, newest: c.state.Checkpoints.Newest(),
			outlast: c.cfg.Outlast, archive: c.archiveState.Access(c.env.Now()), foundLog: c.archiveState.Found(),
			joinedAt: index.Position(c.member.JoinedAt()), shortage: c.shortage, trust: c.trust,
		}.encode())
	}
}

// onCheckpoint takes the digest of a change that the table now reflects.
// One that nodes would not notice, such as an announce, is reported with the next tick.
func (c *Catalog) onCheckpoint(p logstate.Checkpoint, empty bool) {
	c.state.AddCheckpoint(p)
	if c.lead != nil {
		c.lead.review()
	} else if !c.reportDue && !empty {
		c.reportDue = true
		c.env.Post(c.reportToLeader)
	}
}

func (c *Catalog) askAboutOutlast(member loop.Addr, q *panelpb.OutlastQuestion) {
	c.env.Send(member, loop.Control, codec.AppendProto([]byte{loop.CatalogProtocol, termQuestion}, q))
}

func (c *Catalog) receiveFromMember(m loop.Message) {
	if len(m.Payload) < 2 {
		c.drop(m, codec.ErrMalformed)
		return
	}
	var err error
	switch kind, body := m.Payload[1], m.Payload[2:]; kind {
	case proxiedRequest, proxiedReply:
		c.receiveProxied(m, kind, body)
	case outcomesReport:
		var report memberReport
		if report, err = decodeMemberReport(body); err == nil && c.lead != nil {
			c.lead.onMemberReport(report)
		}
	case termQuestion:
		r := codec.NewReader(body)
		q := codec.Proto(r, new(panelpb.OutlastQuestion))
		if err = r.Close(); err == nil {
			c.env.Send(m.From, loop.Control, codec.AppendProto([]byte{loop.CatalogProtocol, termAnswer}, c.panelState.Answer(q, c.cfg.Self, c.env.Now())))
		}
	case termAnswer:
		r := codec.NewReader(body)
		answer := codec.Proto(r, new(panelpb.OutlastAnswer))
		if err = r.Close(); err == nil && c.lead != nil {
			c.lead.panels.NoteAnswer(answer)
		}
	case distancePing:
		r := codec.NewReader(body)
		ping := codec.Proto(r, new(distancepb.Ping))
		if err = r.Close(); err == nil {
			c.distances.Receive(ping, c.offersToLead())
		}
	case trustNotice:
		r := codec.NewReader(body)
		given := readTrust(r)
		if err = r.Close(); err == nil && given.process == c.trust.process {
			c.trust = given
		}
	default:
		err = codec.ErrMalformed
	}
	if err != nil {
		c.drop(m, err)
	}
}

func (l *leader) onMemberReport(report memberReport) {
	l.trusting[report.from] = report.trust
	l.panels.NoteMember(report.from, report.outlast)
	l.steps.NoteMember(report.from, report.shortage)
	l.archive.NoteMember(report.from, report.archive)
	l.archive.NoteFound(report.from, report.foundLog)
	if index.Position(l.member.MembersChangedAt()) <= l.state.Published { // or a publication may have been lost by members that have since left
		l.rollback.NoteMember(l.cfg.Self, index.Position(l.member.JoinedAt()))
		l.rollback.NoteMember(report.from, report.joinedAt)
	}
	l.upgrade.Note(control.Process{Role: control.MemberRole, Name: string(report.from)}, report.rules)
	l.upgrade.Rise()
	if l.agreement.NoteReport(report.from, report.newest) {
		l.review()
	}
}

// mismatch names whoever is known to have had other outcomes than the rest, or returns "". Nothing is published meanwhile.
func (c *Catalog) mismatch() string {
	l := c.lead
	if l == nil {
		return agreement.OwnMismatch(&c.state, c.cfg.Self)
	}
	if mismatch := l.agreement.Mismatch(); mismatch != "" {
		return mismatch
	}
	for _, s := range l.nodes.All() {
		if l.nodes.Diverged(s) && s.LeaseRequest != replication.RequestRelease && (l.leases.Leased(s) || l.env.Now()-s.HeardAt < session.SilentAfter) {
			return fmt.Sprintf("node %q holds other outcomes than the catalog's by position %d: if the members' program has just changed, "+
				"go back to the last one, and otherwise start the node with an empty folder", s.Node.Name, s.Durable.Position)
		}
	}
	return ""
}

// observeMismatch logs a mismatch when it begins and when it ends.
func (c *Catalog) observeMismatch() {
	mismatch := c.mismatch()
	if mismatch != "" && !c.mismatched {
		c.cfg.Log.Error("no change becomes visible while outcomes differ", "mismatch", mismatch)
	} else if mismatch == "" && c.mismatched {
		c.cfg.Log.Info("outcomes no longer differ")
	}
	c.mismatched = mismatch != ""
}
