package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// This file is how a client gives an operator command at most once, and never after a later one.

const (
	// commandPatience is how long a client asks what has become of a command. It covers several elections.
	commandPatience = 30 * time.Second
	commandPause    = 200 * time.Millisecond
)

var errOutdated = errors.New("other operator commands keep coming first")

// ErrCatchingUp means that a change of members waits for the new one, and goes on only if it is repeated.
var ErrCatchingUp = errors.New("the new member is catching up")

// A Ticket is the leader's leave to give one command. It is void after CallTimeout, or once a command has come with a later ticket.
type Ticket struct {
	// Epoch is the leader's. Number counts its tickets, and IssuedAt is by its clock.
	Epoch, Number uint64
	IssuedAt      time.Duration
	// Recorded counts the commands in the log so far.
	Recorded uint64
}

// A TicketRequest asks for one.
type TicketRequest struct {
	// Overtaken is set if the last was void. Other commands then wait a moment for theirs.
	Overtaken bool
}

// A Stamp goes with a command: in an Envelope, or as JSON after a Step.
type Stamp struct {
	Ticket
	// ID is random, and the same in every attempt.
	ID uint64
	// Earlier is the ticket of the first attempt whose fate is unknown, if any.
	Earlier *Ticket `json:",omitempty"`
	// Note is set for a change of keys or policy, and says when and where that was made.
	Note string `json:",omitempty"`
}

// StampCommands makes Commit and Administer give each command with a Stamp, and ask after it if its reply is lost.
// It must not run at the same time as either.
func (c *Client) StampCommands(note string) { c.stamp, c.beforeCommand = &Stamp{Note: note}, func() {} }

// BeforeCommands follows StampCommands. It has a function called on the loop once a leader has answered, and before a command is sent to it.
func (c *Client) BeforeCommands(f func()) { c.beforeCommand = f }

// A Command is one that the leader carries out. Package catalog/operator declares them.
type Command interface {
	// AppendRequest adds the command's fields to a JSON object.
	AppendRequest(object []byte) []byte
	// Stamped reports whether it goes with a Stamp, if the client gives those.
	Stamped() bool
}

// An Envelope is what the request for a Command has besides that.
type Envelope struct {
	Stamp *Stamp `json:",omitempty"`
}

// Administer carries out a command, and tells what it has set going. It needs the admin credential.
func (c *Client) Administer(command Command, done func(string, error)) {
	if c.stamp == nil || !command.Stamped() {
		Inquire(c, command, done)
	} else {
		c.give(Administer, func(s Stamp) []byte { return command.AppendRequest(toJSON(Envelope{&s})) }, asJSON(done))
	}
}

// Inquire is Administer for a command that needs no Stamp, and whose reply is a T.
func Inquire[T any](c *Client, command Command, done func(T, error)) {
	callJSON(c, Administer, json.RawMessage(command.AppendRequest(toJSON(Envelope{}))), done)
}

// A giving is one command on its way. Its methods run on the loop.
type giving struct {
	*Client
	Stamp
	kind      Kind
	encode    func(Stamp) []byte
	done      func([]byte, error)
	overtaken bool
	deadline  time.Duration
}

func (c *Client) give(kind Kind, encode func(Stamp) []byte, done func([]byte, error)) {
	g := &giving{Client: c, Stamp: *c.stamp, kind: kind, encode: encode, done: done}
	c.env.Post(func() {
		g.ID, g.deadline = c.env.Rand().Uint64(), c.env.Now()+commandPatience
		g.attempt()
	})
}

func (c *Client) giveStep(step []byte, done func([]byte, error)) {
	c.give(Commit, func(s Stamp) []byte { return slices.Concat(step, toJSON(s)) }, done)
}

func (g *giving) attempt() {
	callJSON(g.Client, AskTicket, TicketRequest{g.overtaken}, func(ticket Ticket, err error) {
		if g.Ticket = ticket; err != nil {
			g.end(nil, err)
			return
		}
		g.beforeCommand()
		g.call(g.kind, g.encode(g.Stamp), func(body []byte, err error) {
			if errors.Is(err, ErrUnavailable) && g.Earlier == nil {
				g.Earlier = &ticket
			}
			g.end(body, err)
		})
	})
}

func (g *giving) end(body []byte, err error) {
	unknown, inTime := g.Earlier != nil && errors.Is(err, ErrUnavailable), g.env.Now() < g.deadline
	switch g.overtaken = errors.Is(err, errOutdated); {
	case inTime && g.overtaken:
		g.attempt()
	case inTime && unknown:
		g.env.After(commandPause, g.attempt)
	case unknown || g.overtaken && g.Earlier != nil:
		g.done(nil, fmt.Errorf("the command may have been recorded, which `hushdex catalog history` will show: %w", err))
	default:
		g.done(body, err)
	}
}

func toJSON(request any) []byte {
	body, err := json.Marshal(request)
	if err != nil {
		panic(err) // this package's request types always encode
	}
	return body
}
