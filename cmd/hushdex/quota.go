package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// quotaFlags are those of `provider quota`.
type quotaFlags struct {
	limits ledger.Quota
	reset  bool
}

func (f *quotaFlags) addTo(flags *pflag.FlagSet) {
	limit := func(value *uint64, name, what string, atFirst uint64) {
		flags.Func(name, fmt.Sprintf("at most `N` %s (at first %d)", what, atFirst), func(text string) (err error) {
			if *value, err = strconv.ParseUint(text, 0, 64); err != nil || *value == 0 {
				return errors.New("a limit is a whole number from 1 up")
			}
			return nil
		})
	}
	limit(&f.limits.Hashes, "hashes", "hashes sent for live contexts, repeats included", ledger.DefaultQuota.Hashes)
	limit(&f.limits.Contexts, "contexts", "live contexts", ledger.DefaultQuota.Contexts)
	limit(&f.limits.Crowding, "crowding", "entries in one 256th of the key space, past twice the even share", ledger.DefaultQuota.Crowding)
	limit(&f.limits.Ads, "advertisements", "advertisements in its own chain", ledger.DefaultQuota.Ads)
	flags.BoolVar(&f.reset, "reset", false, "give every limit that is left out its default")
}

// order returns the order, less its peer.
func (f *quotaFlags) order() (ledger.Order, error) {
	switch {
	case f.reset:
		return ledger.Order{Verb: ledger.SetQuota, Quota: f.limits}, nil
	case f.limits == ledger.Quota{}:
		return ledger.Order{}, errors.New("nothing was changed: give a limit, or --reset for the defaults")
	}
	return ledger.Order{Verb: ledger.AmendQuota, Quota: f.limits}, nil
}
