package worker

import (
	"strconv"

	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/ingest/chain"
)

// terms are the settings that a worker follows. A follower keeps those that it started with.
type terms struct {
	open   bool
	timing chain.Timing
}

// termsUnder takes each setting from the log, or else from the worker's flags.
func (w *Worker) termsUnder(logged settings.Values) terms {
	t := chain.Timing{
		Poll:   logged.Duration(settings.Poll, w.Timing.Poll),
		Hide:   logged.Duration(settings.HideAfter, w.Timing.Hide),
		Delete: logged.Duration(settings.DeleteAfter, w.Timing.Delete),
	}
	if t.Delete != 0 { // One may come from the log and the other from a flag, and then nobody has checked them together.
		t.Delete = max(t.Delete, t.Hide)
	}
	return terms{logged.Bool(settings.Open, w.Open), t}
}

// terms returns those of the last roster.
func (w *Worker) terms() terms { return w.termsUnder(w.roster.Load().Settings) }

func (t terms) values() settings.Values {
	return settings.Values{
		settings.Open: strconv.FormatBool(t.open), settings.Poll: t.timing.Poll.String(),
		settings.HideAfter: t.timing.Hide.String(), settings.DeleteAfter: t.timing.Delete.String(),
	}
}
