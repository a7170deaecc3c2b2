package ledger

import (
	"cmp"
	"context"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// The states of a rebuild, beside Waiting.
const (
	// Rebuilding means that it is reading chains, or that lookups do not show its swap yet.
	Rebuilding State = "reading"
	// NeedsAcceptance means that it has read them, and that its swap waits for the operator's word.
	NeedsAcceptance State = "needs-acceptance"
)

// MaxDifferences bounds those that a RebuildStatus lists.
const MaxDifferences = 100

// A RebuildStatus tells of one provider's rebuild.
type RebuildStatus struct {
	Provider peer.ID
	// State is empty if there is none.
	State State
	// Reason may quote a publisher.
	Reason string
	// Differences are what a swap that needs acceptance would change.
	Differences []string
	// SwappedAt is the position of the provider's last swap, or 0.
	SwappedAt index.Position
}

func (r *RebuildStatus) code(c *coder) {
	text(c, &r.Provider)
	text(c, &r.State)
	text(c, &r.Reason)
	list(c, &r.Differences, text)
	number(c, &r.SwappedAt)
}

func (s *state) rebuildStatus(id peer.ID, published index.Position) *RebuildStatus {
	status := &RebuildStatus{Provider: id, SwappedAt: s.provider(id).SwappedAt}
	r := s.rebuildOf(id)
	if r == nil {
		if status.SwappedAt > published {
			status.State, status.Reason = Rebuilding, "lookups do not show the swap yet"
		}
		return status
	}
	d := s.draftOf(r)
	status.State, status.Reason = d.progress()
	if d.complete() && d.needsAcceptance() {
		status.State, status.Differences = NeedsAcceptance, d.differences(MaxDifferences)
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
func (d draft) progress() (State, string) {
	var stuck string
	for i := range d.rebuild.Parts {
		p := &d.rebuild.Parts[i]
		ch, why := d.chain(p.Publisher), d.unnamed(p)
		switch {
		case why != "":
			return Waiting, why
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
			return Rebuilding, fmt.Sprintf("it has read %d advertisements of publisher %s, and found %d more", ch.Ads, p.Publisher, ch.Lag)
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
	if stuck == "" && d.fallsShort() {
		stuck = "no head leads through the last advertisement that was applied; " +
			"if the provider confirms that it serves its newest, `hushdex provider reset --forget` reads up to that" + d.live.adviseCancel(d.rebuild)
	}
	if stuck != "" {
		return Waiting, stuck
	}
	return Rebuilding, "it has read every chain"
}

// A RebuildTask is what a rebuild wants of one publisher's worker.
type RebuildTask struct {
	ID RebuildID
	// Due means that the chain is to be read now. Ready means that the next step of the live chain makes the swap.
	Due, Ready bool
	// Others counts the rebuild's other chains, if the draft has all of this one, and is not stuck.
	Others uint64
	// Closing means that the swap waits for those, and that none is being read for the first time.
	Closing bool
	Goal    Goal
	// Reading is the draft's.
	Reading
}

func (t *RebuildTask) code(c *coder) {
	number(c, &t.ID)
	c.flag(&t.Due)
	c.flag(&t.Ready)
	number(c, &t.Others)
	c.flag(&t.Closing)
	t.Goal.code(c)
	t.Reading.code(c)
}

func (s *state) rebuildTasks(publisher peer.ID) (tasks []RebuildTask) {
	for _, r := range s.rebuildsReading(publisher) {
		d, p := s.draftOf(r), r.part(publisher)
		due := d.awaited(p) == "" && (!d.caughtUp(p) && d.goal(p).Head.Defined() || d.caughtUp(p) && d.mayBeShort(p)) || d.unnamed(p) != ""
		task := RebuildTask{ID: r.ID, Due: due, Ready: s.globals().Merging == 0 && d.ready(), Goal: p.Goal, Reading: d.chain(publisher).Reading}
		if state, _ := d.progress(); state == Rebuilding && d.caughtUp(p) {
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
		if other := &d.rebuild.Parts[i]; other != p && d.live.chain(other.Publisher).known() {
			others++
			closing = closing && (!other.Goal.Chosen || d.caughtUp(other) || d.chain(other.Publisher).Served != 0)
		}
	}
	return others, closing
}

// Rebuild returns the status of a provider's rebuild.
func (c Client) Rebuild(ctx context.Context, provider peer.ID) (RebuildStatus, error) {
	return askOne[RebuildStatus](ctx, c, &query{Kind: rebuildQuery, Peer: provider})
}

// Rebuilds returns the status of each provider that is being rebuilt.
func (c Client) Rebuilds(ctx context.Context) ([]RebuildStatus, error) {
	return ask[RebuildStatus](ctx, c, &query{Kind: rebuildsQuery})
}
