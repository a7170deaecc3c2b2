package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// takeoverTimeout outlasts an orderly stop. A killed process too keeps its ports and locks until its memory is freed.
	takeoverTimeout = 2 * stopTimeout
	takeoverPoll    = 20 * time.Millisecond
)

// TakeOver repeats take for a while if it finds a port or a lock in use, as by the process that this one replaces.
func TakeOver(ctx context.Context, what string, take func() error) error {
	inUse := func(err error) bool { return errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EWOULDBLOCK) }
	err := take()
	if inUse(err) {
		slog.Info("waiting for another process to release a port or folder", "resource", what, "timeout", takeoverTimeout)
	}
	for deadline := time.Now().Add(takeoverTimeout); inUse(err) && ctx.Err() == nil && time.Now().Before(deadline); err = take() {
		time.Sleep(takeoverPoll)
	}
	return err
}

// Listen listens on a TCP address, for which it waits as TakeOver does.
func Listen(ctx context.Context, addr string) (listener net.Listener, err error) {
	if err := EndCheck(ctx); err != nil {
		return nil, err
	}
	err = TakeOver(ctx, addr, func() error {
		listener, err = net.Listen("tcp", addr)
		return err
	})
	return listener, err
}

// Lock makes dir if needed, and keeps other processes out of it until the file is closed. It waits as TakeOver does.
// It locks the folder itself, so that it works on a full disk and survives clearing the folder.
func Lock(ctx context.Context, dir string) (*os.File, error) { return lockOn(ctx, vfs.Default, dir) }

func lockOn(ctx context.Context, disk vfs.FS, dir string) (*os.File, error) {
	if err := EndCheckAt(ctx, dir); err != nil {
		return nil, err
	}
	if err := wal.MakeDir(disk, dir); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := TakeOver(ctx, dir, func() error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }); err != nil {
		f.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is in use by another hushdex process", dir)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}
