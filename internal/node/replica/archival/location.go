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

// A Location is the archive that a node was started with. It is zero if there is none.
type Location struct {
	Archive *archive.Archive
	// Context ends when the node stops, and with it all calls to the store.
	Context context.Context
}

// work runs a job off the loop, and then done.
func (l Location) work(env loop.Env, q loop.Queue, access *archivepb.Access, job func(context.Context, archive.Archive) error, done func(error)) {
	err := ErrNoArchive
	env.Work(q, func() {
		if l.Archive != nil {
			err = job(l.Context, l.Archive.OfNode(access))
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
