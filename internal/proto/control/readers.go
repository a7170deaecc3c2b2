package control

import "github.com/hushdex/hushdex/internal/proto/replication"

// ReadersStatus describes the readers' keys, and their use at the nodes and fronts that are up.
type ReadersStatus struct {
	Keys []ReaderStatus `json:"keys,omitempty"`
	// Keyless is all readers without a key together. KeysOnly is set if they are turned away.
	Keyless  ReaderStatus `json:"keyless"`
	KeysOnly bool         `json:"keys_only"`
	// Peak is the most lookups a second that the cluster has been seen to answer.
	Peak uint64 `json:"peak_lookups_per_second"`
}

// A ReaderStatus describes one key. Its floor and cap are in lookups a second, or 0 for none.
type ReaderStatus struct {
	Name  string `json:"name"`
	Floor uint32 `json:"floor"`
	Cap   uint32 `json:"cap"`
	replication.ReaderUse
}

// Floors returns their sum.
func (s ReadersStatus) Floors() (sum uint64) {
	for _, key := range s.Keys {
		sum += uint64(key.Floor)
	}
	return sum
}
