// Package logtest gives the parts of a leader a log and a clock that a test controls.
package logtest

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Cluster is the ID of a Log's cluster, and Epoch that of every leader.
const (
	Cluster replication.ClusterID = 7
	Epoch   replication.Epoch     = 2
)

// A Log is that of a member which has run for an hour, and has just begun to lead.
type Log struct {
	*logstate.Leader
	// Clock is what Now returns.
	Clock time.Duration
	// Full makes proposals fail.
	Full bool
	// OnCommit is called with each record that is committed.
	OnCommit func(record any)

	readers  []logstate.Readers
	proposed [][]byte
}

// New returns a log with a published map of so many groups, whose nodes are a1, b1, c1, a2 and so on. Its members are m1, m2 and m3.
func New(groups int, readers ...logstate.Readers) *Log {
	l := &Log{Clock: time.Hour, OnCommit: func(any) {}, readers: readers}
	l.Leader = &logstate.Leader{
		View: &logstate.View{Checkpoints: logstate.Checkpoints{{}}}, Epoch: Epoch, Since: l.Clock,
		Now: func() time.Duration { return l.Clock }, Random: rand.New(rand.NewPCG(1, 1)).Uint64, Propose: l.propose,
		Members:      func() []loop.Addr { return []loop.Addr{"m1", "m2", "m3"} },
		HoldsVersion: func(control.Process) bool { return false },
		BytesSince:   func(at index.Position) int64 { return int64(l.Committed-at) << 10 }, Log: slog.New(slog.DiscardHandler),
	}
	l.Append(logstate.Founding{Cluster: Cluster, Sealing: control.Sealing{Format: index.Compact}}.Encode())
	l.Append(logstate.EncodeRules(control.Rules{Version: 1}))
	if groups > 0 {
		l.Append(logstate.Remap{Epoch: Epoch, Map: evenMap(groups)}.Encode())
		l.Publish()
	}
	return l
}

func evenMap(groups int) *index.Map {
	m := &index.Map{Version: 1, Format: index.Compact}
	for i := range groups {
		g := index.Group{ID: index.GroupID(i + 1)}
		for _, zone := range "abc" {
			g.Nodes = append(g.Nodes, node(fmt.Sprintf("%c%d", zone, g.ID)))
		}
		span := index.Span{First: index.Slot(i << 16 / groups), Last: index.Slot((i+1)<<16/groups - 1)}
		m.Groups, m.Shards = append(m.Groups, g), append(m.Shards, index.Shard{Span: span, Owner: g.ID})
	}
	return m
}

func node(name string) index.Node { return index.Node{Name: name, Zone: name[:1], Mesh: name} }

func (l *Log) propose(record []byte) (index.Position, bool) {
	if l.Full {
		return 0, false
	}
	l.proposed = append(l.proposed, record)
	return l.Committed + index.Position(len(l.proposed)), true
}

// CommitAll commits and applies what has been proposed, and returns how many records that was.
func (l *Log) CommitAll() (count int) {
	for ; len(l.proposed) > 0; count++ {
		record, err := logstate.Decode(l.proposed[0], l.readers...)
		if err != nil {
			panic(err)
		}
		l.proposed = l.proposed[1:]
		l.Commit(l.Committed+1, record)
		if l.Applied = l.Committed; l.Head == l.Applied {
			l.AddCheckpoint(logstate.Checkpoint{At: l.Head, Digest: replication.Digest(l.Head)})
		}
		l.OnCommit(record)
	}
	return count
}

// Append commits a record, after any that were proposed, and returns its position.
func (l *Log) Append(record []byte) index.Position {
	l.proposed = append(l.proposed, record)
	l.CommitAll()
	return l.Committed
}

// AppendStep commits an empty step.
func (l *Log) AppendStep() index.Position {
	return l.Append(logstate.EncodeStep(Epoch, auth.Ingest, control.Step{}.Append(nil)))
}

// Publish commits a publication of all that is committed.
func (l *Log) Publish() { l.Append(logstate.Publication{Published: l.Head}.Encode()) }

// Report returns one from a complete node that has the log through a position. Reports of one name have one incarnation, and rising serials.
func (l *Log) Report(name string, durable index.Position) replication.Report {
	l.Clock++
	id := uint64(crc32.ChecksumIEEE([]byte(name)))
	return replication.Report{
		Node: node(name), Cluster: Cluster, Incarnation: replication.Incarnation(id), HostLocks: replication.HostLocks{id, id}, Serial: uint64(l.Clock),
		LeaseRequest: replication.RequestLease, Durable: replication.Mark{Position: durable, Epoch: l.Mark(min(durable, l.Head)).Epoch},
		MapVersion: l.MapVersion, HoldsOwned: true, Panel: replication.PanelReport{Process: replication.ProcessID(id)},
	}
}

// Rows is a table in memory that can be written.
type Rows struct{ table.Rows }

// Set implements table.Writer.
func (r Rows) Set(key, value []byte) { r.Rows[string(key)] = slices.Clone(value) }

// Delete implements table.Writer.
func (r Rows) Delete(key []byte) { delete(r.Rows, string(key)) }

// DeleteRange implements table.Writer.
func (r Rows) DeleteRange(first, end []byte) {
	maps.DeleteFunc(r.Rows, func(key string, _ []byte) bool { return key >= string(first) && key < string(end) })
}
