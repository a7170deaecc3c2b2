//go:build !linux

package poll

import (
	"errors"
	"iter"
	"time"
)

// A Poller cannot be made on this system.
type Poller[T any] struct{}

// New always fails.
func New[T any]() (*Poller[T], error) { return nil, errors.ErrUnsupported }

func (*Poller[T]) Close()                   {}
func (*Poller[T]) Add(*Socket, T) error     { return errors.ErrUnsupported }
func (*Poller[T]) Remove(*Socket)           {}
func (*Poller[T]) Len() int                 { return 0 }
func (*Poller[T]) All() iter.Seq[T]         { return func(func(T) bool) {} }
func (*Poller[T]) Ready(func(T, bool) bool) {}
func (*Poller[T]) Wait(time.Time)           {}
func (*Poller[T]) Wake()                    {}
func (*Poller[T]) Yield()                   {}

func duplicate(int) (int, error)     { return 0, errors.ErrUnsupported }
func read(int, []byte) (int, error)  { return 0, errors.ErrUnsupported }
func write(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
