package catalog

import (
	"encoding/json"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/receipts"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// stamps is the leader's part in what is common to all commands: the ticket, the receipt, the note for the workers, and the history.
type stamps struct {
	l       *leader
	tickets receipts.Tickets[caller]
	// open has the IDs of the commands that are taken, and have had no reply.
	open map[uint64]bool
	// acting is the command that the next record carries out, or nil.
	acting *stampedCommand
	// listing is set while a step for the history is on its way.
	listing bool
	// inherited is where earlier leaders' entries end.
	inherited index.Position
}

func newStamps(l *leader) *stamps {
	send := func(to caller, ticket control.Ticket) { l.replyJSON(to, ticket) }
	return &stamps{l: l, inherited: l.state.Committed, open: map[uint64]bool{}, tickets: receipts.Tickets[caller]{Env: l.env, Epoch: uint64(l.log.Epoch), Book: &l.receipts, Send: send}}
}

// A stampedCommand is one that has been taken. Its reply goes through end.
type stampedCommand struct {
	*stamps
	control.Stamp
	history []byte
	from    caller
}

// take calls carryOut if a command's ticket is valid, and no earlier attempt is in the log. If one is, it calls repeat.
func (s *stamps) take(from caller, stamp control.Stamp, history []byte, carryOut func(caller), repeat func(caller, *receipts.Receipt)) {
	l := s.l
	decide := func() {
		if !s.tickets.Use(stamp.Ticket) {
			l.reply(from, control.Outdated, nil)
			return
		} else if s.open[stamp.ID] {
			l.reply(from, control.Unavailable, nil)
			return
		}
		s.open[stamp.ID], from.command = true, &stampedCommand{s, stamp, history, from}
		switch receipt := l.receipts.Find(stamp.ID); {
		case receipt != nil:
			repeat(from, receipt)
		case stamp.Earlier != nil && !l.receipts.HasAllSince(stamp.Earlier.Recorded):
			l.refuse(from, "its reply was lost, and too many commands have come since to tell whether it was recorded: see `hushdex catalog history`")
		default:
			carryOut(from)
		}
	}
	if stamp.Earlier != nil && l.state.Applied < l.state.Committed {
		l.onceApplied(from, l.state.Committed, decide)
	} else {
		decide()
	}
}

// onCommand takes the request for a command, which may have no stamp.
func (s *stamps) onCommand(from caller, stamp *control.Stamp, request []byte) {
	command, err := operator.FromRequest(request)
	carryOut := func(from caller) { s.l.carryOut(from, command) }
	switch {
	case err != nil:
		s.l.refuse(from, "the request is malformed")
	case stamp == nil:
		carryOut(from)
	default:
		s.take(from, *stamp, command.History, carryOut, func(from caller, _ *receipts.Receipt) {
			if command.Verb.Repeat() == operator.Unfinished {
				carryOut(from)
			} else {
				s.l.replyJSON(from, "the command is recorded")
			}
		})
	}
}

// logAhead logs a command whose Repeat is operator.Unfinished, before its effect.
func (l *leader) logAhead(from caller) {
	if entry := from.command.ownEntry(); entry != nil {
		l.propose(entry) // If that fails, end tries again.
	}
}

// ownEntry returns an entry that has only the command, or nil for a nil one.
func (o *stampedCommand) ownEntry() []byte {
	if o == nil {
		return nil
	}
	return o.wrap(nil)
}

// onStep reports whether a step has a stamp, and takes it if so.
func (s *stamps) onStep(from caller, body []byte) bool {
	var stamp control.Stamp
	r := codec.NewReader(body)
	control.ReadStep(r)
	step := body[:len(body)-r.Len()]
	if json.Unmarshal(r.Rest(), &stamp) != nil {
		return false
	}
	s.take(from, stamp, nil, func(from caller) {
		s.l.steps.OfferCommand(step, from.command.wrap, func(kind control.Kind, reply []byte) { s.l.reply(from, kind, reply) })
	}, func(from caller, receipt *receipts.Receipt) {
		s.l.reply(from, control.Done, control.Positioned(receipt.At, receipt.Reply))
	})
	return true
}

// actFor makes the next record that is proposed carry out a caller's command, unless stop is called first.
func (s *stamps) actFor(from caller) (stop func()) {
	s.acting = from.command
	return func() { s.acting = nil }
}

// entryFor is given every record that the leader proposes.
func (s *stamps) entryFor(record []byte) []byte {
	if o := s.acting; o != nil {
		s.acting = nil
		return o.wrap(record)
	}
	return record
}

func (o *stampedCommand) wrap(record []byte) []byte {
	command := logstate.Command{ID: o.ID, History: o.history}
	if o.Note != "" {
		command.Note = o.l.commands.NewNote(o.Note)
	}
	return command.Wrap(record)
}

// end replies, but first lets the history catch up.
func (o *stampedCommand) end(kind control.Kind, body []byte) {
	if kind == control.Done && len(o.history) > 0 {
		if o.l.receipts.Find(o.ID) == nil { // The command needed no record of the catalog's own.
			o.l.propose(o.wrap(nil))
		}
		o.awaitListed(body, o.l.env.Now()+noteTimeout)
		return
	}
	o.reply(kind, body)
}

func (o *stampedCommand) awaitListed(body []byte, deadline time.Duration) {
	switch receipt := o.l.receipts.Find(o.ID); {
	case !o.l.current():
		o.reply(control.Unavailable, nil)
	case receipt != nil && len(receipt.History) == 0, o.l.env.Now() >= deadline:
		o.reply(control.Done, body)
	default:
		o.listNext()
		o.l.env.After(tickPeriod/10, func() { o.awaitListed(body, deadline) })
	}
}

func (o *stampedCommand) reply(kind control.Kind, body []byte) {
	delete(o.open, o.ID)
	o.l.reply(o.from, kind, body)
}

// listNext adds a command to the history, if that lacks one. It may be an earlier leader's.
func (s *stamps) listNext() {
	if receipt := s.l.receipts.Unlisted(); receipt != nil && !s.listing && s.l.state.Applied >= s.inherited {
		s.listing = true
		step := control.Step{Source: "operator", Command: receipt.History}
		s.l.steps.OfferCommand(step.Append(nil), logstate.Command{ID: receipt.ID}.Wrap, func(control.Kind, []byte) { s.listing = false })
	}
}
