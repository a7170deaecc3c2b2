// Package health tracks what is wrong with a node's disk: files that fail to read, reads that hang, writes that fail, and lack of space.
package health

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

const (
	// recheckPeriod is how often a suspect file is read again.
	recheckPeriod = 2 * time.Second
	// refusalGrace is how long a disk may refuse reads before they count as damage. Wrong bytes count at the second reading.
	refusalGrace = 15 * time.Second
	// A file that fails again after maxRecoveries counts as damaged, and is not read again for relapseRest.
	maxRecoveries = 3
	relapseRest   = time.Minute
)

// Damage is the files of one store that have failed a read. The node stops serving what they
// hold at once, but keeps them and reads them again, until they are sound or have a replacement.
type Damage struct {
	log *slog.Logger
	// confirmations counts the files that were found damaged.
	confirmations prometheus.Counter

	suspects []*Suspect
	// slots is those of all suspects.
	slots      index.Spans
	rechecking bool
	recoveries map[string]int
}

// A Suspect is one such file, or the whole of a node's data.
type Suspect struct {
	// File is empty for the whole.
	File string
	// cause is the last failure.
	cause error
	slots index.Spans
	// vital is set if the store is useless without it. Its slots are then all.
	vital            bool
	since, recheckAt time.Duration
	// confirmed is set while the failure counts as damage.
	confirmed bool
}

// NewDamage returns that of a sound store.
func NewDamage(log *slog.Logger, confirmations prometheus.Counter) *Damage {
	return &Damage{log: log, confirmations: confirmations, recoveries: map[string]int{}}
}

// Slots returns those that are neither served nor given to other nodes.
func (d *Damage) Slots() index.Spans { return d.slots }

// Any reports whether there is a suspect.
func (d *Damage) Any() bool { return len(d.suspects) > 0 }

// Unfit reports whether nothing of the store may be served.
func (d *Damage) Unfit() bool {
	return slices.ContainsFunc(d.suspects, func(s *Suspect) bool { return s.vital })
}

// Fatal returns the failure for which only a new store helps, or nil.
func (d *Damage) Fatal() error {
	if i := slices.IndexFunc(d.suspects, func(s *Suspect) bool { return s.vital && s.confirmed }); i >= 0 {
		return d.suspects[i].cause
	}
	return nil
}

// Lost returns the slots that are to be dropped and copied again.
func (d *Damage) Lost() (lost index.Spans) {
	for _, s := range d.suspects {
		if s.confirmed && !s.vital {
			lost = lost.With(s.slots...)
		}
	}
	return lost
}

// Rechecking reports whether a suspect is being read again.
func (d *Damage) Rechecking() bool { return d.rechecking }

// Describe tells an operator of the first suspect. There must be one.
func (d *Damage) Describe() string {
	s := d.suspects[0]
	what := fmt.Sprintf("%d slots", s.slots.Len())
	if s.vital {
		what = "its store"
	}
	return fmt.Sprintf("not serving %s: %v; the files are kept until they read well, or other nodes can replace them", what, s.cause)
}

// SuspectAll is for data that does not open.
func (d *Damage) SuspectAll(cause error, now time.Duration) {
	d.slots = index.Spans{index.Everything}
	d.suspects = []*Suspect{{cause: cause, slots: d.slots, vital: true, since: now}}
}

// Note takes any error of the store, and reports whether it names a damaged file.
func (d *Damage) Note(err error, now time.Duration) bool {
	damage, found := errors.AsType[*store.CorruptError](err)
	if !found {
		return false
	}
	i := slices.IndexFunc(d.suspects, func(s *Suspect) bool { return s.File == damage.File })
	if i < 0 {
		d.log.Warn("not serving what a file holds, until it is readable or has a replacement", "error", err)
		i, d.suspects = len(d.suspects), append(d.suspects, &Suspect{cause: err, File: damage.File, since: now})
		if d.recoveries[damage.File] >= maxRecoveries {
			d.suspects[i].recheckAt = now + relapseRest
			d.confirm(d.suspects[i], true)
		}
	}
	s := d.suspects[i]
	s.slots, s.vital = s.slots.With(damage.Entries...), s.vital || len(damage.Entries) == 0
	if s.vital {
		s.slots = index.Spans{index.Everything}
	}
	d.slots = d.slots.With(s.slots...)
	return true
}

// BeginRecheck returns the suspect that has waited longest, if it is due to be read again, or nil. EndRecheck must follow.
func (d *Damage) BeginRecheck(now time.Duration) *Suspect {
	if d.rechecking || len(d.suspects) == 0 {
		return nil
	}
	s := slices.MinFunc(d.suspects, func(a, b *Suspect) int { return cmp.Compare(a.recheckAt, b.recheckAt) })
	if now < s.recheckAt {
		return nil
	}
	d.rechecking = true
	return s
}

// EndRecheck takes the outcome of reading a suspect again, and reports whether Slots may have changed.
func (d *Damage) EndRecheck(s *Suspect, err error, now time.Duration) (changed bool) {
	d.rechecking = false
	if !slices.Contains(d.suspects, s) { // dropped meanwhile
		return false
	}
	if err == nil {
		d.log.Info("a suspect file is readable, and is served again", "file", s.File)
		s.slots, s.vital = nil, false
		d.recoveries[s.File]++
	} else {
		s.cause, s.recheckAt = err, now+recheckPeriod
		damage, found := errors.AsType[*store.CorruptError](err)
		if diskio.Classify(err) == diskio.Unreadable {
			d.confirm(s, now-s.since >= refusalGrace)
		} else {
			d.confirm(s, found)
		}
		if !found || s.vital || len(damage.Entries) == 0 {
			return false
		}
		s.slots = damage.Entries
	}
	d.Forget(nil)
	return true
}

// Forget takes slots that were dropped from the suspects, and dismisses those that have none left.
func (d *Damage) Forget(dropped index.Spans) {
	d.slots = nil
	d.suspects = slices.DeleteFunc(d.suspects, func(s *Suspect) bool {
		if !s.vital {
			s.slots = s.slots.Without(dropped)
		}
		d.slots = d.slots.With(s.slots...)
		return len(s.slots) == 0
	})
}

func (d *Damage) confirm(s *Suspect, damaged bool) {
	if damaged && !s.confirmed {
		d.confirmations.Inc()
	}
	s.confirmed = damaged
}
