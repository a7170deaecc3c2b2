package control

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// An ArchiveState says whether publishing waits for an archive.
type ArchiveState string

// The states of an archive.
const (
	NoArchive       ArchiveState = "none"
	ArchiveAttached ArchiveState = "attached"
	ArchiveDetached ArchiveState = "detached"
)

// ArchiveStatus describes the cluster's archive.
type ArchiveStatus struct {
	State ArchiveState `json:"state"`
	// URL is the one that the member was started with.
	URL string `json:"url,omitempty"`
	// Archived is how far an attached archive has the changes up to Status.Committed. Lag is how long the next change has waited for it.
	Archived index.Position `json:"archived,omitempty"`
	Lag      time.Duration  `json:"lag_ns"`
	// TableCopied is when the newest whole copy of the catalog's table was finished, or zero if none is known.
	TableCopied time.Time `json:"table_copied,omitzero"`
	// IndexCopied is the same for the nodes' entries. While Copying is set, a new copy has CopiedPercent of the slots.
	IndexCopied   time.Time `json:"index_copied,omitzero"`
	Copying       bool      `json:"copying,omitempty"`
	CopiedPercent int       `json:"copied_percent,omitempty"`
	// Unmarked is set while a detached archive is not known to say so itself.
	Unmarked bool     `json:"unmarked,omitempty"`
	Problems []string `json:"problems,omitempty"`
}

// A Verification is the result of reading all that a restore from the archive would.
type Verification struct {
	// Done is false, and all else zero, until the reading has ended.
	Done bool `json:"done"`
	// Problem says why a restore would not work, or is empty.
	Problem     string         `json:"problem,omitempty"`
	Objects     uint64         `json:"objects,omitempty"`
	Through     index.Position `json:"through,omitempty"`
	TableCopied time.Time      `json:"table_copied,omitzero"`
	// IndexCopied is zero if the log alone has all entries.
	IndexCopied time.Time `json:"index_copied,omitzero"`
	// Unanswered is set if the Problem is only that the store could not be read.
	Unanswered bool `json:"unanswered,omitempty"`
	// PastProblem says why a restore to some earlier time would not work, or is empty.
	PastProblem string `json:"past_problem,omitempty"`
	// SpareProblem names damage to a copy that no restore needs, or is empty.
	SpareProblem string `json:"spare_problem,omitempty"`
}

// A Snapshot says how far a new copy of the nodes' entries is.
type Snapshot struct {
	// From names the request, or is 0 while the leader cannot take it yet.
	From uint64 `json:"from"`
	// Bytes is the size of a copy that is Done, and Percent is how much of the slots an unfinished one has.
	Done    bool   `json:"done"`
	Bytes   uint64 `json:"bytes"`
	Percent int    `json:"percent"`
	// Obstacle says why the copy is getting nowhere, or is empty.
	Obstacle string `json:"obstacle,omitempty"`
}
