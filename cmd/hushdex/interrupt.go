package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// interruptible returns a reader of in that fails once ctx ends, even while in has nothing to give.
func interruptible(ctx context.Context, in io.Reader) io.ReadCloser {
	r, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		_, err := io.Copy(w, in)
		w.CloseWithError(errors.Join(err, context.Cause(ctx)))
	}()
	return r
}

// watchInterrupts returns a function that ends the watch, and fails if the program was told to stop meanwhile.
// Ctrl-C also ends the program that writes to a pipe, and the end of the input can be seen before a context is cancelled.
func watchInterrupts() (end func() error) {
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, os.Interrupt, syscall.SIGTERM)
	return func() error {
		// Pending signals are taken lowest first, so this harmless one arrives behind any that was sent before.
		marker := make(chan os.Signal, 1)
		signal.Notify(marker, syscall.SIGWINCH)
		defer signal.Stop(marker)
		if err := syscall.Kill(os.Getpid(), syscall.SIGWINCH); err != nil {
			return err
		}
		<-marker
		signal.Stop(stops) // which waits for deliveries that are under way
		if len(stops) > 0 {
			return errors.New("interrupted: nothing was changed")
		}
		return nil
	}
}
