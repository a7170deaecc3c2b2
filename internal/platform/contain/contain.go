// Package contain recovers from panics that a request causes, so that they do not end the process. Readers
// repeat a failed request at other servers, so one request could otherwise crash them all.
package contain

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// ErrBug stands for a panic.
var ErrBug = errors.New("the server has a bug, and has logged it")

var logging = rate.Sometimes{First: 5, Interval: 10 * time.Second}

var panics atomic.Uint64

// Panics counts those that have been contained.
func Panics() uint64 { return panics.Load() }

// Call runs work under Panic.
func Call(work func() error) (err error) {
	defer Panic(&err)
	return work()
}

// Panic must be deferred, and turns a panic into ErrBug. It logs the stack and not the value, which can quote a
// request. It suits work that leaves nothing shared half-changed, such as parsing and computing an answer.
func Panic(err *error) {
	if recover() != nil {
		note()
		*err = ErrBug
	}
}

// Abort must be deferred, and ends a connection in place of a panic. It suits work that may have sent a part of its answer.
func Abort(conn interface{ Abort() }) {
	if recover() != nil {
		note()
		conn.Abort()
	}
}

func note() {
	logging.Do(func() { slog.Error("a request caused a panic", "stack", string(debug.Stack())) })
	panics.Add(1)
}
