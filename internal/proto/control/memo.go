package control

import "bytes"

// A Memo is what a worker keeps for the catalog, so that it outlasts a restore. Only the catalog can read it.
type Memo struct {
	// Commands tells of the last operator command, Panels of the latest panel, and Acceptances of the losses that operators have accepted.
	Commands            []byte `json:"Orders,omitempty"`
	Panels, Acceptances []byte `json:",omitempty"`
	// Maps tells of the latest published shard map.
	Maps []byte `json:",omitempty"`
}

// Equal reports whether both have the same contents.
func (m Memo) Equal(other Memo) bool {
	return bytes.Equal(m.Commands, other.Commands) && bytes.Equal(m.Panels, other.Panels) && bytes.Equal(m.Acceptances, other.Acceptances) && bytes.Equal(m.Maps, other.Maps)
}
