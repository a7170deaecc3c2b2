package exporter

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
)

// files are the signed objects of one key.
//
// Exporters that share a store need no lock. A name is created only once, and whoever finds it taken goes on from what is there.
type files struct {
	store   objects.Store
	key     ed25519.PrivateKey
	written prometheus.Counter
}

// read fills in a file's header, and returns its items and size.
func (f files) read(ctx context.Context, name string, header any) (items [][]byte, size int, err error) {
	data, err := f.store.Get(ctx, name)
	if err == nil {
		items, err = export.Open(export.PinOf(f.key), name, data, header)
	}
	return items, len(data), err
}

// ensure returns the header and size of a file. If there is none, it stores what build returns, unless another exporter is quicker.
func ensure[Header any](ctx context.Context, f files, name string, build func() (Header, [][]byte, error)) (stored Header, size int, err error) {
	if _, size, err = f.read(ctx, name, &stored); !errors.Is(err, objects.ErrNotFound) {
		return stored, size, err
	}
	header, items, err := build()
	if err != nil {
		return stored, 0, err
	}
	data := export.Sign(f.key, name, header, items...)
	if err = f.store.Create(ctx, name, data); errors.Is(err, objects.ErrExists) {
		_, size, err = f.read(ctx, name, &stored)
		return stored, size, err
	} else if err == nil {
		f.written.Add(float64(len(data)))
	}
	return header, len(data), err
}

// numbered returns, in order, the numbers that are the names of what is in a folder.
func numbered(ctx context.Context, store objects.Store, folder string) (numbers []uint64, _ error) {
	names, err := store.List(ctx, folder)
	for _, name := range names {
		if n, err := strconv.ParseUint(strings.TrimSuffix(name[len(folder):], "/"), 10, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// outermost returns the number of the oldest or the newest file of changes in a folder, or 0 if it has none.
func outermost(ctx context.Context, store objects.Store, folder string, newest bool) (uint64, error) {
	names, err := store.List(ctx, folder)
	if newest {
		slices.Reverse(names)
	}
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			if n, err := outermost(ctx, store, name, newest); n > 0 || err != nil {
				return n, err
			}
		} else if n, is := changesNumber(name); is {
			return n, nil
		}
	}
	return 0, err
}

// changesNumber undoes export.Series.ChangesName.
func changesNumber(name string) (_ uint64, is bool) {
	_, digits, _ := strings.Cut(name, "/changes/")
	n, err := strconv.ParseUint(strings.ReplaceAll(digits, "/", ""), 10, 64)
	return n, err == nil
}

// deleteFolder deletes all that is in a folder.
func deleteFolder(ctx context.Context, store objects.Store, folder string) error {
	const atOnce = 16
	names, err := store.List(ctx, folder)
	var deleting errgroup.Group
	deleting.SetLimit(atOnce)
	for _, name := range names {
		if !strings.HasSuffix(name, "/") {
			deleting.Go(func() error { return store.Delete(ctx, name) })
		} else if err == nil {
			err = deleteFolder(ctx, store, name)
		}
	}
	return errors.Join(err, deleting.Wait())
}
