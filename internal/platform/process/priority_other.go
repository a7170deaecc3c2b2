//go:build !linux

package process

import (
	"context"
	"log/slog"
)

// RaisePriority does nothing.
func RaisePriority(context.Context, func() bool, *slog.Logger) {}
