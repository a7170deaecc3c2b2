package catalog

import (
	"encoding/hex"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// These are records that releases have stored, of the kinds that logstate leaves to other packages.
var storedRecords = map[string]struct{ record, key, row string }{
	"holders":          {"01060107016e020809", "h\x00\x00\x00\x00\x00\x00\x00\x07", "6e"},
	"terms":            {"010b010161016d0102010162010163000000", "c", "010161016d0102010162010163000000"},
	"expected workers": {"010c010177", "w", "010177"},
	"expected fronts":  {"0108010166000000", "f", "010166000000"},
	"known URLs":       {"010d010175", "F", "010175"},
	"order note":       {"0109010203040506016e", "N", "010203040506016e"},
	"lost order":       {"010e010203040506016e", "U", "010203040506016e"},
	"acceptance":       {"010f", "R", ""},
	"resumption":       {"010a07", "I", "07"},
}

func TestStoredRecordsKeepTheirRows(t *testing.T) {
	for name, stored := range storedRecords {
		data, _ := hex.DecodeString(stored.record)
		rows := logtest.Rows{Rows: table.Rows{string(logstate.ResumptionKey): {0}}}
		if _, err := applyEntry(ledger.New(), raftlog.Entry{Index: 1, Data: data}, rows); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if row, found := rows.Get(append([]byte{table.CatalogSpace}, stored.key...)); !found || hex.EncodeToString(row) != stored.row {
			t.Errorf("%s: the row is %x, found %v", name, row, found)
		}
	}
}

func FuzzStoredRecords(f *testing.F) {
	for _, stored := range storedRecords {
		data, _ := hex.DecodeString(stored.record)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := decodeRecord(data)
		if row, isRow := record.(logstate.RowRecord); err == nil && isRow {
			if err := row.Apply(logtest.Rows{Rows: table.Rows{}}); err != nil {
				t.Fatalf("%+v decodes, and cannot be applied: %v", record, err)
			}
		}
	})
}
