package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// frozen reports whether the table is under the rules of an earlier release. Package rules6 then takes its steps and queries.
func frozen(s *rows.State) bool { return s.Rules().Version <= rules6.Version }

// Rules implements control.Ledger.
func (Ledger) Rules() control.Rules { return wire.NewestRules().Encode() }

// Adopt implements control.Ledger.
func (Ledger) Adopt(t table.Writer, next control.Rules) error {
	old := rules6.Ledger{}
	if next.Version <= rules6.Version {
		return old.Adopt(t, next)
	}
	if err := coding.Decode(next.Limits, new(wire.RuleSet)); err != nil {
		return fmt.Errorf("the limits of version %d of the rules: %w", next.Version, err)
	}
	rises := frozen(open(t))
	if open(t).Rules().Version < rules6.Version {
		if err := old.Adopt(t, old.Rules()); err != nil {
			return err
		}
	}
	t.Set(rows.Key(rows.RulesSpace), next.Limits)
	if rises || next.Version >= version.Eighth {
		x := restoring(t)
		if rises {
			inherited.Rise(x)
		}
		commit(x) // This writes the globals, whose encoding keeps earlier releases from opening the table.
	}
	return nil
}
