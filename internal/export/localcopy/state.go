package localcopy

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

const stateVersion = 1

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
	}
}

// reviewWithheld loses the slots whose takedown has ended in a view, and reports whether it has changed anything.
func (s *state) reviewWithheld(view store.View) bool {
	var lost []index.Span
	kept := slices.DeleteFunc(slices.Clone(s.Withheld), func(w export.Withheld) bool {
		provider, exists := view.Provider(w.Provider)
		ended := w.Provider != 0 && exists && !provider.Hidden || w.Denial != 0 && !view.Describe([]store.Match{{Generation: w.Denial}}, nil)
		if ended {
			lost = append(lost, w.Slots...)
		}
		return ended || w.Provider != 0 && !exists // The entries of a provider that is removed never return.
	})
	if len(kept) == len(s.Withheld) {
		return false
	}
	if s.Withheld = kept; len(lost) > 0 {
		s.lose(index.Spans{}.With(lost...))
	}
	return true
}
