//go:build !linux

package process

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

// RaisePriority does nothing.
func RaisePriority(context.Context, func() bool, *slog.Logger) {}

func idleCores() (time.Duration, int, error) { return 0, 0, errors.ErrUnsupported }
