package catalog

import (
	"encoding/json"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A caller is where the reply to one request goes.
type caller struct {
	addr loop.Addr
	role auth.Role
	id   uint64
	lane loop.Lane
	// via is the member that passed the request on, if one did.
	via loop.Addr
	// command is set while a stamped one awaits its reply.
	command *stampedCommand
}

func (c *Catalog) reply(to caller, kind control.Kind, body []byte) {
	if to.command != nil {
		to.command.end(kind, body)
		return
	}
	payload := control.ReplyFrame(kind, to.id, body).Payload()
	if to.via == "" {
		c.env.Send(to.addr, to.lane, payload)
	} else {
		c.env.Send(to.via, to.lane, proxiedFrame{to.addr, to.role, payload}.encode(proxiedReply))
	}
}

func (c *Catalog) refuse(to caller, reason string) { c.reply(to, control.Refused, []byte(reason)) }

func (c *Catalog) replyJSON(to caller, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		c.refuse(to, err.Error())
		return
	}
	c.reply(to, control.Done, body)
}

// receiveCall handles a request from a worker or an operator.
func (c *Catalog) receiveCall(m loop.Message, via loop.Addr) {
	request, err := control.ParseFrame(m.Payload)
	if err != nil {
		c.drop(m, err)
		return
	}
	from := caller{addr: m.From, role: m.Role, id: request.ID, lane: request.Lane(), via: via}
	if m.Role == auth.Ingest && c.lead != nil {
		c.lead.upkeep.NoteWorker()
	}
	var worker control.Joining
	var envelope control.Envelope
	var ticket control.TicketRequest
	switch {
	case request.Kind == control.ProbeMember:
		probe := c.probe()
		if len(request.Body) > 0 && m.Role == auth.Admin {
			probe.Access = c.archiveState.Examine(c.env.Now())
		}
		c.replyJSON(from, probe)
	case request.Kind == control.BulkPing:
		c.reply(from, control.Done, request.Body)
	case request.Kind == control.LocalQuery:
		if c.admitQuery(from) {
			c.runQuery(from, request.Body)
		}
	case !c.leading():
		if !c.passOn(from, request) {
			c.reply(from, control.NotLeader, []byte(c.member.Leader()))
		}
	case request.Kind == control.RollCall:
		c.lead.rollCall(from, c.env.Now())
	case request.Kind == control.Ping:
		c.reply(from, control.Done, loop.AppendAddrs(nil, c.member.Status().Members))
	case request.Kind == control.Commit:
		c.lead.onStep(from, request.Body)
	case request.Kind == control.Query:
		c.lead.onQuery(from, request.Body)
	case request.Kind == control.AwaitPublication:
		c.lead.onAwaitPublication(from, request.Body)
	case request.Kind == control.Join && json.Unmarshal(request.Body, &worker) == nil:
		c.lead.onJoin(from, worker)
	case request.Kind == control.Inspect:
		c.replyJSON(from, c.lead.status())
	case (request.Kind == control.Administer || request.Kind == control.AskTicket || request.Kind == control.Backup) && m.Role != auth.Admin:
		c.refuse(from, "this needs the admin credential")
	case request.Kind == control.Administer && c.lead.otherIndex != "":
		c.refuse(from, c.lead.otherIndex)
	case request.Kind == control.Backup:
		c.lead.onBackup(from, request.Body)
	case request.Kind == control.Administer && json.Unmarshal(request.Body, &envelope) == nil:
		c.lead.stamps.onCommand(from, envelope.Stamp, request.Body)
	case request.Kind == control.AskTicket && json.Unmarshal(request.Body, &ticket) == nil:
		c.lead.stamps.tickets.Ask(from, ticket)
	default:
		c.refuse(from, "the request is malformed")
	}
}

func (l *leader) onStep(from caller, body []byte) {
	if l.awaitsReports() {
		l.once(from, func() bool { return !l.awaitsReports() }, func() { l.onStep(from, body) })
		return
	}
	if (l.archiveState.Paused || l.otherIndex != "") && from.role == auth.Ingest {
		l.reply(from, control.Busy, nil)
		return
	}
	if l.otherIndex != "" { // After a change the index would no longer be new.
		l.refuse(from, l.otherIndex)
		return
	}
	if from.role == auth.Admin && l.stamps.onStep(from, body) {
		return
	}
	l.upkeep.NoteCommand(l.steps.Offer(from.role, body, func(kind control.Kind, reply []byte) { l.reply(from, kind, reply) }))
}

func (l *leader) onAwaitPublication(from caller, body []byte) {
	reply := func() { l.reply(from, control.Done, nil) }
	if past := codec.Uint[index.Position](codec.NewReader(body)); past != l.state.Published || len(l.watchers) >= maxQueries {
		reply()
		return
	}
	l.watchers = append(l.watchers, watcher{reply, l.env.Now() + control.MaxAwait})
}

func (l *leader) onJoin(from caller, worker control.Joining) {
	if from.role == auth.Ingest && worker.Name != "" {
		if err := l.admitProgram(control.Process{Role: control.WorkerRole, Name: worker.Name}, worker.Program); err != nil {
			l.refuse(from, err.Error())
			return
		}
	}
	roster := control.Roster{Sealing: control.Sealing{Format: l.state.Sealing.Format}, Published: l.state.Published, Acknowledged: l.state.Acknowledged(), Stalled: l.stalled()}
	roster.ClusterVersion, roster.Settings = l.state.Rules, l.settings
	roster.Lookups, roster.SlowLookups = l.nodes.Lookups()
	roster.StepEntries = l.steps.LimitEntries(l.rounds.MaxEntries())
	if from.role == auth.Ingest {
		roster.Sealing, roster.Memo = l.state.Sealing, l.commands.ReviewMemo(worker.Memo, l.answering)
		roster.Cluster, roster.Origin, roster.Closed = uint64(l.state.Cluster), uint64(l.commands.Lineage().Origin), l.state.Closed
		roster.ArchiveWriter, roster.Inherited = l.archiveState.Writer, l.commands.Lineage().Inherited()
		roster.Ancestors = l.commands.Lineage().Ancestors()
	}
	if from.role == auth.Ingest && worker.Name != "" {
		roster.Memo.Maps = l.rollback.NoteWorker(worker.Name, worker.Memo.Maps, l.trusted)
		l.workers.Join(worker, roster.Origin)
	}
	l.env.After(l.workers.UntilComplete(), func() {
		l.workers.FillRoster(&roster, worker, from.role)
		l.replyJSON(from, roster)
	})
}
