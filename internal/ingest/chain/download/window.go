// Package download fetches and seals the entries of a chain's advertisements, within the memory that the chain may use.
//
// Each chunk of entries names the next, so one advertisement gives a chunk for each
// round trip. A chain goes faster by fetching and sealing the entries of the
// advertisements after the current one, and holding them until their turn.
package download

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	// The window, in advertisements, starts at firstWindow and doubles with each that is finished.
	firstWindow = 4
	// UsualWindow is where it ends, unless the publisher is far enough to be allowed more requests at once.
	UsualWindow = 32
	// completePerPlace is how many large advertisements may wait, complete, for each place in the window.
	completePerPlace = 7
	// quickPiece is how soon a piece must come to show that the link has room for twice as many.
	quickPiece = 5 * time.Second
)

// State is what a Window leaves to the next.
type State struct {
	// widest bounds how many advertisements are downloaded at once, unless it is 0.
	widest int
}

// A Window decides how many advertisements are downloaded at once.
type Window struct {
	state  *State
	round  *round.Round
	budget *limits.Budget
	// ctx ends the downloads.
	ctx context.Context
	// size is in advertisements. adSize is the mean bytes of the last few, sealed.
	size, adSize int
	// bundles are those of the advertisements that are being downloaded.
	bundles Bundles
}

// NewWindow returns a Window that charges a budget for what it holds. It must be closed, once ctx has ended.
func NewWindow(ctx context.Context, state *State, r *round.Round, budget *limits.Budget) *Window {
	return &Window{state: state, round: r, budget: budget, ctx: ctx, size: firstWindow}
}

// Close releases the bundles in use.
func (w *Window) Close() { w.Release(w.bundles) }

// Size returns the size to which the window has grown.
func (w *Window) Size() int { return w.size }

// Resize sets that.
func (w *Window) Resize(ads int) { w.size = ads }

// Room returns how many advertisements may be downloaded now, and how many more may wait that are complete.
// A long advertisement takes many round trips, in which those after it would otherwise fill the window and leave the link idle.
func (w *Window) Room() (downloading, complete int) {
	// Many large advertisements would each get a little of the budget, and none would be ready in time.
	fit := 1 + w.budget.Most()/max(w.adSize, 1)
	downloading = min(w.size, cmp.Or(w.state.widest, w.size), fit)
	if w.adSize <= limits.LightWork {
		return downloading, 0
	}
	return downloading, min(fit-downloading, completePerPlace*downloading)
}

// Finished notes that all the entries of an advertisement have come, and how many bytes they took.
func (w *Window) Finished(bytes int) {
	w.adSize = (3*cmp.Or(w.adSize, bytes) + bytes) / 4
	w.Widen()
}

// Widen is for when an advertisement needs no more of the window.
func (w *Window) Widen() {
	most := UsualWindow
	if shortcuts := w.round.Shortcuts; shortcuts != nil {
		most = max(most, shortcuts.Pace().Most*3/4) // or samples of the head would queue behind entries, and come in bunches
	}
	w.size = min(2*w.size, most)
}

// Fit fits the downloads to the publisher's link, by how a piece has come. They share it, so too many would all time out together, in every round.
func (w *Window) Fit(p *Piece) {
	switch {
	case errors.Is(p.Err, fetch.ErrTooSlow):
		w.state.widest = 1
	case p.Err != nil || p.Answered.Sub(p.Asked) > quickPiece:
	case w.state.widest < UsualWindow:
		w.state.widest *= 2
	default:
		w.state.widest = 0
	}
}
