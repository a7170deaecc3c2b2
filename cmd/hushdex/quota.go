package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// quotaFlags are those of `provider quota`.
type quotaFlags struct {
	limits operator.Quota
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
	limit(&f.limits.Hashes, "hashes", "hashes sent for live contexts, repeats included", wire.DefaultQuota.Hashes)
	limit(&f.limits.Contexts, "contexts", "live contexts", wire.DefaultQuota.Contexts)
	limit(&f.limits.Crowding, "crowding", "entries in one 256th of the key space, past twice the even share", wire.DefaultQuota.Crowding)
	limit(&f.limits.Ads, "advertisements", "advertisements in its own chain", wire.DefaultQuota.Ads)
	flags.BoolVar(&f.reset, "reset", false, "give every limit that is left out its default")
}

// command returns the command, less its peer.
func (f *quotaFlags) command() (operator.Command, error) {
	switch {
	case f.reset:
		return operator.Command{Verb: operator.SetQuota, Quota: f.limits}, nil
	case f.limits == operator.Quota{}:
		return operator.Command{}, errors.New("nothing was changed: give a limit, or --reset for the defaults")
	}
	return operator.Command{Verb: operator.AmendQuota, Quota: f.limits}, nil
}
