package delay

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// answerWait allows for a new connection to another continent.
const answerWait = 2 * time.Second

// A message asks for a publisher's report if it names one. Otherwise it is the answer with the same ID.
type message struct {
	ID        uint64
	Publisher peer.ID `json:",omitempty"`
	Report    *Report `json:",omitempty"`
}

// An Exchange gets reports from workers over the mesh, and gives those of its own. No worker of cluster version 6 may be asked.
type Exchange struct {
	Mesh loop.Network
	// Board is nil outside a worker.
	Board *Board
	// awaited has a chan *Report for the ID of each question that is open.
	awaited sync.Map
}

// Receive takes a message of loop.DelayProtocol.
func (e *Exchange) Receive(received loop.Message) {
	var m message
	if json.Unmarshal(received.Payload[1:], &m) != nil {
		return
	}
	if m.Publisher != "" && e.Board != nil {
		e.send(received.From, message{ID: m.ID, Report: e.Board.Report(m.Publisher)})
	} else if answers, ok := e.awaited.Load(m.ID); ok {
		select {
		case answers.(chan *Report) <- m.Report:
		default:
		}
	}
}

func (e *Exchange) send(to loop.Addr, m message) {
	if data, err := json.Marshal(m); err == nil {
		e.Mesh.Send(to, loop.Control, append([]byte{loop.DelayProtocol}, data...))
	}
}

// Ask returns the report of whichever of some workers has a publisher's chain, or nil if none gives one in time.
func (e *Exchange) Ask(ctx context.Context, publisher peer.ID, workers ...loop.Addr) *Report {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	id, answers := rand.Uint64(), make(chan *Report, len(workers))
	e.awaited.Store(id, answers)
	defer e.awaited.Delete(id)
	for _, worker := range workers {
		e.send(worker, message{ID: id, Publisher: publisher})
	}
	for range workers {
		select {
		case report := <-answers:
			if report != nil {
				return report
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
