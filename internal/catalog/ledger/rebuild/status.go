package rebuild

import (
	"cmp"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func adviseCancel(s *rows.State, r *rows.Rebuild) string {
	if s.Inherited.RestoresErased(s, r) {
		return ""
	}
	return ", and `hushdex provider reset --cancel` keeps what lookups show"
}

// progress tells of a part that is being read, or else of the first that is stuck.
func (d Draft) progress() (wire.State, string) {
	var stuck string
	for i := range d.Rebuild.Parts {
		p := &d.Rebuild.Parts[i]
		ch, why := d.Chain(p.Publisher), d.unnamed(p)
		switch {
		case why != "":
			return wire.Waiting, why
		case d.caughtUp(p) && !d.mayBeShort(p) || d.awaited(p) != "":
			continue
		case !d.Followed(p.Publisher):
			why = "it is not followed, and must announce"
		case !d.goal(p).Head.Defined() && !d.caughtUp(p):
			why = d.Live.Chain(p.Publisher).Waiting
		default:
			why = ch.Waiting
		}
		if why == "" {
			return wire.Rebuilding, fmt.Sprintf("it has read %d advertisements of publisher %s, and found %d more", ch.Ads, p.Publisher, ch.Lag)
		}
		cure := "`hushdex provider revoke-publisher` leaves that chain out"
		if ch.Blocked.Defined() {
			cure = fmt.Sprintf("`hushdex provider skip %s --ad %s` gives up that advertisement", p.Publisher, ch.Blocked)
		}
		if ch.Blocked.Defined() && ch.Walking {
			cure = fmt.Sprintf("`hushdex provider skip %s --ad %s --drop-earlier` gives up that advertisement and all before it, also those that lookups show now", p.Publisher, ch.Blocked)
		}
		stuck = cmp.Or(stuck, fmt.Sprintf("publisher %s: %s; %s", p.Publisher, why, cure))
	}
	if stuck == "" && d.Inherited.FallsShort(d.State) {
		stuck = "no head leads through the last advertisement that was applied; " +
			"if the provider confirms that it serves its newest, `hushdex provider reset --forget` reads up to that" + adviseCancel(d.Live, d.Rebuild)
	}
	if stuck != "" {
		return wire.Waiting, stuck
	}
	return wire.Rebuilding, "it has read every chain"
}

// awaitedBy returns a RebuildTask's Others and Closing.
func (d Draft) awaitedBy(p *rows.Part) (others uint64, closing bool) {
	closing = !d.complete()
	for i := range d.Rebuild.Parts {
		if other := &d.Rebuild.Parts[i]; other != p && d.Live.Chain(other.Publisher).Known() {
			others++
			closing = closing && (!other.Goal.Chosen || d.caughtUp(other) || d.Chain(other.Publisher).Served != 0)
		}
	}
	return others, closing
}

// Status tells how far a provider's rebuild has come.
func Status(s *rows.State, id peer.ID, visible index.Position) *wire.RebuildStatus {
	status := &wire.RebuildStatus{Provider: id, SwappedAt: s.Provider(id).SwappedAt}
	r := Of(s, id)
	if r == nil {
		if status.SwappedAt > visible {
			status.State, status.Reason = wire.Rebuilding, "lookups do not show the swap yet"
		}
		return status
	}
	d := draftOf(s, r)
	status.State, status.Reason = d.progress()
	if d.complete() && d.needsAcceptance() {
		status.State, status.Differences = wire.NeedsAcceptance, d.differences(wire.MaxDifferences)
		status.Reason = "its publishers alternated, and reading their chains one after another changes some answers"
		if r.OrderInDoubt != "" {
			status.Reason = "its publishers may have alternated, so reading their chains one after another may let an old advertisement undo a newer one"
		} else if r.Parts[0].Older {
			status.Reason = "it has read a waiting chain first, which is right only if that chain is the older one"
		}
		status.Reason += "; `hushdex provider reset --forget --accept` swaps all the same" + adviseCancel(s, r)
	}
	return status
}

// Tasks returns what the rebuilds want of a publisher's worker.
func Tasks(s *rows.State, publisher peer.ID) (tasks []wire.RebuildTask) {
	for _, r := range Reading(s, publisher) {
		d, p := draftOf(s, r), r.Part(publisher)
		due := d.awaited(p) == "" && (!d.caughtUp(p) && d.goal(p).Head.Defined() || d.caughtUp(p) && d.mayBeShort(p)) || d.unnamed(p) != ""
		task := wire.RebuildTask{ID: r.ID, Due: due, Ready: s.Globals().Merging == 0 && d.ready(), Goal: p.Goal, Reading: d.Chain(publisher).Reading}
		if state, _ := d.progress(); state == wire.Rebuilding && d.caughtUp(p) {
			task.Others, task.Closing = d.awaitedBy(p)
		}
		tasks = append(tasks, task)
	}
	return tasks
}
