package world

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// Env returns that of a new process which ignores all messages, for testing one part of a program.
func (w *World) Env(addr loop.Addr) (env loop.Env) {
	w.Add(addr, "", func(started loop.Env, _ vfs.FS, _ *slog.Logger) (Program, error) {
		env = started
		return idle{}, nil
	}).Start()
	return env
}

type idle struct{}

func (idle) Receive(loop.Message) {}
func (idle) Close() error         { return nil }
