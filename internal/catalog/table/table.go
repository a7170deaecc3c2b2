// Package table is the ordered key-value state that the catalog replicates.
package table

// A Reader reads one consistent state. Methods return no errors: when the disk
// fails a read, the member unwinds and discards the work that made it, and rebuilds its table.
type Reader interface {
	// Get returns a copy of the key's value.
	Get(key []byte) (value []byte, found bool)
	// Scan visits the keys from first up to, but not including, end, in order,
	// until visit returns false. Its arguments last only for the call.
	Scan(first, end []byte, visit func(key, value []byte) bool)
}

// A Writer changes the state, and reads its own writes. It copies its arguments.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys from first up to, but not including, end.
	DeleteRange(first, end []byte)
}

// The first byte of a key says who owns it.
const (
	// ConsensusSpace is the replicated log's own bookkeeping.
	ConsensusSpace byte = 'r'
	// CatalogSpace is the cluster's identity, shard map, publication and feed.
	CatalogSpace byte = 'c'
	// LedgerSpace is chains, advertisements, providers, contexts and policy.
	LedgerSpace byte = 'l'
)

// PrefixEnd returns the first key after all that start with prefix, which must not be all 0xff.
func PrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
