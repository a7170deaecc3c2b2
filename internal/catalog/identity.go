package catalog

import (
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Members tell their log from others by the cluster's random ID. A restore without a reindex keeps that ID for the
// nodes' sake, though two such restores go different ways. It leaves a row of 0 here, for the first leader's resumption.
var resumptionKey = []byte{table.CatalogSpace, 'I'}

// A resumption is a record that gives such a log a random number of its own. Only the first one counts.
type resumption uint64

func (r resumption) append(dst []byte) []byte { return codec.AppendUint(dst, r) }

func (r resumption) apply(t table.Writer) {
	if awaitsResumption(t) {
		t.Set(resumptionKey, r.append(nil))
	}
}

func readResumption(t table.Reader) (id uint64, resumed bool) {
	row, resumed := t.Get(resumptionKey)
	id, _ = binary.Uvarint(row)
	return id, resumed
}

func awaitsResumption(t table.Reader) bool {
	id, resumed := readResumption(t)
	return resumed && id == 0
}

func (machine) Founding(t table.Reader) uint64 {
	if id, resumed := readResumption(t); resumed {
		return id
	}
	s, _ := readState(t) // Load stops the process if it cannot be read.
	return uint64(s.Cluster)
}

func (machine) Founds(e raftlog.Entry) uint64 {
	record, _ := decodeRecord(e.Data) // Commit stops the process if it cannot be read.
	switch record := record.(type) {
	case founding:
		return uint64(record.Cluster)
	case resumption:
		return uint64(record)
	}
	return 0
}
