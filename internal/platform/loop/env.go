// Package loop runs a state machine one event at a time, and is all that the
// machine knows of time, chance, threads and the network. The catalog and the
// nodes are written against Env, so a simulation can run them unchanged.
package loop

import (
	"math/rand/v2"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
)

// An Addr names where a message goes: a host:port to dial, or the From of a
// message received, which is valid as long as that connection lasts.
type Addr string

// A Lane separates traffic, so that bulk data never delays a lease or a heartbeat.
// A reply to a From travels on the lane of the message that it answers.
type Lane uint8

const (
	// Control is for small messages that must arrive soon.
	Control Lane = iota
	// Bulk is for steps, slices and copies.
	Bulk
	// Pages is for requests whose replies can be large, and which must not wait behind steps.
	Pages
)

// The first byte of a payload names the protocol that it belongs to.
const (
	ConsensusProtocol byte = 1 + iota // between catalog members
	FollowProtocol                    // between nodes and the catalog, and between nodes for repair
	CatalogProtocol                   // from workers, operators and followers to the catalog's leader
	WorkerProtocol                    // between workers
	OperatorProtocol                  // between operators and nodes
	DelayProtocol                     // from workers and operators to workers, about what delays a chain
)

// MaxMessageSize bounds a message's payload.
const MaxMessageSize = 32 << 20

// A Message is a payload received from an authenticated process. The receiver owns the payload.
type Message struct {
	From    Addr
	Role    auth.Role
	Payload []byte
}

// A Network carries messages. It may lose, delay or reorder them, but never changes one.
type Network interface {
	// Send never blocks, and may be called from any goroutine. The payload must
	// not change afterwards. Messages to one address on one lane keep their
	// order while the connection lasts.
	Send(to Addr, lane Lane, payload []byte)
}

// A Queue names a sequence of blocking jobs. Jobs of one queue run one at a
// time, in order. Different queues run at the same time.
type Queue string

// Env is a state machine's world. Every function given to it, except a job's
// work, runs on the loop: one at a time, and never inside the call that gave it.
// Code on the loop must not block. To be replayable from a seed, it must not
// let the order of a Go map reach a message, a timer or a job.
type Env interface {
	Network
	Links
	// Now reads a monotonic clock that starts anywhere. Any goroutine may call it.
	Now() time.Duration
	// Post runs f on the loop. Any goroutine may call it.
	Post(f func())
	// After runs f on the loop once d has passed. There is no cancelling: f checks whether it still matters.
	After(d time.Duration, f func())
	// Work runs work off the loop, where it may block on a disk, and then runs done, if not nil, on the loop.
	Work(q Queue, work, done func())
	// Rand returns the source of chance, for use on the loop. It is fit for secrets outside a simulation.
	Rand() *rand.Rand
	// Halt stops the process because it cannot go on safely. Nothing runs on the loop after the current function.
	Halt(err error)
}

// Every runs f on the loop each time that period passes.
func Every(env Env, period time.Duration, f func()) {
	env.After(period, func() {
		f()
		Every(env, period, f)
	})
}
