package rows

import (
	"bytes"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A rebuild applies advertisements with the same code as the live chains do, to a draft: rows of its own, under a prefix.
// The swap has to be one step, however many rows there are. So it only lays the draft over the table, and upkeep then moves the rows.
var (
	// mergedSpaces are those of a draft that become live.
	mergedSpaces = []byte{AppliedSpace, MarkSpace, MarkedSpace, ListSpace, RemovalSpace, QueueSpace, RemovedSpace, OldAppliedSpace}
	// ScratchSpaces are those that end with the rebuild. A draft shares all other spaces with the table.
	ScratchSpaces = []byte{ChainSpace, WaypointSpace, ProviderSpace, IgnoredSpace, DifferenceSpace}
)

// DraftKey returns where a rebuild keeps what the live table keeps under k.
func DraftKey(id wire.RebuildID, k []byte) []byte { return Key(DraftSpace, Ordered(id), string(k[1:])) }

// LiveKey undoes DraftKey.
func LiveKey(k []byte) []byte { return append([]byte{table.LedgerSpace}, k[2+OrderedSize:]...) }

// A draftTable is the table as a rebuild sees it. It can be written if the table under it can.
type draftTable struct {
	under table.Reader
	id    wire.RebuildID
}

func (d draftTable) owns(k []byte) bool {
	return slices.Contains(mergedSpaces, k[1]) || slices.Contains(ScratchSpaces, k[1])
}

func (d draftTable) key(k []byte) []byte {
	if d.owns(k) {
		return DraftKey(d.id, k)
	}
	return k
}

func (d draftTable) Get(k []byte) ([]byte, bool) { return d.under.Get(d.key(k)) }

func (d draftTable) Set(k, value []byte) { d.under.(table.Writer).Set(d.key(k), value) }

func (d draftTable) Delete(k []byte) { d.under.(table.Writer).Delete(d.key(k)) }

func (d draftTable) DeleteRange(first, end []byte) {
	if d.owns(first) {
		first, end = DraftKey(d.id, first), DraftKey(d.id, end)
	}
	d.under.(table.Writer).DeleteRange(first, end)
}

func (d draftTable) Scan(first, end []byte, visit func(k, value []byte) bool) {
	if !d.owns(first) {
		d.under.Scan(first, end, visit)
		return
	}
	d.under.Scan(DraftKey(d.id, first), DraftKey(d.id, end), func(k, value []byte) bool { return visit(LiveKey(k), value) })
}

// A mergingTable is the table with the rows of a swapped draft laid over it. Writing a row takes it out of the draft.
type mergingTable struct {
	under table.Reader
	draft draftTable
}

func merged(k []byte) bool { return slices.Contains(mergedSpaces, k[1]) }

func (m mergingTable) Get(k []byte) ([]byte, bool) {
	if merged(k) {
		if value, found := m.draft.Get(k); found {
			return value, true
		}
	}
	return m.under.Get(k)
}

func (m mergingTable) Set(k, value []byte) {
	m.under.(table.Writer).Set(k, value)
	if merged(k) {
		m.draft.Delete(k)
	}
}

func (m mergingTable) Delete(k []byte) {
	m.under.(table.Writer).Delete(k)
	if merged(k) {
		m.draft.Delete(k)
	}
}

func (m mergingTable) DeleteRange(first, end []byte) {
	m.under.(table.Writer).DeleteRange(first, end)
	if merged(first) {
		m.draft.DeleteRange(first, end)
	}
}

func (m mergingTable) Scan(first, end []byte, visit func(k, value []byte) bool) {
	if !merged(first) {
		m.under.Scan(first, end, visit)
		return
	}
	more := true
	// visitUnder takes the scan up to a key, through rows that the draft lacks.
	visitUnder := func(until []byte) {
		if bytes.Compare(first, until) < 0 {
			m.under.Scan(first, until, func(k, value []byte) bool {
				more = visit(k, value)
				return more
			})
		}
	}
	m.draft.Scan(first, end, func(k, value []byte) bool {
		visitUnder(k)
		first, more = append(bytes.Clone(k), 0), more && visit(k, value)
		return more
	})
	if more {
		visitUnder(end)
	}
}
