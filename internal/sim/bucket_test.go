package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A bucket is an objects.Store in memory. A job may read it from several goroutines, but nothing changes meanwhile.
type bucket struct {
	w       *world.World
	objects map[string][]byte
	fault   bucketFault
	// refused, unless it is empty, is a folder that cannot be written.
	refused string
	// These processes alone cannot write to it.
	readOnlyFor, hangsFor []loop.Addr
}

type bucketFault int

const (
	bucketSound bucketFault = iota
	bucketAway
	bucketFull
	// bucketUnsure reports half of its writes as failed, although it has stored them.
	bucketUnsure
)

var errBucket = errors.New("the simulated store fails")

func (b *bucket) Create(_ context.Context, name string, data []byte) error {
	switch _, exists := b.objects[name]; {
	case b.fault == bucketAway || b.fault == bucketFull, b.refused != "" && strings.HasPrefix(name, b.refused):
		return errBucket
	case exists:
		return objects.ErrExists
	}
	if b.objects[name] = data; b.fault == bucketUnsure && b.w.Chance(0.5) {
		return errBucket
	}
	return nil
}

func (b *bucket) reach() error {
	if b.fault == bucketAway {
		return errBucket
	}
	return nil
}

func (b *bucket) Get(_ context.Context, name string) ([]byte, error) {
	data, exists := b.objects[name]
	if !exists && b.reach() == nil {
		return nil, objects.ErrNotFound
	}
	return bytes.Clone(data), b.reach()
}

func (b *bucket) Exists(_ context.Context, name string) (bool, error) {
	_, exists := b.objects[name]
	return exists, b.reach()
}

func (b *bucket) List(_ context.Context, folder string) (names []string, _ error) {
	for name := range b.objects {
		if rest, inside := strings.CutPrefix(name, folder); inside {
			names = append(names, folder+strings.SplitAfterN(rest, "/", 2)[0])
		}
	}
	slices.Sort(names)
	return slices.Compact(names), b.reach()
}

func (b *bucket) Delete(_ context.Context, name string) error {
	if b.reach() == nil {
		delete(b.objects, name)
	}
	return b.reach()
}

func (*bucket) Close() error { return nil }
