package receipts

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// headStart is how long no further ticket is issued while a command that was overtaken has not used its own.
// Without that, a busy command near the leader would keep a distant one from ever getting through.
const headStart = time.Second

// Tickets are one leader's. Caller says where a ticket is sent.
type Tickets[Caller comparable] struct {
	Env   loop.Env
	Epoch uint64
	Book  *Book
	Send  func(Caller, control.Ticket)

	// These are the numbers of the last ticket that was issued, the last that was used, and the one with a head start or 0.
	issued, used, favoured uint64
	waiting                []request[Caller]
}

type request[Caller comparable] struct {
	from Caller
	control.TicketRequest
}

// Ask has a ticket sent, now or soon.
func (t *Tickets[Caller]) Ask(from Caller, r control.TicketRequest) {
	if asked := (request[Caller]{from, r}); !slices.Contains(t.waiting, asked) {
		t.waiting = append(t.waiting, asked)
	}
	t.issue()
}

func (t *Tickets[Caller]) issue() {
	for ; len(t.waiting) > 0 && t.favoured == 0; t.waiting = t.waiting[1:] {
		t.issued++
		t.Send(t.waiting[0].from, control.Ticket{Epoch: t.Epoch, Number: t.issued, IssuedAt: t.Env.Now(), Recorded: t.Book.Recorded})
		if number := t.issued; t.waiting[0].Overtaken {
			t.favoured = number
			t.Env.After(headStart, func() { t.endHeadStart(number) })
		}
	}
}

func (t *Tickets[Caller]) endHeadStart(number uint64) {
	if t.favoured == number {
		t.favoured = 0
		t.issue()
	}
}

// Use reports whether a ticket is valid. If so, it and all earlier ones are void from now on.
func (t *Tickets[Caller]) Use(ticket control.Ticket) bool {
	if ticket.Epoch != t.Epoch || ticket.Number <= t.used || t.Env.Now()-ticket.IssuedAt >= control.CallTimeout {
		return false
	}
	t.used = ticket.Number
	t.endHeadStart(ticket.Number)
	return true
}
