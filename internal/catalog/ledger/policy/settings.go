package policy

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/settings"
)

// settingRow is the value of one of the cluster's settings.
type settingRow struct{ value string }

func (r *settingRow) Code(c *coding.Coder) { coding.Text(c, &r.value) }

func setting(s *rows.State, name string) string {
	var row settingRow
	s.Load(rows.Key(rows.SettingSpace, name), &row)
	return row.value
}

// Settings returns all those that the operator has set.
func Settings(s *rows.State) settings.Values {
	values := settings.Values{}
	for _, known := range settings.All {
		if value := setting(s, known.Name); value != "" {
			values[known.Name] = value
		}
	}
	return values
}

// IsOpen reports whether providers that are not on the allow list are admitted. A worker's flag decides that only until the operator has.
func IsOpen(s *rows.State, flag bool) bool {
	return settings.Values{settings.Open: setting(s, settings.Open)}.Bool(settings.Open, flag)
}

// Configure sets one of the cluster's settings or, with no value, leaves it to the flags again.
func Configure(x *rows.Tx, name, value string) *wire.Refusal {
	known, err := settings.Find(name)
	if err != nil {
		return wire.Refuse(wire.Invalid, "%v", err)
	}
	if value == "" {
		x.Delete(rows.Key(rows.SettingSpace, name))
		return nil
	}
	all := Settings(x.State)
	if all[name], err = known.Canonical(value); err == nil {
		err = all.Check()
	}
	if err != nil {
		return wire.Refuse(wire.Invalid, "%v", err)
	}
	x.Set(rows.Key(rows.SettingSpace, name), &settingRow{all[name]})
	return nil
}

// mayClose reports whether a new value of open admits nobody new. Unsetting it leaves that to the workers' flags, so it counts only in an index that the log has opened.
func mayClose(s *rows.State, value string) bool {
	if value == "" {
		return IsOpen(s, false)
	}
	return !settings.Values{settings.Open: value}.Bool(settings.Open, true)
}
