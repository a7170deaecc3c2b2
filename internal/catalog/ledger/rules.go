package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// rules returns those in force. Their Version is 0 if the table has none.
func (s *state) rules() *wire.RuleSet {
	if s.inForce == nil {
		s.inForce = new(wire.RuleSet)
		s.load(key(rulesSpace), s.inForce)
	}
	return s.inForce
}

// frozen reports whether the table is under the rules of an earlier release. Package rules6 then takes its steps and queries.
func (s *state) frozen() bool { return s.rules().Version <= rules6.Version }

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
	rises := open(t).frozen()
	if open(t).rules().Version < rules6.Version {
		if err := old.Adopt(t, old.Rules()); err != nil {
			return err
		}
	}
	if t.Set(key(rulesSpace), next.Limits); rises {
		x := restoring(t)
		x.inherited_Rise()
		commit(x) // This writes the globals in today's encoding, which keeps earlier releases from opening the table.
	}
	return nil
}
