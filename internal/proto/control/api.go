// Package control is how workers and operators talk to the catalog.
package control

import (
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// MaxStepSize bounds a step's command and runs together.
const MaxStepSize = 4 << 20

var (
	// ErrUnavailable means that no leader answered in time. A step may or may not have been committed.
	ErrUnavailable = errors.New("the catalog is unavailable")
	// ErrBusy means that a step was not committed, because too much earlier work is not yet published, or space is short.
	ErrBusy = errors.New("the catalog is holding back ingestion")
	// ErrRefused means that the request is malformed, too large, or not allowed for this credential.
	ErrRefused = errors.New("the catalog refused the request")
)

// Sealing is what seals a cluster's entries and records. It never reaches a node.
type Sealing struct {
	Format index.Format
	Secret [32]byte
}

// A Step is one atomic write to the ledger.
type Step struct {
	// Source is who the step is for, such as a chain. Sources get equal shares of
	// the log, and steps of one source are proposed in the order they arrive.
	Source string
	// Command is for the Ledger to read.
	Command []byte
	// Runs are sealed entries. Their Generation is left 0, for the Ledger to decide.
	Runs []index.Run
}

// A Receipt says that a step is in the log. The step's effect shows
// once the published position reaches Position.
type Receipt struct {
	Position index.Position
	Reply    []byte // from the Ledger
}

// An Answer is the Ledger's reply to a query. It reflects every step that was
// committed, and every publication that was made, before the query was sent.
type Answer struct {
	Published index.Position
	Reply     []byte
}

// A Worker is one ingest process.
type Worker struct {
	Name string    `json:"name"`
	Mesh loop.Addr `json:"mesh"`
	URL  string    `json:"url"`
	Zone string    `json:"zone,omitempty"`
}

// A Joining is a worker's heartbeat.
type Joining struct {
	Worker
	// Program is set by the Client to version.Program. Release ab2859b0 sends none.
	Program uint64 `json:",omitempty"`
	// Settings are those that it follows, whether from the log or from its flags. Logged is the last Roster's Settings.
	Settings, Logged settings.Values `json:",omitempty"`
	// Stopping is set in the last one of a worker that stops in good order.
	Stopping bool `json:",omitempty"`
	// Failures lists the publishers that it cannot fetch from. It is for the other workers to read.
	Failures []byte `json:",omitempty"`
	// FailuresVersion is that of the last Roster that it has had.
	FailuresVersion uint64
	// StandsInFor counts, for each other worker, the chains that it fetches and that one cannot.
	StandsInFor map[string]int `json:",omitempty"`
	// Hanging names those of Roster.Absent whose URLs neither answer nor refuse it, in format ipni.
	Hanging []string `json:",omitempty"`
	// Harmless has the rest of Roster.Absent.
	Harmless map[string]string `json:",omitempty"`
	// Probing is set until it has tried those URLs once.
	Probing bool `json:",omitempty"`
	// Unreached and Reached are as Hanging and Harmless, for Roster.Workers. Both are empty in other formats.
	Unreached []string          `json:",omitempty"`
	Reached   map[string]string `json:",omitempty"`
	// Stalled names those of Unreached whose URLs do answer a small request.
	Stalled []string `json:",omitempty"`
	// DiskHangs is set while a call of its file system is overdue.
	DiskHangs bool `json:",omitempty"`
	// NotesFail is set while it cannot store its notes for another reason.
	NotesFail bool `json:",omitempty"`
	// StepsLost is set by the Client while large messages pass to and from no member.
	StepsLost bool `json:",omitempty"`
	// Memo is the last Roster's Memo that it has stored.
	Memo Memo `json:",omitzero"`
	// Origins has the Roster.Origin of each index for which it has noted publishers.
	Origins []uint64 `json:",omitempty"`
	// Ingested lists, while the index is closed, the publishers whose chains it has ever read for that index.
	// IngestedFor is then the index's Roster.Origin, also if the list is empty.
	Ingested    []string `json:",omitempty"`
	IngestedFor uint64   `json:",omitempty"`
	// Recalled is the Roster.Cluster that it has also told where those chains were served, and how far it had followed them.
	Recalled uint64 `json:",omitempty"`
}

// A Roster is what a worker needs to take its share of the publishers.
type Roster struct {
	// Cluster is the cluster's ID, and Origin the one that it had before any restore.
	Cluster, Origin         uint64
	Sealing                 Sealing
	Published, Acknowledged index.Position
	// ClusterVersion is as in package version. It is 0 from a leader of release ab2859b0.
	ClusterVersion uint64 `json:",omitempty"`
	// Settings are those in the log.
	Settings settings.Values `json:",omitempty"`
	// Inherited has a position for each earlier cluster of this index, oldest first: how much of its log the next was restored with.
	Inherited []index.Position `json:",omitempty"`
	// Ancestors has those clusters' IDs, with 0 for one that is not known.
	Ancestors []uint64 `json:",omitempty"`
	// ArchiveWriter changes when the catalog is restored from its archive, which may lack steps that were not yet published.
	ArchiveWriter uint64 `json:",omitempty"`
	// Workers are those heard from lately, by name. One whose steps are lost is left out, unless that is so of all.
	Workers []Worker
	// Absent has the URLs of the workers that are down or have stopped, by name.
	Absent map[string]string `json:",omitempty"`
	// Stuck has the URLs of those that are left out of Workers, by name.
	Stuck map[string]string `json:",omitempty"`
	// StepsLost echoes the Joining.
	StepsLost bool `json:",omitempty"`
	// Failures has each worker's, by name. It is left out if the worker that asks has had this FailuresVersion.
	Failures        map[string][]byte `json:",omitempty"`
	FailuresVersion uint64
	// Stalled says why nothing is being acknowledged, or is empty.
	Stalled string
	// Lookups counts those that nodes have told this leader of, and SlowLookups those that ingestion should yield to.
	Lookups, SlowLookups uint64
	// StepEntries, unless 0, is the most that one step should add, so that it puts few lookups in doubt.
	StepEntries int
	// Memo is for the worker to keep on its disk.
	Memo Memo `json:",omitzero"`
	// Closed is as in Status.
	Closed bool `json:",omitempty"`
	// Ingested is that of all workers but those that IngestedUnknown names. Both are only for the admin credential, while the index is closed.
	Ingested        []string `json:",omitempty"`
	IngestedUnknown []string `json:",omitempty"`
}

// Rules are a version of the Ledger's logic, and the limits that go with it.
type Rules struct {
	Version uint64
	// Limits is for the Ledger to read.
	Limits []byte
}

// Tombstones keep a removed context's metadata in the log for a while, in format ipni.
type Tombstones struct {
	// Left is whether removals leave them now. Switch is the command of a step that changes that, or nil if the rules have none.
	Left   bool
	Switch []byte
}

// A Ledger gives steps and queries their meaning. Every member runs it, off the
// loop, and must reach the same state from the same log. It keeps all its state
// in the table, under table.LedgerSpace. Query runs at the same time as Apply.
type Ledger interface {
	// Check returns an error if t is in a format that Apply and Query cannot read.
	Check(t table.Reader) error
	// Rules returns the newest rules that this program can follow.
	Rules() Rules
	// Adopt makes later steps follow rules from the log, whose version is at most that of Rules.
	Adopt(t table.Writer, rules Rules) error
	// Apply carries out a step that a holder of the given role sent. A malformed or
	// outdated step changes nothing, and says so in its reply.
	Apply(t table.Writer, sealing Sealing, at index.Position, by auth.Role, step Step) Outcome
	// Reads lists keys that Apply will probably get for a command, and that may not be cached. It decides nothing, so t may lag behind the log.
	Reads(t table.Reader, command []byte) [][]byte
	// Updates reports whether a worker's command may give nodes records to store, even without entries.
	Updates(command []byte) bool
	// Upkeep returns the command of a step that the catalog's leader should send for the ledger's own sake, or
	// nil. Settled has been acknowledged for long enough that the status of what came before it is no longer awaited.
	// Urgent steps change what lookups return. The others can take their time. A conversion goes on only with mayConvert.
	Upkeep(t table.Reader, settled index.Position, mayConvert bool) (command []byte, urgent bool)
	// LostSteps reports whether a restore has lost steps, and upkeep has yet to put that in the log. No worker's step may come before then.
	LostSteps(t table.Reader) bool
	// LoseOrder returns the command that puts such a loss in the log, or nil if one is there, or the rules have none.
	LoseOrder(t table.Reader) []byte
	// Settings returns those that the operator has put in the log. Only an operator's step changes them.
	Settings(t table.Reader) settings.Values
	// Tombstones tells whether removals leave any.
	Tombstones(t table.Reader) Tombstones
	// DeniedProviders lists, in order, the numbers of those that the operator has denied.
	DeniedProviders(t table.Reader) []index.ProviderNumber
	// SmallContexts tells what those may take of the nodes' disks.
	SmallContexts(t table.Reader) SmallContexts
	// Query reads t, of whose steps lookups show those through published. It fails for a malformed query.
	Query(t table.Reader, published, acknowledged index.Position, query []byte) (reply []byte, err error)
}

// SmallContexts describes the contexts whose record is stored beside each of their entries.
type SmallContexts struct {
	// Entries and RecordSize are the most that a new one has.
	Entries, RecordSize uint64
	// Converting is set while earlier contexts are judged by that limit. Judged of the live Contexts have been.
	Converting       bool
	Judged, Contexts uint64
	// Added is about what all conversions so far add to one copy of the index. AddedEach is the highest mean for a context in any of their steps.
	Added, AddedEach uint64
}

// An Outcome is what a step did.
type Outcome struct {
	Reply []byte
	// Change is the net effect on records, and any runs that the step itself lacks. Its Position and Map are left unset.
	Change index.Change
	// Generations holds the generation of each of the step's runs, or 0 to drop
	// that run. If it is empty, all are dropped.
	Generations []index.Generation
}
