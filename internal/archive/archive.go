// Package archive keeps a cluster's log, and copies of its state, in an object store. FORMAT.md has the formats.
//
// The log is a chain of numbered segments, each created only if its name is free. A copy is a folder of parts, and
// counts once it has a manifest. Restoring takes a copy and the log since. No object ever changes.
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
)

// readAhead is how many objects are fetched at once. Most segments are small, so round trips set the pace.
const readAhead = 16

// A Damage names an object that is missing, or is not what belongs in its place. Other errors are the store's.
type Damage struct {
	Object  string
	Problem string
}

func (d *Damage) Error() string { return fmt.Sprintf("archive object %s %s", d.Object, d.Problem) }

const missing = "is missing"

func damage(object, format string, args ...any) error {
	return &Damage{object, fmt.Sprintf(format, args...)}
}

// IsDamage reports whether err wraps a Damage.
func IsDamage(err error) bool {
	_, is := errors.AsType[*Damage](err)
	return is
}

// unanswered wraps a store's failure to read, which says nothing of its objects.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// IsUnanswered reports whether an error is such a failure.
func IsUnanswered(err error) bool {
	_, is := errors.AsType[unanswered](err)
	return is
}

func isMissing(err error) bool {
	d, is := errors.AsType[*Damage](err)
	return is && d.Problem == missing
}

// An Archive is one cluster's objects in a store. It is safe for concurrent use.
type Archive struct {
	// Now and Random are replaced by a simulation.
	Now    func() time.Time
	Random func() uint64

	// store refuses a folder that has no log, such as a bare mount point. bare is the same without that check, for founding an archive.
	store, bare objects.Store
	cluster     uint64
	// catalogKey is nil on a node.
	catalogKey, nodeKey *Key
}

// New returns the archive in a store. It opens no object before OfCatalog, OfNode or Unlock.
func New(store objects.Store) Archive {
	return Archive{Now: time.Now, Random: secretRandom, store: objects.Marked(store, logFolder), bare: store}
}

// Cluster returns the ID that the archive was opened for.
func (a Archive) Cluster() uint64 { return a.cluster }

// founding returns the same archive for use before it has a log.
func (a Archive) founding() Archive {
	a.store = a.bare
	return a
}

func secretRandom() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:])
}

// errTaken reports that another object has the name.
var errTaken = errors.New("another process has written it")

// put stores an object, and returns its checksum.
func (a Archive) put(ctx context.Context, name string, b body) ([]byte, error) {
	data, err := a.encode(name, b)
	if err != nil {
		return nil, err
	}
	err = a.store.Create(ctx, name, data)
	if errors.Is(err, objects.ErrExists) {
		// The store's client repeats a write whose reply was lost. And after S3's 409, the rival may have failed too.
		var there []byte
		if there, err = a.store.Get(ctx, name); err == nil && !bytes.Equal(there, data) {
			err = errTaken
		}
	}
	if err != nil {
		return nil, fmt.Errorf("write archive object %s: %w", name, err)
	}
	return bytes.Clone(checksumOf(data)), nil
}

// again is added to the name of a damaged object to give that of its replacement.
const again = "-again"

// replaceable reports whether an object has a fixed name. Any other is replaced by making a new copy.
func replaceable(name string) bool {
	return strings.HasPrefix(name, logFolder) || strings.HasPrefix(name, keysFolder)
}

// putAgain is put for a name that may have a damaged object. That stays, and get passes over it.
func (a Archive) putAgain(ctx context.Context, name string, b body) ([]byte, error) {
	sum, err := a.put(ctx, name, b)
	if errors.Is(err, errTaken) {
		if _, failure := a.read(ctx, name); IsDamage(failure) && !isMissing(failure) {
			return a.putAgain(ctx, name+again, b)
		}
	}
	return sum, err
}

// get returns an object, or its replacement if it is damaged.
func (a Archive) get(ctx context.Context, name string) (object, error) {
	o, err := a.read(ctx, name)
	if IsDamage(err) && !isMissing(err) && replaceable(name) {
		if replacement, failure := a.get(ctx, name+again); !isMissing(failure) {
			replacement.name = name
			return replacement, failure
		}
	}
	return o, err
}

// read takes no single reply for proof of Damage. A gateway may answer 404 for an object that is there, or end a reply early.
func (a Archive) read(ctx context.Context, name string) (object, error) {
	o, err := a.readOnce(ctx, name)
	if !IsDamage(err) {
		return o, err
	}
	if o, err = a.readOnce(ctx, name); !isMissing(err) {
		return o, err
	}
	switch listed, listErr := a.listed(ctx, name); {
	case listErr != nil:
		return o, fmt.Errorf("archive object %s seems to be missing: %w", name, listErr)
	case !listed:
		return o, err
	}
	if o, err = a.readOnce(ctx, name); isMissing(err) { // It may have been written meanwhile.
		err = fmt.Errorf("the store lists archive object %s, but answers that there is none", name)
	}
	return o, err
}

func (a Archive) readOnce(ctx context.Context, name string) (object, error) {
	switch data, err := a.store.Get(ctx, name); {
	case errors.Is(err, objects.ErrNotFound):
		return object{}, damage(name, missing)
	case errors.Is(err, objects.ErrTooLarge):
		return object{}, damage(name, "is larger than any that Hushdex writes")
	case err != nil:
		return object{}, unanswered{fmt.Errorf("read archive object %s: %w", name, err)}
	default:
		return a.decode(name, data)
	}
}

// exists reports false only if a listing lacks the object.
func (a Archive) exists(ctx context.Context, name string) (bool, error) {
	switch exists, err := a.store.Exists(ctx, name); {
	case err != nil:
		return false, unanswered{fmt.Errorf("look at the archive: %w", err)}
	case exists:
		return true, nil
	}
	return a.listed(ctx, name)
}

func (a Archive) listed(ctx context.Context, name string) (bool, error) {
	folder, _ := path.Split(name)
	names, err := a.list(ctx, folder)
	return slices.Contains(names, name), err
}

func (a Archive) list(ctx context.Context, folder string) ([]string, error) {
	names, err := a.store.List(ctx, folder)
	if err != nil {
		return nil, unanswered{fmt.Errorf("list %s in the archive: %w", folder, err)}
	}
	return names, nil
}

// getAll yields count objects in order, and ends at the first error.
func (a Archive) getAll(ctx context.Context, count uint64, name func(i uint64) string) iter.Seq2[object, error] {
	type result struct {
		object
		err error
	}
	return func(yield func(object, error) bool) {
		var fetching sync.WaitGroup
		defer fetching.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var ahead []chan result
		for asked := uint64(0); asked < count || len(ahead) > 0; ahead = ahead[1:] {
			for ; asked < count && len(ahead) < readAhead; asked++ {
				next, done := name(asked), make(chan result, 1)
				ahead = append(ahead, done)
				fetching.Go(func() {
					o, err := a.get(ctx, next)
					done <- result{o, err}
				})
			}
			if r := <-ahead[0]; !yield(r.object, r.err) || r.err != nil {
				return
			}
		}
	}
}
