package panel

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// This file is what rounds and operators ask of a Keeper.

// Obstacle returns why some node could go on answering from before a round's target, or nil. The reason is built only when asked for.
// A seat that need not have cleared the target yet counts if it is up, so that a prepare begins only if it can end. For a publication all must have.
func (k *Keeper) Obstacle(target index.Position, mustClear func(*session.Session) bool) func() string {
	if group := k.unheardSinceUpgrade(); group != 0 {
		return func() string {
			return fmt.Sprintf("waiting for a majority of group %d, whose nodes may still be answering under an earlier release: upgrade or replace them", group)
		}
	}
	if k.Incomplete() {
		return func() string { return "waiting for the catalog to log a panel that only nodes or workers remember" }
	}
	l := k.unaware(func(s *session.Session) bool { return k.seats.sound(s) && (s.Panel.Cleared >= target || !mustClear(s)) })
	if l == nil {
		return nil
	}
	return func() string { return k.describe(l) }
}

// unaware returns the panel that will stand longest of those with a quorum of seats that are not aware, or nil. aware also gets nil, for a silent seat.
func (k *Keeper) unaware(aware func(*session.Session) bool) (longest *listing) {
	for i := range k.state.roster.panels {
		l := &k.state.roster.panels[i]
		if !k.mayHaveOpened(l) || k.periods.over(l) {
			continue
		}
		rest := slices.DeleteFunc(k.seats.remaining(l), func(seat replication.Seat) bool { return aware(k.seats.session(seat.Process)) })
		if len(rest) >= l.Quorum && (longest == nil || k.standsFor(l) > k.standsFor(longest)) {
			longest = l
		}
	}
	return longest
}

// standsFor returns about how long a panel will stand if its silent seats stay so, or 0 if it needs no such wait.
func (k *Keeper) standsFor(l *listing) time.Duration {
	if k.periods.over(l) || len(k.silent(l)) < l.Quorum {
		return 0
	}
	return max(k.periods.left(l), time.Second)
}

// silent returns the names of the seats of a panel that do not report, and are not known to have left.
func (k *Keeper) silent(l *listing) (names []string) {
	for _, seat := range l.Seats {
		if _, left := k.seats.leftAt[seatKey{l.ID, seat.Process}]; !left && k.seats.session(seat.Process) == nil {
			names = append(names, seat.Name)
		}
	}
	return names
}

func (k *Keeper) describe(l *listing) string {
	silent := k.silent(l)
	if len(silent) < l.Quorum {
		return "waiting for most panel nodes to prepare, and for their lease grants to expire; if this lasts, those nodes do not hear the leader's replies"
	}
	wait := fmt.Sprintf("waiting about %v more", k.periods.left(l).Round(time.Second))
	if k.periods.left(l) == 0 {
		wait = fmt.Sprintf("waiting until half of the members %v have run for %v", k.periods.renewers(l), k.periods.wait(l).Round(time.Second))
	}
	who, arguments := "nodes that the catalog does not know of", "--all"
	if silent = slices.Compact(silent); len(silent) > maxSeats || slices.Contains(silent, former.UnknownNode) {
		who = "earlier processes of many nodes"
	} else if len(silent) > 0 {
		who, arguments = "earlier processes of "+strings.Join(silent, ", "), strings.Join(silent, " ")
	}
	return fmt.Sprintf("%s, since %s may be cut off and still answering. If they have surely ended, run `hushdex catalog ended %s`", wait, who, arguments)
}

// Unreached returns why the members should not change yet, or "": a panel that has not been heard from since some time may be cut off.
// Only half of the members that it names can tell when its period has ended, and a change may leave too few of them.
func (k *Keeper) Unreached(since time.Duration) string {
	if l := k.unaware(func(s *session.Session) bool { return s != nil && s.HeardAt >= since }); l != nil {
		return k.describe(l)
	}
	return ""
}

// ListsMembers reports whether the present members can renew every open panel.
func (k *Keeper) ListsMembers() bool {
	return !slices.ContainsFunc(k.state.roster.at(open), func(l *listing) bool { return l.membersAt != k.cfg.MembersAt() })
}

// End takes the operator's word that the silent processes of some nodes have ended, or of all if names is empty.
// It returns a test of whether the log has that. The leader must have had the time to hear from every node.
func (k *Keeper) End(names []string) (logged func() bool, err error) {
	for _, name := range names {
		seated := func(l listing) bool { return slices.Contains(k.silent(&l), name) }
		if !k.log.InMap(name) && !slices.ContainsFunc(k.state.roster.panels, seated) {
			return nil, fmt.Errorf("no node is named %q", name)
		}
	}
	var ended []seatKey
	for _, l := range k.state.roster.panels {
		if l.Quorum == 0 && len(names) == 0 {
			k.periods.overAt[l.ID], ended = k.log.Now()+replication.WithDrift(l.Grant), append(ended, seatKey{panel: l.ID})
		}
		for _, seat := range l.Seats {
			if k.seats.session(seat.Process) == nil && (len(names) == 0 || slices.Contains(names, seat.Name)) {
				k.seats.leave(&l, seat, k.log.Now())
				ended = append(ended, seatKey{l.ID, seat.Process})
			}
		}
	}
	listed := func(key seatKey) bool {
		l := k.state.roster.find(key.panel)
		return l != nil && (l.Quorum == 0 || slices.ContainsFunc(l.Seats, func(seat replication.Seat) bool { return seat.Process == key.process }))
	}
	return func() bool { return !slices.ContainsFunc(ended, listed) }, nil
}

// unheardSinceUpgrade returns a group of which no majority has reported, if the log is of a release that logged no former.Terms, or 0.
// Nodes of 1f2b03a and 202b94c answer for as long as their whole group runs.
func (k *Keeper) unheardSinceUpgrade() index.GroupID {
	if k.state.listed {
		return 0
	}
	for _, g := range owners(k.log.Shards) {
		if k.seats.heardOf(g) < g.Majority() {
			return g.ID
		}
	}
	return 0
}

// Status describes the open panel that can spare most seats.
func (k *Keeper) Status() control.PanelStatus {
	status := control.PanelStatus{Outlast: k.state.roster.period}
	for _, l := range k.state.roster.at(open) {
		if seated := k.seated(l); status.Quorum == 0 || len(seated)-l.Quorum >= len(status.Seats)-status.Quorum {
			status.Outlast, status.Seats, status.Quorum = l.Outlast, seated, l.Quorum
		}
	}
	for _, l := range k.state.roster.at(closed, dismissed) {
		status.Wait = max(status.Wait, k.standsFor(l))
	}
	return status
}
