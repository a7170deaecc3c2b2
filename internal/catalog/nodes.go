package catalog

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// This file is the leader's side of its exchange with nodes and fronts.

// readIndexWait is how long a read index request is kept. Its node repeats it sooner.
const readIndexWait = time.Second

const deniedQueue loop.Queue = "denied providers"

// greetNodes spares the nodes their search for a new leader, for which lookups in doubt wait.
func (l *leader) greetNodes() {
	for _, group := range l.state.Groups() {
		for _, node := range group.Nodes {
			l.tell(loop.Addr(node.Mesh), replication.Redirect{Leader: l.cfg.Self})
		}
	}
}

// announceLessDoubt tells the nodes as soon as the doubt about earlier leaders' publications shrinks. Until they hear, a later leader would inherit it from them.
func (l *leader) announceLessDoubt() {
	before := l.doubted
	if l.doubted = l.rollback.PossiblyPublished(); l.doubted < before {
		l.rounds.Broadcast()
	}
}

func (l *leader) onReport(from loop.Addr, report replication.Report) {
	s := l.nodes.Record(from, report)
	addr := loop.Addr(report.Node.Mesh)
	if _, indirect := l.detours[addr]; indirect {
		delete(l.detours, addr)
		if known := l.nodes.ByIncarnation(report.Incarnation); known.Serial == report.Serial { // A follower's copy may have come first.
			s, known.From = known, from
		}
	}
	if s != nil {
		l.onNewestReport(s)
	}
}

func (l *leader) onNewestReport(s *session.Session) {
	l.rollback.NoteReport(s)
	l.rounds.NoteReport(s)
	l.leases.NoteReport(s)
	l.panels.NoteReport(s)
	if l.rollback.PossiblyPublished() > l.state.Published {
		l.rollback.NoteBound(l.panels.Bound())
	}
	if s.LeaseRequest == replication.RequestLease || s.LeaseRequest == replication.RequestNotice {
		l.answerReport(s, l.decideLease(s), nil)
	}
	l.review()
}

func (l *leader) onFrontReport(from loop.Addr, report replication.FrontReport) {
	l.fronts.NoteReport(from, report, func(s *session.Session) {
		decision := replication.NoDecision
		if s.Contradicted {
			decision = replication.Contradicted
		}
		if report.State == replication.FrontExporting {
			l.answerExporter(s, decision)
		} else {
			l.answerReport(s, decision, nil)
		}
	})
}

// answerExporter adds the denied providers, whose entries no base may have. Nodes cannot tell them from others that are hidden.
func (l *leader) answerExporter(s *session.Session, decision replication.LeaseDecision) {
	if l.readingDenied[s] {
		return
	}
	var denied []index.ProviderNumber
	var err error
	serial := s.Serial
	l.readingDenied[s] = true
	l.env.Work(deniedQueue, func() {
		err = l.member.View(func(t table.Reader, _ uint64) { denied = l.cfg.Ledger.DeniedProviders(t) })
	}, func() {
		if delete(l.readingDenied, s); err == nil && l.lead == l && s.Serial == serial {
			l.answerReport(s, decision, denied)
		}
	})
}

// answering reports whether this leader may grant leases and give out the published position.
func (l *leader) answering() bool {
	return !l.state.Closed && l.state.Imports == "" && l.state.Published >= l.resumedHead && l.trusted()
}

// decideLease decides on a session's newest report.
func (l *leader) decideLease(s *session.Session) replication.LeaseDecision {
	switch {
	case s.Contradicted:
		return replication.Contradicted
	case l.outOfDate(), l.state.Imports != "":
		s.NoteRefusal()
		return replication.Disputed
	case !l.answering() || s.LeaseRequest != replication.RequestLease || l.rounds.Behind(s):
		return replication.NoDecision
	case l.rounds.Lagging(s):
		return replication.Lagging
	}
	return l.leases.Grant(s, l.rounds.ShortGrace())
}

// answerReport replies to a session's newest report, once the next review has confirmed the lead.
func (l *leader) answerReport(s *session.Session, decision replication.LeaseDecision, denied []index.ProviderNumber) {
	from, serial, sent, incarnation, shortGrace := s.From, s.Serial, s.Sent, s.Incarnation, l.rounds.ShortGrace()
	l.review()
	l.replies = append(l.replies, func() {
		notice := l.rounds.Notice(s)
		notice.Authoritative = l.answering()
		notice.ClusterVersion, notice.HasTombstones, notice.Denied = l.state.Rules, l.upkeep.HasTombstones(), denied
		notice.Importing = l.state.Imports != "" && !l.outOfDate()
		l.panels.FillReply(s, &notice)
		if m := l.state.PublishedMap(); m != nil {
			notice.MapVersion, notice.KeyIDs = m.Version, m.KeyIDs()
			l.tellOfReaders(s, &notice, m)
			if len(l.state.Degraded) > 0 { // which spares a healthy cluster the search for the group
				_, notice.Degraded = l.state.Degraded.Group(m.GroupOf(s.Node.Name))
				notice.OutsideCopies = l.nodes.OutsideCopies(s)
			}
		}
		if decision == replication.Contradicted {
			notice = replication.Notice{Cluster: l.state.Cluster}
		}
		notice.Incarnation, notice.Serial, notice.Sent = incarnation, serial, sent
		notice.LeaseDecision, notice.ShortGrace, notice.Members = decision, shortGrace, l.members()
		l.tellNode(from, notice)
		l.tellFronts(s)
	})
}

func (l *leader) sendReplies() {
	replies := l.replies
	if len(replies) == 0 {
		return
	}
	l.replies = nil
	l.confirm(func() {
		for _, send := range replies {
			send()
		}
	})
}

type readIndexRequest struct {
	replication.ReadIndexRequest
	from detour
	at   time.Duration
}

func (l *leader) onReadIndexRequest(from detour, q replication.ReadIndexRequest) {
	switch {
	case !l.answering():
	case q.WorkerOnly:
		l.confirm(func() {
			l.tellBy(from, replication.ReadIndexReply{ID: q.ID, Cluster: l.state.Cluster, WorkerUp: l.workers.DescribeProviders()})
		})
	case l.state.Published >= l.rollback.PossiblyPublished():
		l.confirm(func() {
			published, digest := l.rounds.Visible()
			l.tellBy(from, replication.ReadIndexReply{ID: q.ID, Cluster: l.state.Cluster, Published: published, Digest: digest})
		})
	case len(l.readIndexes) < maxQueries:
		l.readIndexes = append(l.readIndexes, readIndexRequest{q, from, l.env.Now()})
	}
}

// retryReadIndexes answers the requests that have waited, once it can.
func (l *leader) retryReadIndexes() {
	waiting := slices.DeleteFunc(l.readIndexes, func(q readIndexRequest) bool { return l.env.Now()-q.at >= readIndexWait })
	if l.readIndexes = waiting; l.state.Published < l.rollback.PossiblyPublished() {
		return
	}
	l.readIndexes = nil
	for _, q := range waiting {
		l.onReadIndexRequest(q.from, q.ReadIndexRequest)
	}
}

// fetched returns the newest position of this log that some node has on its disk.
func (l *leader) fetched() (newest index.Position) {
	for _, s := range l.nodes.All() {
		if !s.Contradicted {
			newest = max(newest, s.Durable.Position)
		}
	}
	return newest
}

// followers returns the sessions of the nodes and of the fronts.
func (l *leader) followers() []*session.Session { return l.fronts.AppendSessions(l.nodes.All()) }

// announceFronts confirms the lead first. A deposed leader hears from no front, and must not say that there are none.
func (l *leader) announceFronts() {
	l.confirm(func() {
		for _, s := range l.followers() {
			l.tellFronts(s)
		}
	})
}

func (l *leader) tellFronts(s *session.Session) {
	if l.fronts.Outdated(s) {
		l.tellNode(s.From, *l.fronts.List())
	}
}
