package control

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Kind says what a frame asks for or, from Done on, how a request ended.
type Kind uint8

// Steps, queries, backups and their replies are binary. The other bodies are JSON.
const (
	Ping Kind = iota
	Commit
	Query
	Join
	Inspect
	Administer
	Backup
	RollCall
	AwaitPublication
	AskTicket
	// Any member answers ProbeMember, LocalQuery and BulkPing, which is padding that takes the way of steps, and comes back.
	ProbeMember
	LocalQuery
	BulkPing

	Done
	// NotLeader carries the leader's address, if known. The request had no effect.
	NotLeader
	Unavailable
	Busy
	// Refused carries the reason.
	Refused
	// Outdated is for a command whose Ticket is void. It had no effect.
	Outdated
	// CatchingUp stands for ErrCatchingUp.
	CatchingUp
	// Underway ends no request. It says that a step is in the log, which is crossing a narrow link.
	Underway
)

// underwayID is that of no call, so a client that does not know Underway ignores it.
const underwayID = bulkPingID + 1

// ReplyFrame returns the frame that answers the request with an ID.
func ReplyFrame(kind Kind, id uint64, body []byte) Frame {
	if kind == Underway {
		return Frame{kind, underwayID, codec.AppendUint(nil, id)}
	}
	return Frame{kind, id, body}
}

// A Frame is a request or the reply with the same ID.
type Frame struct {
	Kind Kind
	ID   uint64
	Body []byte
}

// Lane returns the one that a request and its reply travel on.
func (f Frame) Lane() loop.Lane {
	switch f.Kind {
	case Commit, BulkPing:
		return loop.Bulk
	case Query, LocalQuery, Backup:
		return loop.Pages
	default:
		return loop.Control
	}
}

// Payload encodes f.
func (f Frame) Payload() []byte {
	payload := append(make([]byte, 0, len(f.Body)+12), loop.CatalogProtocol, byte(f.Kind))
	return append(codec.AppendUint(payload, f.ID), f.Body...)
}

// ParseFrame decodes a payload of loop.CatalogProtocol.
func ParseFrame(payload []byte) (Frame, error) {
	r := codec.NewReader(payload)
	r.Fixed(1)
	f := Frame{codec.Uint[Kind](r), r.Uint64(), r.Rest()}
	return f, r.Close()
}

// Append encodes s.
func (s Step) Append(dst []byte) []byte {
	return codec.AppendList(codec.AppendBytes(codec.AppendBytes(dst, s.Source), s.Command), s.Runs, index.Run.Append)
}

// ReadStep decodes a Step that aliases the reader's buffer.
func ReadStep(r *codec.Reader) Step {
	return Step{r.Text(), r.Bytes(), codec.List(r, index.ReadRun)}
}

// Size returns what counts toward MaxStepSize.
func (s Step) Size() int {
	size := len(s.Command)
	for _, run := range s.Runs {
		size += len(run.Data)
	}
	return size
}

// Positioned encodes the body of a Receipt or an Answer.
func Positioned(at index.Position, reply []byte) []byte {
	return append(codec.AppendUint(nil, at), reply...)
}

func readPositioned(body []byte) (index.Position, []byte, error) {
	r := codec.NewReader(body)
	return codec.Uint[index.Position](r), r.Rest(), r.Err()
}
