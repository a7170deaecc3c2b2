package ledger

import (
	"fmt"
	"strings"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// CompleteReleasedPolicy takes the rows that a release up to 7273c2bc has saved of a table, and returns the prefixes that they then cover.
// Release ab2859b0 left out the settings of a newer cluster. It did save the history, which has every command that changed one.
func CompleteReleasedPolicy(saved table.Rows) (prefixes [][]byte, _ error) {
	for _, space := range []byte{
		rows.GlobalsSpace, rows.ChainSpace, rows.PolicySpace, rows.PermissionSpace, rows.DenialSpace, rows.UndeniedSpace, rows.PastCommandSpace, rows.SettingSpace,
	} {
		prefixes = append(prefixes, rows.Key(space))
	}
	s := open(saved)
	if s.HasAny(rows.Key(rows.SettingSpace)) {
		return prefixes, nil
	}
	values := map[string]string{}
	s.Scan(rows.Key(rows.PastCommandSpace), "", func(_ string, row []byte) bool {
		var past wire.PastCommand
		rows.MustDecode(row, &past)
		if words := append(strings.SplitN(past.Text, " ", 4), "", ""); words[0] == "settings" && (words[1] == "set" || words[1] == "unset") {
			values[words[2]] = words[3]
		}
		return true
	})
	for name, value := range values {
		if value == "" {
			continue
		}
		setting, err := settings.Find(name)
		if err == nil {
			value, err = setting.Canonical(value)
		}
		if err != nil {
			return nil, fmt.Errorf("it lacks the cluster's settings, and its history does not give them: %w", err)
		}
		saved[string(rows.Key(rows.SettingSpace, name))] = coding.EncodeAs(coding.Seventh, &settingText{value})
	}
	return prefixes, nil
}

// settingText is a setting's row as release 7273c2bc stored it.
type settingText struct{ value string }

func (r *settingText) Code(c *coding.Coder) { coding.Text(c, &r.value) }
