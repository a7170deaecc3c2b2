package check

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/synth"
)

// A Kind is one way in which an answer can be wrong.
type Kind string

// The kinds of fault. "Known" means acknowledged, or implied by an answer that some
// reader had, before the lookup began.
const (
	Foreign      Kind = "foreign"       // the provider never advertised the hash in that context
	Duplicate    Kind = "duplicate"     // one context is listed twice
	Garbled      Kind = "garbled"       // the provider never gave that metadata or those addresses
	Premature    Kind = "premature"     // shows an advertisement that is not yet released
	Missing      Kind = "missing"       // lacks a known entry
	Unremoved    Kind = "unremoved"     // lists a context that is known to be removed
	Revived      Kind = "revived"       // lists a hash that only an earlier generation held
	OldMetadata  Kind = "old_metadata"  // gives metadata that is known to be replaced
	OldAddresses Kind = "old_addresses" // gives addresses that are known to be replaced
	Torn         Kind = "torn"          // each part was true at some time, but all never at once
)

// A Fault is what is wrong with an answer.
type Fault struct {
	Kind   Kind
	Hash   synth.Hash
	Detail string
}

func (f *Fault) Error() string { return fmt.Sprintf("%s: hash %d: %s", f.Kind, f.Hash, f.Detail) }

// A Tally counts faults by kind.
type Tally struct {
	Wrong map[Kind]uint64 `json:"wrong,omitempty"`
	// Tolerated counts what Options.Lenient let pass.
	Tolerated map[Kind]uint64 `json:"tolerated,omitempty"`
}

// Total returns the number of wrong answers.
func (t Tally) Total() (n uint64) {
	for _, count := range t.Wrong {
		n += count
	}
	return n
}
