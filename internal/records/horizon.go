package records

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// ProvidersPath takes a POST of 0x01 and uint(room in bytes). The response is an update that has all the providers' records, and no others.
const ProvidersPath = "/hushdex/v1/provider-records"

const (
	// MaxProvidersSize has room for 5,000 providers of the usual sizes.
	MaxProvidersSize = 2 << 20
	// updateHeadRoom covers all of an update but its records.
	updateHeadRoom = 64
	// A server names the providers that have not changed for one of these times. Each is well past the age that a reader may claim,
	// since its copy came from a server that was a little behind, and its request takes time to arrive.
	secondsWindow, minutesWindow = 20 * time.Second, 5 * time.Minute
)

// ErrNoRoom means that the providers' records take more than a reader has asked for.
var ErrNoRoom = errors.New("the providers' records take more than the room given")

// RespondWithProviders is Respond for ProvidersPath. It can also fail with ErrNoRoom.
func RespondWithProviders(dst []byte, source Source, body []byte) ([]byte, error) {
	r := codec.NewReader(body)
	if asked, room := r.Uint64(), r.Uint64(); asked != version || r.Close() != nil {
		return dst, fmt.Errorf("%w: want 0x01 and the room in bytes", ErrBadRequest)
	} else if source.Held().Mark == (lookup.Mark{}) {
		return dst, ErrNoVersion
	} else if u := providersAfter(source, lookup.Held{}, int(min(room, MaxProvidersSize))); u != nil {
		return u.append(dst), nil
	}
	return dst, ErrNoRoom
}

// providersAfter returns an update with the providers that a copy may lack or have otherwise, or nil if they do not fit.
// It does not list those that are gone, since their numbers are never used again.
func providersAfter(source Source, held lookup.Held, room int) *update {
	all := source.Held()
	u := &update{mark: all.Mark, lastProvider: all.Providers}
	for n := index.ProviderNumber(1); n <= all.Providers; n++ {
		if n <= held.Providers && source.ProviderChanged(n) <= held.Mark.Position {
			continue
		}
		if p, found := source.Provider(n); found {
			if room -= recordOverhead + len(p.Sealed); room < 0 {
				return nil
			}
			u.providers = append(u.providers, p)
		}
	}
	return u
}

// A Log is a Source that can describe its past.
type Log interface {
	Source
	Since(index.Position) lookup.Span
}

// A Horizon remembers which version of the records a server had when, so that it can tell what a copy of some age must have.
// It is for one goroutine. The zero value is ready.
type Horizon struct {
	// samples has the oldest first. All lie on the server's log, and were up to date when they were taken.
	samples []sample
}

type sample struct {
	at   time.Time
	held lookup.Held
}

// Terms are what a server's replies of protocol 6 go by, for copies of one age. They are the same for every reader, and never change.
type Terms struct {
	// Held says which providers may be named.
	Held lookup.Held
	// Last is the newest mark of the span. It is zero if there is no span.
	Last lookup.Mark
	// Preamble goes before each bucket, and Renewing before one that is to bring a renewal.
	Preamble, Renewing []byte
}

// NoTerms name nothing.
var NoTerms = Terms{Held: lookup.Held{Flat: true}, Preamble: lookup.Preamble{}.Append(nil), Renewing: lookup.Preamble{}.Append(nil)}

// Advance takes the server's version, if that is up to date, and returns the terms for copies that are seconds and minutes old.
func (h *Horizon) Advance(own Log, now time.Time) (seconds, minutes Terms) {
	present := own.Held()
	if n := len(h.samples); n > 0 && (!own.Knows(h.samples[n-1].held.Mark) || h.samples[n-1].held.Mark.Position > present.Mark.Position) {
		h.samples = nil // the server has started again, perhaps on another log
	}
	if present.Mark == (lookup.Mark{}) {
		return NoTerms, NoTerms
	}
	h.samples = append(h.samples, sample{now, lookup.Held{Mark: present.Mark, Providers: present.Providers, Flat: true}})
	for len(h.samples) > 1 && (now.Sub(h.samples[1].at) >= minutesWindow || !own.Knows(h.samples[0].held.Mark)) {
		h.samples = h.samples[1:]
	}
	return h.terms(own, now.Add(-secondsWindow)), h.terms(own, now.Add(-minutesWindow))
}

// terms names nothing if the samples do not go back to the time.
func (h *Horizon) terms(own Log, since time.Time) Terms {
	from := h.samples[0]
	if from.at.After(since) {
		return NoTerms
	}
	for _, s := range h.samples {
		if !s.at.After(since) {
			from = s
		}
	}
	p := lookup.Preamble{Span: own.Since(from.held.Mark.Position), Named: true}
	t := Terms{Held: from.held, Last: own.Held().Mark, Preamble: p.Append(nil)}
	if u := providersAfter(own, from.held, lookup.MaxRenewalSize-updateHeadRoom); u != nil {
		p.Renewal = u.append(nil)
	}
	t.Renewing = p.Append(nil)
	return t
}
