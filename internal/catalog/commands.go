package catalog

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/reshape"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file is the leader's side of operators' commands.

// noteTimeout is how long a command waits for a worker that is alive, and does not store its note.
const noteTimeout = 2 * time.Second

func (l *leader) carryOut(from caller, c operator.Command) {
	switch c.Verb {
	case operator.ReplaceMember, operator.RemoveMember, operator.AddMember:
		l.changeMembers(from, c, l.env.Now())
	case operator.Ended, operator.AllEnded:
		l.onEnded(from, c.Names)
	case operator.Trust:
		l.onTrust(from)
	case operator.RaiseVersion:
		l.onRaiseVersion(from)
	case operator.OpenIndex:
		l.onOpen(from, c.Accept)
	case operator.NoteImport:
		l.proposeCommand(from, logstate.Import(c.Import).Encode(), "the import is noted")
	case operator.NoteChange:
		l.noteChange(from, c.Note)
	case operator.AttachArchive:
		l.changeArchive(from, l.archive.Attach, "the archive is attached")
	case operator.DetachArchive:
		l.changeArchive(from, l.archive.Detach, "the archive is detached, and changes no longer wait for it")
	case operator.ResumeIngestion:
		l.proposeCommand(from, archiving.EndOfPause(), "ingestion goes on")
	case operator.VerifyArchive:
		result, err := l.archive.Verify(c.Request)
		l.replyOrRefuse(from, result, err)
	case operator.SnapshotArchive:
		result, err := l.archive.Snapshot(c.Request)
		l.replyOrRefuse(from, result, err)
	case operator.ForgetWorker:
		l.forget(from, l.workers, "worker", c.Name)
	case operator.ForgetFront:
		l.forget(from, l.fronts.ExpectedFronts, "front", c.Name)
	case operator.ForgetExporter:
		l.forget(from, l.fronts.ExpectedExporters, "exporter", c.Name)
	case operator.ForgetSpare:
		l.forget(from, l.spares, "spare", c.Name)
	case 0:
		l.refuse(from, "its leader does not know this command: upgrade the members first")
	case operator.Preview:
		l.preview(from, c.Previewed)
	default:
		l.reshape(from, c)
	}
}

// onceApplied runs then when a proposed record is applied, or tells the caller that this member no longer leads.
func (l *leader) onceApplied(from caller, at index.Position, then func()) {
	i := sort.Search(len(l.afterApply), func(i int) bool { return l.afterApply[i].until > at })
	l.afterApply = slices.Insert(l.afterApply, i, deferred{at, func() {
		if l.current() {
			then()
		} else {
			l.reply(from, control.Unavailable, nil)
		}
	}})
}

// replyWhenApplied tells an operator the effect of the record just proposed, if this member still leads once it is applied.
func (l *leader) replyWhenApplied(from caller, at index.Position, effect string) {
	l.onceApplied(from, at, func() { l.replyJSON(from, effect) })
}

func (l *leader) reshape(from caller, c operator.Command) {
	if at := l.planner.ChangedAt(); at > l.state.Committed { // the command is planned from the map that is on its way
		l.onceApplied(from, at, func() { l.reshape(from, c) })
		return
	}
	defer l.stamps.actFor(from)()
	switch next, why, err := l.planner.Plan(c, l.rounds.Proposed()); {
	case err != nil && l.log.Age() < session.SilentAfter: // The nodes that it lacks may have yet to report to this leader.
		l.once(from, func() bool { return l.log.Age() >= session.SilentAfter }, func() { l.reshape(from, c) })
	case errors.Is(err, reshape.ErrNoGroups):
		l.refuse(from, l.stalled())
	case err != nil:
		l.refuse(from, err.Error())
	case next == nil:
		l.confirm(func() { l.replyJSON(from, why) })
	case l.planner.Propose(next, why):
		if c.Verb == operator.CancelMoves {
			l.rounds.NoteCancel(l.planner.ChangedAt())
		}
		l.replyWhenApplied(from, l.planner.ChangedAt(), why)
	default:
		l.refuse(from, logstate.ErrNotProposed.Error())
	}
}

// preview first lets every node report to a new leader.
func (l *leader) preview(from caller, request []byte) {
	c, err := operator.FromRequest(request)
	if err != nil {
		l.refuse(from, "the request is malformed")
		return
	}
	l.once(from, func() bool { return l.log.Age() >= session.SilentAfter && l.planner.ChangedAt() <= l.state.Committed }, func() {
		preview, err := l.planner.Preview(c, l.rounds.Proposed())
		l.replyOrRefuse(from, preview, err)
	})
}

// An expectedList is the processes of one role that ought to be running.
type expectedList interface {
	ChangedAt() index.Position
	Forget(name string) error
}

func (l *leader) forget(from caller, list expectedList, role, name string) {
	if at := list.ChangedAt(); at > l.state.Committed {
		l.onceApplied(from, at, func() { l.forget(from, list, role, name) })
		return
	}
	defer l.stamps.actFor(from)()
	switch err := list.Forget(name); {
	case errors.Is(err, logstate.ErrNotProposed):
		l.reply(from, control.Unavailable, nil)
	case err != nil:
		l.refuse(from, err.Error())
	default:
		l.replyWhenApplied(from, list.ChangedAt(), fmt.Sprintf("%s %s is no longer expected", role, name))
	}
}

func (l *leader) changeArchive(from caller, change func() error, effect string) {
	if at := l.archive.ChangedAt(); at > l.state.Committed {
		l.onceApplied(from, at, func() { l.changeArchive(from, change, effect) })
		return
	}
	defer l.stamps.actFor(from)()
	switch err := change(); {
	case errors.Is(err, logstate.ErrNotProposed):
		l.reply(from, control.Unavailable, nil)
	case err != nil:
		l.refuse(from, err.Error())
	case l.archive.ChangedAt() > l.state.Committed:
		l.replyWhenApplied(from, l.archive.ChangedAt(), effect)
	default:
		l.confirm(func() { l.replyJSON(from, effect) })
	}
}

func (l *leader) replyOrRefuse(from caller, result any, err error) {
	if err != nil {
		l.refuse(from, err.Error())
	} else {
		l.replyJSON(from, result)
	}
}

// once runs then as soon as a condition holds, or tells the caller that this member no longer leads.
func (l *leader) once(from caller, condition func() bool, then func()) {
	switch {
	case !l.current():
		l.reply(from, control.Unavailable, nil)
	case condition():
		then()
	default:
		l.env.After(tickPeriod, func() { l.once(from, condition, then) })
	}
}

// onEnded takes the operator's word that some nodes' silent processes have ended, or all nodes' if names is empty.
func (l *leader) onEnded(from caller, names []string) {
	l.once(from, func() bool { return l.log.Age() >= session.SilentAfter }, func() {
		if logged, err := l.panels.End(names); err != nil {
			l.refuse(from, err.Error())
		} else {
			l.logAhead(from)
			l.once(from, logged, func() { l.replyJSON(from, "changes no longer wait for those processes") })
		}
	})
}

// changeMembers first waits to hear from every panel, as Keeper.Unreached explains. The caller asks again, unless that would take long.
func (l *leader) changeMembers(from caller, c operator.Command, asked time.Duration) {
	decided := func() bool { return l.panels.Unreached(asked) == "" || l.env.Now()-asked >= session.SilentAfter }
	l.once(from, decided, func() {
		switch reason := l.panels.Unreached(asked); {
		case reason == "":
			l.replaceMember(from, c)
		case l.panels.Status().Wait > time.Minute:
			l.refuse(from, "the members cannot change while the catalog is "+reason)
		default:
			l.reply(from, control.Unavailable, nil)
		}
	})
}

func (l *leader) replaceMember(from caller, c operator.Command) {
	l.member.Replace(c.Old, c.New, from.command.ownEntry(), func(err error) {
		switch {
		case errors.Is(err, raftlog.ErrNotLeader):
			l.reply(from, control.Unavailable, nil)
		case errors.Is(err, raftlog.ErrCatchingUp):
			l.reply(from, control.CatchingUp, nil)
		case err != nil:
			l.refuse(from, err.Error())
		default: // The operator may stop a former member next, which an older panel needs to renew its outlast period.
			deadline := l.env.Now() + session.SilentAfter
			l.once(from, func() bool { return l.panels.ListsMembers() || l.env.Now() >= deadline }, func() {
				l.replyJSON(from, fmt.Sprint("the catalog's members are ", l.members()))
			})
		}
	})
}

// onOpen lets a restored index answer.
func (l *leader) onOpen(from caller, acceptRollback bool) {
	switch wait, lost := l.workers.UntilComplete(), l.commands.DescribeLost(); {
	case !l.current():
		l.reply(from, control.Unavailable, nil)
	case !l.state.Closed && l.state.Imports == "" && l.commands.Lineage().Refoundings == 0 && lost == "":
		l.refuse(from, "this index was never restored with --reindex, so there is nothing to open. If you did restore it so, "+
			"the members have not found that folder, and have created an empty index: stop everything, check --dir, and restore again")
	case wait > 0: // for the workers' notes
		l.env.After(wait, func() { l.onOpen(from, acceptRollback) })
	case lost != "" && !acceptRollback:
		l.refuse(from, lost)
	case lost != "":
		if at, ok := l.commands.ProposeAcceptance(); ok {
			l.onceApplied(from, at, func() { l.proposeOpening(from) })
		} else {
			l.reply(from, control.Unavailable, nil)
		}
	default:
		l.proposeOpening(from)
	}
}

func (l *leader) proposeOpening(from caller) {
	l.proposeCommand(from, logstate.Header(logstate.KindOpening), "the index is open for lookups")
}

// proposeCommand logs a record that can be repeated.
func (l *leader) proposeCommand(from caller, record []byte, effect string) {
	defer l.stamps.actFor(from)()
	if at, ok := l.propose(record); ok {
		l.replyWhenApplied(from, at, effect)
	} else {
		l.reply(from, control.Unavailable, nil)
	}
}

// noteChange logs a note, and replies once the workers and any archive have stored it. The reply is empty, or says why none has.
func (l *leader) noteChange(from caller, text string) {
	at, ok := l.commands.ProposeNote(text)
	if !ok {
		l.refuse(from, "the catalog's leader cannot write")
		return
	}
	l.onceApplied(from, at, func() { l.awaitNoteStored(from, at, l.env.Now()+noteTimeout) })
}

func (l *leader) awaitNoteStored(from caller, at index.Position, deadline time.Duration) {
	stored := func(memo control.Memo) bool { return memo.Equal(l.commands.ReviewMemo(memo, l.answering)) }
	switch {
	case l.env.Now() < deadline && (l.current() && l.archive.Awaits(at) || l.workers.UntilComplete() > 0 || l.workers.AnyMemo(func(memo control.Memo) bool { return !stored(memo) })):
		l.env.After(tickPeriod/4, func() { l.awaitNoteStored(from, at, deadline) })
	case l.workers.AnyMemo(stored):
		l.replyJSON(from, "")
	default:
		l.replyJSON(from, "no worker is running, or none can write")
	}
}
