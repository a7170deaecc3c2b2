package serve

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A message between nodes is the protocol's byte, its version, a serial and its
// type. A request then holds lookups, and is a probe if it has none. Each reply
// holds its sender's name and one frame.
const forwardVersion = 1

type messageType uint8

const (
	requestMessage messageType = iota
	replyMessage
)

func appendHead(serial uint64, t messageType) []byte {
	return append(codec.AppendUint([]byte{loop.ForwardProtocol, forwardVersion}, serial), byte(t))
}

func (l query) append(dst []byte) []byte {
	return codec.AppendBytes(append(append(append(dst, byte(l.kind)), l.First[:]...), l.Last[:]...), l.alias)
}

func readLookup(r *codec.Reader) query {
	l := query{kind: codec.Uint[kind](r)}
	copy(l.First[:], r.Fixed(index.KeySize))
	copy(l.Last[:], r.Fixed(index.KeySize))
	l.alias = r.Bytes()
	if l.kind >= kinds || l.First.Compare(l.Last) > 0 {
		r.Fail()
	}
	return l
}

// Receive takes a loop.ForwardProtocol message. It does not wait for a disk or a peer.
func (s *Server) Receive(m loop.Message) {
	arrived := time.Now()
	r := codec.NewReader(m.Payload[1:])
	if r.Uint64() != forwardVersion {
		r.Fail()
	}
	serial := r.Uint64()
	switch codec.Uint[messageType](r) {
	case requestMessage:
		if lookups := codec.List(r, readLookup); r.Close() == nil {
			s.spawn(func() { s.reply(m.From, serial, lookups, arrived) })
		}
	case replyMessage:
		if from := r.Text(); r.Err() == nil {
			s.forwarder.receive(serial, from, r.Rest())
		}
	default:
		r.Fail()
	}
	if r.Err() != nil {
		s.log.Warn("dropped a forwarded lookup that this version cannot read")
	}
}

func (s *Server) reply(to loop.Addr, serial uint64, lookups []query, arrived time.Time) {
	x := s.start(fromPeer, lookups, arrived)
	defer x.close()
	for more := true; more; {
		var payload []byte
		payload, more = x.next(codec.AppendBytes(appendHead(serial, replyMessage), s.name))
		s.forwarder.network.Send(to, loop.Control, payload)
	}
}
