package ledgertest

import "github.com/hushdex/hushdex/internal/catalog/ledger"

// ThirdRules returns those of release 202b94c.
func ThirdRules() ledger.RuleSet {
	r := ledger.NewestRules()
	r.Version, r.SweepBytes, r.TextSize = 3, 0, 0
	return r
}
