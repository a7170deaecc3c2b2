// Package objects stores named objects that never change, in a folder or in an S3 bucket.
package objects

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"strings"
)

// MaxSize bounds an object, and so the memory that reading one takes.
const MaxSize = 32 << 20

var (
	// ErrExists reports that a name is taken, or that another writer is taking it at this moment.
	ErrExists = errors.New("an object of this name exists")
	// ErrNotFound reports that the store has shown that it has no such object. A 404 alone does not show that.
	ErrNotFound = errors.New("there is no such object")
	// ErrTooLarge reports an object of more than MaxSize bytes.
	ErrTooLarge = fmt.Errorf("the object is larger than %d bytes", MaxSize)
)

// A Store holds objects under names such as "log/000000/001/234". It is safe for concurrent use.
// Once Create or Delete has succeeded, every later call of any process sees the result.
type Store interface {
	// Create stores a whole object durably, or fails with ErrExists. Of several that create one name, at most
	// one succeeds. After any error, even ErrExists, the object may have been stored all the same. data must never change.
	Create(ctx context.Context, name string, data []byte) error
	// Get returns an object, or ErrNotFound.
	Get(ctx context.Context, name string) ([]byte, error)
	Exists(ctx context.Context, name string) (bool, error)
	// List returns the whole names of what is directly in a folder, in order. Those of folders end with a slash,
	// and such a folder may be empty. A folder that does not exist is empty.
	List(ctx context.Context, folder string) ([]string, error)
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, name string) error
	Close() error
}

// Open returns the store at file:///PATH or s3://BUCKET[/PREFIX]. It neither contacts nor changes it.
func Open(ctx context.Context, location string) (Store, error) {
	u, err := Parse(location)
	if err != nil {
		return nil, err
	}
	if u.Scheme == "file" {
		return newCancellable(folder{dir: filepath.Clean(u.Path), volumes: new(volumes)}), nil
	}
	return openBucket(ctx, u, defaultPatience)
}

// Parse checks the form of a store's URL. Its errors do not repeat the URL, which may hold a password by mistake.
func Parse(location string) (*url.URL, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil || u.Fragment != "":
	case u.User != nil:
		return nil, errors.New("an archive's URL takes no user or password: use the usual AWS settings, such as AWS_ACCESS_KEY_ID")
	case u.Scheme == "file" && u.Host == "" && u.RawQuery == "" && filepath.IsAbs(u.Path), u.Scheme == "s3" && u.Host != "":
		return u, nil
	}
	return nil, errors.New("an archive's URL is file:///PATH, with an absolute path, or s3://BUCKET[/PREFIX]")
}

// Overlap reports whether one store lies within another, by their URLs. It is false if either is malformed.
func Overlap(first, second string) bool {
	a, errA := Parse(first)
	b, errB := Parse(second)
	if errA != nil || errB != nil || a.Host != b.Host {
		return false
	}
	folder := func(u *url.URL) string { return strings.TrimSuffix(path.Clean("/"+u.Path), "/") + "/" }
	return strings.HasPrefix(folder(a), folder(b)) || strings.HasPrefix(folder(b), folder(a))
}
