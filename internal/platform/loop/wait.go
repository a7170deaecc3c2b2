package loop

import "time"

// Links is what a network knows of the messages that are on their way. Any goroutine may call it.
// An address and a lane name a connection, as in Send.
type Links interface {
	// Progress describes a connection. The first call may miss a message that is leaving, so ask regularly.
	Progress(with Addr, lane Lane) Progress
	// HangUp ends a connection that this process has dialled, so that the other end sends no more of
	// replies that nobody awaits. All that is on it is lost. The next Send dials again.
	HangUp(on Addr, lane Lane)
}

// Progress is the state of a connection.
type Progress struct {
	// Moving is set while a message is part of the way across, in either direction, and has not stood still for StallLimit.
	Moving bool
	// Received counts the bytes that have come, of whole messages or not. It starts again with each connection.
	Received uint64
	// Sent counts likewise the bytes that the other end has acknowledged, where the system tells.
	Sent uint64
}

// StallLimit is how long a message may stand still before it counts as lost.
const StallLimit = 2 * time.Second

// InstantLinks are those of a network that delivers each message whole, at one instant.
type InstantLinks struct{}

// Progress implements Links.
func (InstantLinks) Progress(Addr, Lane) Progress { return Progress{} }

// HangUp implements Links.
func (InstantLinks) HangUp(Addr, Lane) {}

// A Wait times the reply to a request. On a narrow link a reply may take any time, and asking again
// only puts a second one behind it. So every timeout for a request or reply that can be large counts Silence.
type Wait struct {
	With Addr
	Lane Lane
	// Began is when the request was sent.
	Began   time.Duration
	movedAt time.Duration
}

// Silence returns for how long the reply has shown no sign of coming. Call it regularly, and not only once a timeout has passed.
//
// Any message that moves on the connection is such a sign, since the reply may be behind it. But it is not
// behind the reply to a later request. So on a connection that is shared, answered is when the newest
// request that has had its reply was sent. Otherwise it is 0.
func (w *Wait) Silence(env Env, answered time.Duration) time.Duration {
	now := env.Now()
	if w.With != "" && env.Progress(w.With, w.Lane).Moving {
		w.movedAt = now
	}
	return max(now-max(w.Began, w.movedAt), answered-w.Began)
}
