package lease

import (
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// State is what every member keeps: who may have a lease by the log.
type State struct{ holders holders }

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindHolders: func(r *codec.Reader) logstate.RowRecord { return readHolderChange(r) }}

// Load starts again from a table.
func (s *State) Load(t table.Reader) { s.holders = loadHolders(t) }

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	if change, isChange := record.(holderChange); isChange {
		change.commit(s.holders)
	}
}

// Holders returns the names of the nodes that may have a lease.
func (s *State) Holders() map[string]bool {
	names := map[string]bool{}
	for _, name := range s.holders {
		names[name] = true
	}
	return names
}
