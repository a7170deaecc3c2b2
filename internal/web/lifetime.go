package web

import (
	"context"
	"sync"
	"sync/atomic"
)

// A lifetime tells of a connection's end. Its contexts are made when first needed, since they would double what an idle connection leaves the collector.
type lifetime struct {
	ended atomic.Bool

	mu         sync.Mutex
	inputEnded bool
	made       *contexts
}

type contexts struct {
	// life ends with the connection. input ends with that, or before, when a client of HTTP/1.1 has closed its side.
	life, input   context.Context
	end, endInput context.CancelFunc
}

// Closed reports whether the connection has ended, so that work for it is in vain.
func (l *lifetime) Closed() bool { return l.ended.Load() }

// AfterHangUp is context.AfterFunc for the end of the connection, or of the client's side of it. Only a write could tell those apart.
func (l *lifetime) AfterHangUp(f func()) (stop func() bool) {
	return context.AfterFunc(l.contexts().input, f)
}

func (l *lifetime) life() context.Context { return l.contexts().life }

func (l *lifetime) contexts() *contexts {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.made == nil {
		l.made = new(contexts)
		l.made.life, l.made.end = context.WithCancel(context.Background())
		l.made.input, l.made.endInput = context.WithCancel(l.made.life)
		l.cancel()
	}
	return l.made
}

func (l *lifetime) end() {
	l.ended.Store(true)
	l.endInput()
}

func (l *lifetime) endInput() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inputEnded = true; l.made != nil {
		l.cancel()
	}
}

// cancel ends the contexts that are over. It needs mu.
func (l *lifetime) cancel() {
	if l.Closed() {
		l.made.end()
	} else if l.inputEnded {
		l.made.endInput()
	}
}
