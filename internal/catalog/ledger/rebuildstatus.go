package ledger

import (
	"cmp"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (s *state) rebuildStatus(id peer.ID, published index.Position) *wire.RebuildStatus {
	status := &wire.RebuildStatus{Provider: id, SwappedAt: s.provider(id).SwappedAt}
	r := s.rebuildOf(id)
	if r == nil {
		if status.SwappedAt > published {
			status.State, status.Reason = wire.Rebuilding, "lookups do not show the swap yet"
		}
		return status
	}
	d := s.draftOf(r)
	status.State, status.Reason = d.progress()
	if d.complete() && d.needsAcceptance() {
		status.State, status.Differences = wire.NeedsAcceptance, d.differences(wire.MaxDifferences)
		status.Reason = "its publishers alternated, and reading their chains one after another changes some answers"
		if r.OrderInDoubt != "" {
			status.Reason = "its publishers may have alternated, so reading their chains one after another may let an old advertisement undo a newer one"
		} else if r.Parts[0].Older {
			status.Reason = "it has read a waiting chain first, which is right only if that chain is the older one"
		}
		status.Reason += "; `hushdex provider reset --forget --accept` swaps all the same" + s.adviseCancel(r)
	}
	return status
}

func (s *state) adviseCancel(r *rebuild) string {
	if s.restoresErased(r) {
		return ""
	}
	return ", and `hushdex provider reset --cancel` keeps what lookups show"
}

// progress tells of a part that is being read, or else of the first that is stuck.
func (d draft) progress() (wire.State, string) {
	var stuck string
	for i := range d.rebuild.Parts {
		p := &d.rebuild.Parts[i]
		ch, why := d.chain(p.Publisher), d.unnamed(p)
		switch {
		case why != "":
			return wire.Waiting, why
		case d.caughtUp(p) && !d.mayBeShort(p) || d.awaited(p) != "":
			continue
		case !d.followed(p.Publisher):
			why = "it is not followed, and must announce"
		case !d.goal(p).Head.Defined() && !d.caughtUp(p):
			why = d.live.chain(p.Publisher).Waiting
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
	if stuck == "" && d.inherited.FallsShort(d.state) {
		stuck = "no head leads through the last advertisement that was applied; " +
			"if the provider confirms that it serves its newest, `hushdex provider reset --forget` reads up to that" + d.live.adviseCancel(d.rebuild)
	}
	if stuck != "" {
		return wire.Waiting, stuck
	}
	return wire.Rebuilding, "it has read every chain"
}

func (s *state) rebuildTasks(publisher peer.ID) (tasks []wire.RebuildTask) {
	for _, r := range s.rebuildsReading(publisher) {
		d, p := s.draftOf(r), r.part(publisher)
		due := d.awaited(p) == "" && (!d.caughtUp(p) && d.goal(p).Head.Defined() || d.caughtUp(p) && d.mayBeShort(p)) || d.unnamed(p) != ""
		task := wire.RebuildTask{ID: r.ID, Due: due, Ready: s.globals().Merging == 0 && d.ready(), Goal: p.Goal, Reading: d.chain(publisher).Reading}
		if state, _ := d.progress(); state == wire.Rebuilding && d.caughtUp(p) {
			task.Others, task.Closing = d.awaitedBy(p)
		}
		tasks = append(tasks, task)
	}
	return tasks
}

// awaitedBy returns a RebuildTask's Others and Closing.
func (d draft) awaitedBy(p *part) (others uint64, closing bool) {
	closing = !d.complete()
	for i := range d.rebuild.Parts {
		if other := &d.rebuild.Parts[i]; other != p && d.live.chain(other.Publisher).Known() {
			others++
			closing = closing && (!other.Goal.Chosen || d.caughtUp(other) || d.chain(other.Publisher).Served != 0)
		}
	}
	return others, closing
}
