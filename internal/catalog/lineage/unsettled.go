package lineage

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// importsKey stands in for the state's Imports after DropSecret.
var importsKey = []byte{table.CatalogSpace, 'C', 'i'}

// Unsettled is what keeps an index from opening until the operator has dealt with it. An index that is made from it inherits that.
type Unsettled struct {
	Imports logstate.Imports
	lost    Note
}

// ReadUnsettled returns what holds for a table that is restored with the keys and policy of newest, which may be the same table.
func ReadUnsettled(t, newest table.Reader) (Unsettled, error) {
	var old, kept State
	oldState, oldErr := logstate.Read(t)
	state, err := logstate.Read(newest)
	err = cmp.Or(err, oldErr, old.Load(t), kept.Load(newest))
	u := Unsettled{state.Imports, kept.unaccepted()}
	_, isBackup := newest.Get(logstate.StateKey)
	imports, isCommands := newest.Get(importsKey)
	silent := !isBackup && !isCommands // The admin/orders of releases up to 949f21bb have neither imports nor a lost command.
	if isCommands {
		u.Imports = logstate.Imports(imports)
	} else if silent {
		u.Imports = oldState.Imports
	}
	lost := old.unaccepted()
	found := lost.ID != commandID{} && kept.restored.Succeeds(lost.Lineage) == nil // NoteLost knows no ID to look for.
	if u.lost.Origin == 0 && !found && (silent || kept.restored.Succeeds(old.restored) != nil) {
		u.lost = lost
	}
	return u, err
}

// AboutLostCommands reports whether a record notes a lost command, or accepts that loss.
func AboutLostCommands(record logstate.RowRecord) bool {
	switch record.(type) {
	case lostCommand, acceptance:
		return true
	}
	return false
}

// KeepLost writes the note of any command that is still lost.
func (u Unsettled) KeepLost(t table.Writer) error {
	if u.lost.Origin == 0 {
		return nil
	}
	return lostCommand{u.lost}.Apply(t)
}

// unaccepted returns the note of a lost command that no acceptance covers, or zero.
func (s *State) unaccepted() Note {
	if s.awaitsID() {
		return Note{}
	}
	return s.lost
}
