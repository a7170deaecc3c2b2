package localcopy

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

const (
	stateVersion = 1
	// No cache can serve a repair, and all copies share the exporter's few turns for them. So a base
	// is taken in place of one that has over repairSlots, and over repairBytes. See journal/copy-repairs.md.
	repairSlots = index.Slots / export.RepairShare
	repairBytes = spareRoom
)

var allSlots = index.Spans{index.Everything}

// A state is saved atomically with the store. So after any crash the copy knows just what it has, and needs no log of its own.
// Its lists are shared, and never changed in place.
type state struct {
	Version int
	// Series has no ID in an empty store.
	Series export.Series
	// Base is the one that the store began with. RecordFiles counts those of its files of records that are stored.
	Base        export.Base
	RecordFiles int
	// LastRecords is the ID of the last of those, or at first of the plan.
	LastRecords string
	// At is the last file of changes that is stored, and Newest the newest generation born by then.
	At     export.Place
	Newest index.Generation
	// Held is the slots of which the store has every entry, but for what is Withheld.
	Held     index.Spans
	Withheld []export.Withheld `json:",omitempty"`
	// Followed is the other slots of which it has had every change since Base began. Any later page makes such a slot whole.
	Followed index.Spans
	// LostAt is when it last lost slots. Those need pages that were read since.
	LostAt index.Position
}

func decodeState(saved store.State) (s state, _ error) {
	if len(saved.Note) > 0 && (json.Unmarshal(saved.Note, &s) != nil || s.Version != stateVersion) {
		return s, fmt.Errorf("the store is not a local copy of version %d", stateVersion)
	}
	return s, nil
}

func (s *state) encode() store.State {
	note, _ := json.Marshal(s) // Nothing in it can fail to encode.
	return store.State{Position: s.At.Mark.Position, Note: note, Copying: len(s.missing()) > 0}
}

func (s *state) missing() index.Spans { return allSlots.Without(s.Held) }

// completedBy returns the missing slots that pages from a position on would make whole.
func (s *state) completedBy(oldest index.Position) index.Spans {
	switch {
	case oldest < s.Base.From.Mark.Position:
		return nil
	case oldest < s.LostAt:
		return s.Followed
	}
	return s.missing()
}

// lose notes that the store lacks entries of some slots.
func (s *state) lose(slots index.Spans) {
	s.Held, s.Followed, s.LostAt = s.Held.Without(slots), s.Followed.Without(slots), s.At.Mark.Position
}

// newestBase returns the best guide to the index's size. The head may be nil.
func (s *state) newestBase(h *head) *export.Base {
	if h == nil || h.Base == nil {
		return &s.Base
	}
	return h.Base
}

// requestsFor returns the spans in which to fetch some slots from the nodes.
func requestsFor(slots index.Spans, newest *export.Base) (spans []index.Span) {
	for _, piece := range newest.Pieces(slots) {
		if part := slots.Within(index.Spans{piece}); len(part) > spansPerPiece { // Many small requests would take longer.
			spans = append(spans, index.Span{First: part[0].First, Last: part[len(part)-1].Last})
		} else {
			spans = append(spans, part...)
		}
	}
	return spans
}

// requestsAtOnce returns how many of a repair's requests may be under way. In an index that changes, a reply takes a second or two however small it is.
func requestsAtOnce(spans []index.Span, newest *export.Base) int {
	widest := 1
	for _, span := range spans {
		widest = max(widest, span.Len())
	}
	return int(min(max(liveBytes/(newest.EntryBytes/index.Slots*int64(widest)+1), leastLiveAtOnce), mostLiveAtOnce))
}

// tooMuchToRepair reports whether some slots are better had from a base than from the nodes.
func tooMuchToRepair(slots index.Spans, newest *export.Base) bool {
	return slots.Len() > repairSlots && newest.EntryBytes/index.Slots*int64(slots.Len()) > repairBytes
}

// withhold adds to Withheld, which has one item for each cause.
func (s *state) withhold(more []export.Withheld) {
	if len(more) == 0 {
		return
	}
	places := map[export.Cause]int{}
	s.Withheld = slices.Clone(s.Withheld)
	for i, w := range s.Withheld {
		places[w.Cause] = i
	}
	for _, w := range more {
		if i, known := places[w.Cause]; known {
			s.Withheld[i].Slots = s.Withheld[i].Slots.With(w.Slots...)
		} else {
			places[w.Cause], s.Withheld = len(s.Withheld), append(s.Withheld, w)
		}
		if all := &s.Withheld[places[w.Cause]]; all.Provider != 0 && all.Slots.Len() > repairSlots { // It needs a base anyway, and every write saves this list.
			all.Slots = allSlots
		}
	}
}

// A review is what a store's records say of the entries that were withheld from it.
type review struct {
	// kept is the takedowns that still hold, and lacking the slots that lack entries since theirs has ended.
	kept    []export.Withheld
	lacking index.Spans
	// allowed is the providers whose denial has ended, if a repair would fetch more than repairSlots for them.
	allowed []index.ProviderNumber
}

func (s *state) reviewWithheld(view store.View, newest *export.Base) (r review) {
	var ofProviders, ofContent []index.Span
	for _, w := range s.Withheld {
		switch provider, exists := view.Provider(w.Provider); {
		case w.Provider != 0 && !exists: // The entries of a provider that is removed never return.
		case w.Provider != 0 && !provider.Hidden:
			r.allowed, ofProviders = append(r.allowed, w.Provider), append(ofProviders, w.Slots...)
		case w.Denial != 0 && !view.Describe([]store.Match{{Generation: w.Denial}}, nil):
			ofContent = append(ofContent, w.Slots...)
		default:
			r.kept = append(r.kept, w)
		}
	}
	if r.lacking = r.lacking.With(ofProviders...); r.lacking.With(requestsFor(r.lacking, newest)...).Len() <= repairSlots {
		r.allowed = nil
	}
	r.lacking = r.lacking.With(ofContent...)
	return r
}
