package status

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// rotation says what is left to do in a change of the cluster's credentials.
func rotation(s control.Status) []string {
	hasBoth := func(h auth.Holder) bool { return len(h.Trusts) > 1 }
	if i := slices.IndexFunc(s.Credentials, hasBoth); i >= 0 {
		lacksNew := func(h auth.Holder) bool { return !slices.Contains(h.Trusts, s.Credentials[i].Trusts[1]) }
		if lacking := auth.DescribeHolders(s.Credentials, lacksNew); lacking != "" {
			return []string{"The credentials are being replaced, and these have yet to restart with the new ones: " + lacking + "."}
		}
		return []string{"The old credentials still work until these restart with the files that `hushdex credentials retire` leaves: " + auth.DescribeHolders(s.Credentials, hasBoth) + "."}
	}
	retired := func(key index.OHTTPKey) bool {
		return slices.ContainsFunc(s.Credentials, func(h auth.Holder) bool {
			return !slices.Contains(h.Trusts, auth.SetID(key.Set)) && !slices.Contains(h.Trusts, auth.FirstSet)
		})
	}
	if s.Map != nil && slices.ContainsFunc(s.Map.OHTTP.Accepted(), retired) {
		return []string{"A pin's key is derived from retired credentials. Run `hushdex key rotate`, publish the new pin, and later run `hushdex key retire`."}
	}
	return nil
}

// withHolders adds those that a list lacks.
func withHolders(known, more []auth.Holder) []auth.Holder {
	for _, h := range more {
		if !slices.ContainsFunc(known, func(k auth.Holder) bool {
			return k.Role == h.Role && k.Host == h.Host && slices.Equal(k.Trusts, h.Trusts)
		}) {
			known = append(known, h)
		}
	}
	return known
}

// earlierCredentials finds a cluster that trusts only its first credentials, and has a key that later ones gave.
func earlierCredentials(s control.Status) []string {
	later := func(key index.OHTTPKey) bool { return auth.SetID(key.Set) != auth.FirstSet }
	holders := auth.DescribeHolders(s.Credentials, func(h auth.Holder) bool { return slices.Equal(h.Trusts, []auth.SetID{auth.FirstSet}) })
	if s.Map == nil || holders == "" || !slices.ContainsFunc(s.Map.OHTTP.Accepted(), later) {
		return nil
	}
	return []string{"these run with other credentials than a pin's key is derived from, so that pin does not work: " + holders + ". If theirs were retired, " +
		"restart them with the present ones. If theirs are new, run `hushdex key rotate`, publish the new pin, and run `hushdex key retire`"}
}
