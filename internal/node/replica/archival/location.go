// Package archival is a node's use of the cluster's archive. An Uploader writes the pages that repair would send to another
// node. A Reader is a source of those pages for repair, and of the log since they were read.
package archival

import (
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// ErrNoArchive is why a node cannot use one.
var ErrNoArchive = errors.New("it was started without --archive")

// A Location is how a node reaches archives. With the zero value, it reaches none.
type Location struct {
	// Open returns the archive at a URL, or the node's own if that is empty. It is called off the loop.
	Open func(url string) (archive.Archive, error)
	// Context ends when the node stops, and with it all calls to the store.
	Context context.Context
}

// work runs a job off the loop, and then done.
func (l Location) work(env loop.Env, q loop.Queue, access *archivepb.Access, job func(context.Context, archive.Archive) error, done func(error)) {
	err := ErrNoArchive
	env.Work(q, func() {
		var opened archive.Archive
		if l.Open != nil {
			opened, err = l.Open(access.GetUrl())
		}
		if err == nil {
			err = job(l.Context, opened.OfNode(access))
		}
	}, func() { done(err) })
}

// recordsKey and entriesKey return what an archived page is found by.
func recordsKey(m replication.RecordsRequest) []byte {
	m.Request = replication.Request{}
	return replication.Encode(m)
}

func entriesKey(m replication.EntriesRequest) []byte {
	m.Request = replication.Request{}
	return replication.Encode(m)
}
