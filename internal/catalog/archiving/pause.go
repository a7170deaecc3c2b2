package archiving

import (
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// An index that was restored to an earlier point takes no step from a worker until the operator says so. It would fetch the mistake again.

const pausedProblem = "ingestion is paused, since this index was restored to an earlier point: once no chain would repeat the mistake, run `hushdex ingest resume`"

// PausedKey names a row that is there during the pause. A reindex keeps it.
var PausedKey = []byte{table.CatalogSpace, 'Z'}

// Pause starts the pause in a restored table.
func Pause(t table.Writer) { t.Set(PausedKey, nil) }

// An endOfPause is a record.
type endOfPause struct{}

func (endOfPause) Apply(t table.Writer) error {
	t.Delete(PausedKey)
	return nil
}

// EndOfPause returns the record that ends it.
func EndOfPause() []byte { return logstate.Header(logstate.KindEndOfPause) }

// Load starts again from a table.
func (m *Member) Load(t table.Reader) error {
	_, m.Paused = t.Get(PausedKey)
	return m.Attachment.Load(t)
}

// Commit takes the next record of any kind.
func (m *Member) Commit(record any) {
	switch record := record.(type) {
	case Attachment:
		m.Attachment = record
	case endOfPause:
		m.Paused = false
	}
}
