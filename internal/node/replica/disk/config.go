// Package disk is all of a node that belongs to one copy of its data: the store and the write-ahead log, and the
// state machines that follow the log into them, repair them and watch their health. A node that has to
// start again drops the whole Disk, so no late job can touch the next one.
//
// A slice of the log goes first to the write-ahead log, and is reported. It enters the store only once it is published.
// So the store needs no versions, and what is not yet stored serves only to tell which answers are in doubt.
package disk

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/replica/repair"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Config is what a node's disks have in common.
type Config struct {
	// NewID is random, and new for each call of Load.
	NewID uint64
	// Name is the node's, as its files have it.
	Name      string
	FS        vfs.FS
	Dir       string
	OpenStore func(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error)
	// Reserve is set for a node that may be given shards, and so keeps a health.Reserve.
	Reserve bool
	// Capacity is the most bytes that the node may store, or 0 for all of its disk.
	Capacity uint64

	Env       loop.Env
	Logger    *slog.Logger
	Metrics   *Metrics
	Catalog   *contact.Catalog
	Sources   repair.Sources
	Archive   *archival.Reader
	Pacer     *pace.Pacer
	Estimator *Estimator
	Warmup    *Warmup
	Node      Node
}

// A Node is told what happens to its disk, on the loop.
type Node struct {
	// Show must let lookups see a new Snapshot. The last one's view may be released when it returns.
	Show func()
	// Stored is called after each write to the store has been shown.
	Stored func()
	// Report must tell the leader where the node stands.
	Report func(replication.LeaseRequest)
	// Release must hand back the lease, since the position that the node reports is about to fall.
	Release func()
	// Advance must call Disk.Advance, since some work has ended.
	Advance func()
	// Replace must retire and close the disk, and put the one that Load returns to use.
	Replace func(Replacement)
}

// Reopen opens the data as it is, after the node has run without it.
var Reopen = Replacement{recovered: true}

// A Replacement says how to load a disk. The zero value opens the data as it is.
type Replacement struct {
	// empty deletes the data first, and from, unless it is nil, is where to copy it from.
	empty bool
	from  *repair.Start
	// recovered is set if the node has run without the data.
	recovered bool
}
