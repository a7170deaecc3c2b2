package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Setting is one of the cluster's, as the log has it and as the running processes follow it.
type Setting struct {
	Name string `json:"name"`
	// Logged is empty while each process follows its flag.
	Logged string `json:"logged,omitempty"`
	// Followed names, for each value, the processes that follow it. One of an earlier release does not say.
	Followed map[string][]string `json:"followed"`
}

// GatherSettings asks the catalog's leader and its members. It also names the running processes that have yet to hear of a change.
func GatherSettings(ctx context.Context, catalog *control.Client) (_ []Setting, awaited []string, _ error) {
	cluster, err := wire.Promise(catalog.RollCall)(ctx)
	if err != nil {
		return nil, nil, err
	}
	probes{}.describe(ctx, catalog, &cluster)
	return settingsOf(cluster), cluster.SettingsAwaited, nil
}

func settingsOf(s control.Status) (all []Setting) {
	members := map[string]settings.Values{}
	for _, m := range s.Members {
		members[string(m.Addr)] = m.Settings
	}
	for _, known := range settings.All {
		setting, processes := Setting{Name: known.Name, Logged: s.Settings[known.Name], Followed: map[string][]string{}}, members
		if known.OfWorkers {
			processes = s.WorkerSettings
		}
		for _, name := range slices.Sorted(maps.Keys(processes)) {
			if value, told := processes[name][known.Name]; told {
				setting.Followed[value] = append(setting.Followed[value], name)
			}
		}
		all = append(all, setting)
	}
	return all
}

// Value returns the one that is followed or, if there are several, each with the processes that follow it.
func (s Setting) Value() string {
	values := slices.Sorted(maps.Keys(s.Followed))
	if len(values) > 1 {
		for i, value := range values {
			values[i] = value + " at " + strings.Join(s.Followed[value], ", ")
		}
	}
	return strings.Join(values, "; ")
}

// disagreements names the processes whose flags differ where the log has no value. Only --open makes that a problem,
// since it stalls providers. The others must not fail a restart that changes them one process at a time.
func disagreements(s control.Status) (problems, notices problemList) {
	for _, setting := range settingsOf(s) {
		if setting.Logged != "" || len(setting.Followed) < 2 {
			continue
		}
		text := fmt.Sprintf("processes disagree on --%s (%s)", setting.Name, setting.Value())
		cure := fmt.Sprintf("settle it for all with `hushdex settings set %s VALUE`", setting.Name)
		if setting.Name == settings.Open {
			problems.add("%s, so some new providers are not ingested: %s", text, cure)
		} else {
			notices.add("%s: %s", text, cure)
		}
	}
	return problems, notices
}
