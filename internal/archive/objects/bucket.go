package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
)

const (
	// The AWS SDK tries each request three times, but never gives up on one that hangs. So a call ends after this much silence.
	defaultPatience = 10 * time.Second
	// An upload seems silent while it drains from the sockets' buffers. So it gets as much patience again for each
	// drainSize bytes. That part doubles after each upload that ran out of it, up to maxDoublings times.
	drainSize    = 5 << 20
	maxDoublings = 6
	// maxCuts is how often in a row a download may break off without getting further.
	maxCuts = 5
	// listPageSize is the most that S3 gives.
	listPageSize = 1000
)

// A bucket is a Store in S3, or in a server that follows its protocol.
type bucket struct {
	*blob.Bucket
	patience  time.Duration
	doublings *atomic.Int32
	// listsOnlyFolders is set for Amazon's directory buckets, which take no other prefix.
	listsOnlyFolders bool
}

// OpenBucket returns the bucket at an s3 URL from Parse, for objects that are too large for a Store.
func OpenBucket(ctx context.Context, u *url.URL) (*blob.Bucket, error) {
	b, err := openClient(ctx, *u)
	if err != nil {
		return nil, err
	}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" { // The library would ignore it.
		b = blob.PrefixedBucket(b, prefix+"/")
	}
	return b, nil
}

func openBucket(ctx context.Context, u *url.URL, patience time.Duration) (Store, error) {
	b, err := OpenBucket(ctx, u)
	if err != nil {
		return nil, err
	}
	return bucket{b, patience, new(atomic.Int32), isDirectoryBucket(u)}, nil
}

func (b bucket) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > MaxSize {
		return ErrTooLarge
	}
	doublings, began := b.doublings.Load(), time.Now()
	drain := b.patience * time.Duration(len(data)) / drainSize
	err := untilSilent(ctx, b.patience+drain<<doublings, func(ctx context.Context) error {
		return b.WriteAll(ctx, name, data, &blob.WriterOptions{IfNotExist: true, ContentType: "application/octet-stream"})
	})
	switch {
	case gcerrors.Code(err) == gcerrors.FailedPrecondition:
		return ErrExists
	case errors.Is(err, errSilent):
		b.doublings.Store(min(doublings+1, maxDoublings))
	case err == nil && time.Since(began) < drain:
		b.doublings.Store(0)
	}
	return err
}

// A download is one Get.
type download struct {
	bucket
	name string
	data bytes.Buffer
	// cut is set if the last attempt failed after the reply had begun. The SDK repeats only those that fail before.
	cut bool
}

// errUnproven is a 404, which any gateway on the way may have sent.
var errUnproven = errors.New("the store answers that there is no such object")

// proveAbsence makes a call that may end in errUnproven, and returns ErrNotFound in place of that only if a listing lacks the name.
func (b bucket) proveAbsence(ctx context.Context, name string, call func() error) error {
	for range 2 { // The object may have been written since the first.
		if err := call(); !errors.Is(err, errUnproven) {
			return err
		}
		prefix := name
		if b.listsOnlyFolders {
			prefix, _ = path.Split(name)
		}
		if names, err := b.list(ctx, prefix); err != nil {
			return fmt.Errorf("%s: %w, but does not list its objects: %w", name, errUnproven, err)
		} else if !slices.Contains(names, name) {
			return ErrNotFound
		}
	}
	return fmt.Errorf("%s: %w, but lists it", name, errUnproven)
}

// unproven returns errUnproven for a 404, and any other error as it is.
func unproven(err error) error {
	if gcerrors.Code(err) == gcerrors.NotFound {
		return errUnproven
	}
	return err
}

func (b bucket) Get(ctx context.Context, name string) (data []byte, err error) {
	err = b.proveAbsence(ctx, name, func() error {
		data, err = b.get(ctx, name)
		return err
	})
	return data, err
}

func (b bucket) get(ctx context.Context, name string) ([]byte, error) {
	d := download{bucket: b, name: name}
	for cuts, furthest := 1, 0; ; cuts++ {
		err := untilSilent(ctx, b.patience, d.readRest)
		if d.data.Len() > furthest {
			cuts, furthest = 1, d.data.Len()
		}
		if !d.cut || cuts == maxCuts {
			return d.data.Bytes(), err
		}
	}
}

func (d *download) readRest(ctx context.Context) error {
	d.cut = false
	r, err := d.NewRangeReader(ctx, d.name, int64(d.data.Len()), -1, nil)
	if err != nil {
		return unproven(err)
	}
	defer r.Close()
	if r.Size() > MaxSize {
		return ErrTooLarge
	}
	if reply := new(s3.GetObjectOutput); r.As(reply) && reply.ContentRange == nil { // A server may ignore the range.
		d.data.Reset()
	}
	d.data.Grow(max(int(r.Size())-d.data.Len(), 0) + bytes.MinRead)
	_, err = d.data.ReadFrom(io.LimitReader(r, int64(MaxSize+1-d.data.Len())))
	if d.data.Len() > MaxSize { // The server did not say how long it is.
		return ErrTooLarge
	}
	d.cut = err != nil
	return err
}

func (b bucket) Exists(ctx context.Context, name string) (bool, error) {
	err := b.proveAbsence(ctx, name, func() error {
		return untilSilent(ctx, b.patience, func(ctx context.Context) error {
			_, err := b.Attributes(ctx, name)
			return unproven(err)
		})
	})
	return err == nil, unlessNotFound(err)
}

func (b bucket) List(ctx context.Context, folder string) ([]string, error) {
	names, err := b.list(ctx, folder)
	return slices.DeleteFunc(names, func(name string) bool { return name == folder }), err // Some tools store an empty object for a folder.
}

func (b bucket) list(ctx context.Context, prefix string) (names []string, err error) {
	for token := blob.FirstPageToken; len(token) > 0; {
		var page []*blob.ListObject
		err = untilSilent(ctx, b.patience, func(ctx context.Context) error {
			page, token, err = b.ListPage(ctx, token, listPageSize, &blob.ListOptions{Prefix: prefix, Delimiter: "/"})
			return err
		})
		if err != nil { // also io.EOF, which a dropped connection wraps
			return nil, err
		}
		for _, item := range page {
			names = append(names, item.Key)
		}
	}
	slices.Sort(names) // S3's directory buckets list in no order.
	return names, nil
}

func (b bucket) Delete(ctx context.Context, name string) error {
	return unlessNotFound(b.proveAbsence(ctx, name, func() error {
		return untilSilent(ctx, b.patience, func(ctx context.Context) error { return unproven(b.Bucket.Delete(ctx, name)) })
	}))
}

func unlessNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
