package objects

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"
)

const (
	// The AWS SDK tries each request three times, but never gives up on one that hangs.
	// So a call gets callTimeout, and a second more for each slowestRate bytes.
	callTimeout = 10 * time.Second
	slowestRate = 512 << 10
	// listPageSize is the most that S3 gives.
	listPageSize = 1000
	// checksumOption is turned off, since the SDK logs every reply without a checksum. An archive's objects have their own.
	checksumOption = "response_checksum_validation"
)

// A bucket is a Store in S3, or in a server that follows its protocol.
type bucket struct{ *blob.Bucket }

func openBucket(ctx context.Context, u *url.URL) (Store, error) {
	if query := u.Query(); !query.Has(checksumOption) {
		query.Set(checksumOption, "when_required")
		u.RawQuery = query.Encode()
	}
	b, err := new(s3blob.URLOpener).OpenBucketURL(ctx, u)
	if err != nil {
		return nil, err
	}
	var client *s3.Client
	if b.As(&client) && client.Options().Region == "" { // Every request would fail, saying only that a DNS name is not valid.
		return nil, errors.Join(errors.New("the bucket's region is not known: set AWS_REGION"), b.Close())
	}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" { // The library would ignore it.
		b = blob.PrefixedBucket(b, prefix+"/")
	}
	return bucket{b}, nil
}

func timeFor(size int64) time.Duration {
	return callTimeout + time.Duration(size)*time.Second/slowestRate
}

func (b bucket) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > MaxSize {
		return ErrTooLarge
	}
	ctx, cancel := context.WithTimeout(ctx, timeFor(int64(len(data))))
	defer cancel()
	err := b.WriteAll(ctx, name, data, &blob.WriterOptions{IfNotExist: true, ContentType: "application/octet-stream"})
	if gcerrors.Code(err) == gcerrors.FailedPrecondition {
		return ErrExists
	}
	return err
}

func (b bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.AfterFunc(callTimeout, cancel)
	defer deadline.Stop()
	r, err := b.NewReader(ctx, name, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer r.Close()
	if r.Size() > MaxSize {
		return nil, ErrTooLarge
	}
	deadline.Reset(timeFor(r.Size()))
	data := bytes.NewBuffer(make([]byte, 0, max(r.Size(), 0)+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(r, MaxSize+1))
	if err == nil && data.Len() > MaxSize { // The server did not say how long it is.
		err = ErrTooLarge
	}
	return data.Bytes(), err
}

func (b bucket) Exists(ctx context.Context, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.Bucket.Exists(ctx, name)
}

func (b bucket) List(ctx context.Context, folder string) (names []string, err error) {
	for token := blob.FirstPageToken; len(token) > 0; {
		var page []*blob.ListObject
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		page, token, err = b.ListPage(ctx, token, listPageSize, &blob.ListOptions{Prefix: folder, Delimiter: "/"})
		cancel()
		if err != nil { // also io.EOF, which a dropped connection wraps
			return nil, err
		}
		for _, item := range page {
			if item.Key != folder { // Some tools store an empty object for a folder.
				names = append(names, item.Key)
			}
		}
	}
	slices.Sort(names) // S3's directory buckets list in no order.
	return names, nil
}

func (b bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := b.Bucket.Delete(ctx, name); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}
