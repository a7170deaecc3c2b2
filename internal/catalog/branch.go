package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A Branch turns a table that was replayed up to some position into a separate cluster's. It extends the log as a leader
// would, and publishes all of it. That is safe since all nodes start empty, and answer only once they have come that far.
type Branch struct {
	Ledger  control.Ledger
	Cluster replication.ClusterID
	Epoch   replication.Epoch
	// Inherited is zero, unless the branch is to take the original's place.
	Inherited Inheritance
	// Archive is given each new entry.
	Archive func(*archive.Entry) error

	// maps, Notes and losses are from the original's later log, which ends at originalEnd.
	maps        []laterMap
	Notes       []lineage.Note
	losses      []logstate.RowRecord
	originalEnd index.Position
}

// ErrRefused starts the error of a step that is in a Branch's log, and has changed nothing.
var ErrRefused = errors.New("the ledger refuses it")

type laterMap struct {
	version uint64
	keys    index.OHTTPKeys
	readers index.Readers
}

// TakeLater takes the next entry that the branch leaves out, and returns its record.
func (b *Branch) TakeLater(at index.Position, data []byte) (any, error) {
	record, err := decodeRecord(data)
	if remap, is := record.(logstate.Remap); is {
		b.maps = append(b.maps, laterMap{remap.Map.Version, remap.Map.OHTTP, remap.Map.Readers})
	}
	if note := noteIn(data, record); note != nil {
		b.Notes = append(b.Notes, *note)
	}
	if row, is := record.(logstate.RowRecord); is && lineage.AboutLostCommands(row) {
		b.losses = append(b.losses, row)
	}
	b.originalEnd = at
	return record, err
}

func (b *Branch) append(draft raftlog.Draft, record []byte) (result appliedEntry, _ error) {
	entry := &archive.Entry{Data: record}
	err := draft.Extend(record, func(e raftlog.Entry, t table.Writer) (err error) {
		if result, err = applyEntry(b.Ledger, e, t); err == nil {
			entry.Term = e.Term
			entry.Change, err = archiving.ChangeOf(e, t)
		}
		return err
	})
	if err != nil {
		return result, err
	}
	return result, b.Archive(entry)
}

func (b *Branch) appendStep(draft raftlog.Draft, by auth.Role, command []byte) error {
	result, err := b.append(draft, logstate.EncodeStep(b.Epoch, by, control.Step{Command: command}.Append(nil)))
	if err == nil && len(result.reply) > 0 {
		err = fmt.Errorf("%w: %q", ErrRefused, result.reply)
	}
	return err
}

// StartRules comes first. It starts this program's rules, without which the ledger takes no new step.
func (b *Branch) StartRules(draft raftlog.Draft) error {
	var state logstate.State
	err := draft.Rehearse(func(t table.Writer) (err error) {
		state, err = logstate.Read(t)
		return err
	})
	if rules := b.Ledger.Rules(); err == nil && state.Rules < rules.Version {
		_, err = b.append(draft, logstate.EncodeRules(rules))
	}
	return err
}

// Command gives an operator's command again.
func (b *Branch) Command(draft raftlog.Draft, command []byte) error {
	return b.appendStep(draft, auth.Admin, command)
}

// Announce gives a worker's announce.
func (b *Branch) Announce(draft raftlog.Draft, command []byte) error {
	return b.appendStep(draft, auth.Ingest, command)
}

// Publish completes what the commands have begun, and publishes that with a shard map that has the original's newest keys.
// It has no addresses, so that neither nodes nor readers turn to the original's nodes.
func (b *Branch) Publish(draft raftlog.Draft) error {
	var shards *index.Map
	for urgent := true; urgent; {
		var command []byte
		err := draft.Rehearse(func(t table.Writer) error {
			command, urgent = b.Ledger.Upkeep(t, 0, false)
			return logstate.LoadRow(t, logstate.MapKey, &shards, index.ReadMap)
		})
		if err == nil && urgent {
			err = b.appendStep(draft, auth.Catalog, command)
		}
		if err != nil {
			return err
		}
	}
	newest := laterMap{shards.Version, shards.OHTTP, shards.Readers}
	for _, m := range b.maps {
		if m.version > newest.version { // or else it lost a race between leaders
			newest = m
		}
	}
	for _, g := range shards.Groups {
		for i := range g.Nodes {
			g.Nodes[i].Mesh, g.Nodes[i].URL = "", ""
		}
		for i := range g.Leavers {
			g.Leavers[i].Mesh, g.Leavers[i].URL = "", ""
		}
	}
	shards.Name, shards.Readers = b.Inherited.Name, newest.readers.Restored()
	result, err := b.append(draft, logstate.Remap{Epoch: b.Epoch, Map: placement.WithKeys(shards, newest.keys)}.Encode())
	if head := result.checkpoint; err == nil {
		_, err = b.append(draft, logstate.Publication{Published: head.At, Oldest: head.At, Digest: head.Digest}.Encode())
	}
	return err
}

// Separate follows Publish. It gives the table the new cluster's ID, and drops all that it knows of the original's processes.
// acceptLoss is the operator's word that the original may have had further commands.
func (b *Branch) Separate(t table.Writer, acceptLoss bool) (err error) {
	for _, note := range b.Notes {
		err = cmp.Or(err, note.Apply(t))
	}
	for _, loss := range b.losses {
		err = cmp.Or(err, loss.Apply(t))
	}
	original, lineageErr := lineage.Read(t)
	s, stateErr := logstate.Read(t)
	unsettled, unsettledErr := lineage.ReadUnsettled(t, t)
	var dropped [][]byte
	space := []byte{table.CatalogSpace}
	t.Scan(space, table.PrefixEnd(space), func(key, _ []byte) bool {
		if !logstate.DescribesChanges(key) {
			dropped = append(dropped, bytes.Clone(key))
		}
		return true
	})
	for _, key := range dropped {
		t.Delete(key)
	}
	original.Head, s.Cluster = max(original.Head, b.originalEnd), b.Cluster
	original.Branch(t, acceptLoss)
	b.Inherited.applyURLs(t)
	t.Set(logstate.StateKey, s.Encode())
	return cmp.Or(err, lineageErr, stateErr, unsettledErr, unsettled.KeepLost(t))
}
