package panel

import (
	"errors"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestASeparateIndexKeepsTheOutlastPeriodAndNoPanel(t *testing.T) {
	for _, period := range []time.Duration{10 * time.Second, time.Hour} {
		original := roster{id: 5, period: period, panels: []listing{{Panel: replication.Panel{ID: sinceBackup, Outlast: period, Grant: maxGrant}, stage: dismissed}}}
		row, err := SeparateRow(table.Rows{string(Key): original.append(nil)})
		if r, _, loadErr := loadRoster(table.Rows{string(Key): row}); errors.Join(err, loadErr) != nil || r.period != period || len(r.panels) > 0 {
			t.Errorf("with %v, it has %+v: %v, %v", period, r, err, loadErr)
		}
	}
}
