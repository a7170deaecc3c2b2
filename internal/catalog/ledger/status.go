package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// A State is where an advertisement stands.
type State string

const (
	// Unknown advertisements were not announced, or were not found under a signed head.
	Unknown State = "unknown"
	// Rejected advertisements have no effect.
	Rejected State = "rejected"
	// Skipped advertisements were given up by the operator, or lack entries that are still asked for.
	Skipped State = "skipped"
	// Waiting advertisements are at, or behind, something that cannot be done now.
	Waiting State = "waiting"
	// Queued advertisements await their turn.
	Queued State = "queued"
	// InProgress advertisements are committed in part or whole, but not yet acknowledged.
	InProgress State = "in-progress"
	// Superseded advertisements were withdrawn by their provider before their entries were read.
	Superseded State = "superseded"
	// Hidden advertisements are applied, and their provider is out of every answer.
	Hidden State = "hidden"
	// Acknowledged advertisements are durable, and show in every lookup.
	Acknowledged State = "acknowledged"
)

// byProgress orders the states of marks. When publishers differ, the status is the furthest along.
var byProgress = []State{Unknown, Rejected, Skipped, Waiting, Queued, InProgress}

// maxMarks bounds how many publishers' marks one status looks at.
const maxMarks = 256

// An AdStatus is the status of one advertisement.
type AdStatus struct {
	State     State
	Reason    string
	Publisher peer.ID
	// Provider is known once the advertisement is committed.
	Provider peer.ID
	// Since is when it was queued, began to wait, or was decided.
	Since time.Time
	// Distance counts the advertisements between it and the head, as of when it was queued.
	Distance uint64
	// Lag counts the advertisements that its chain has yet to commit.
	Lag uint64
	// Owed means that Skipped or Superseded is not final, since entries of its context are still asked for.
	Owed bool
}

func (a *AdStatus) code(c *coder) {
	text(c, &a.State)
	text(c, &a.Reason)
	text(c, &a.Publisher)
	text(c, &a.Provider)
	c.time(&a.Since)
	number(c, &a.Distance)
	number(c, &a.Lag)
	if c.has(seventhEncoding) {
		c.flag(&a.Owed)
	}
}

func (s *state) adStatus(ad cid.Cid, published, acknowledged index.Position) *AdStatus {
	if a, ok := s.applied(ad); ok && a.Retired {
		return &AdStatus{State: Unknown}
	} else if ok {
		status := &AdStatus{State: Acknowledged, Publisher: a.Publisher, Provider: a.Provider, Since: a.Time, Lag: s.chain(a.Publisher).Outstanding()}
		switch p, ch := s.provider(a.Provider), s.chain(a.Publisher); {
		case a.shownAt(p) > acknowledged:
			status.State = InProgress
		case a.Superseded != "" || a.PaidAt > acknowledged:
			c := s.context(a.Number, a.ContextID)
			status.State, status.Reason = s.withoutEntries(&a)
			status.Owed = c.life() == a.Generation && (c.Postponed > 0 || a.PaidAt > acknowledged)
		case p.HiddenAt > published:
			status.State = InProgress
		case p.Hidden && s.policy(a.Provider).Standing == Denied && p.Refill.pending():
			status.State, status.Reason = Rejected, "its provider is denied by the operator, and its entries have been dropped"
		case p.Hidden && s.policy(a.Provider).Standing == Denied:
			status.State, status.Reason = Hidden, "its provider is denied by the operator"
		case p.Refill.Deleted:
			status.State, status.Reason = Hidden, "the operator deletes silent providers' entries, and they are fetched again once its publisher announces"
		case p.Hidden:
			status.State, status.Reason = Hidden, "the operator hides silent providers, and its provider returns once its publisher serves a head"
		case ch.Repeat.Head == ad && ch.Repeat.Undone && ch.Unfollowed != "" && !s.mirrored(a.Publisher, a.Provider):
			status.State, status.Reason = Waiting, ch.Unfollowed
		case s.removedOffChain(&a):
			status.State, status.Reason = Superseded, "its context was removed before the chain forked, and a fork undoes no removal"
		default:
			s.refillStatus(&a, status, acknowledged)
			status.Owed = status.State == Skipped
		}
		return status
	}
	return s.markedStatus(ad)
}

// markedStatus returns the status of an advertisement that is not applied. Anyone can announce it, or put it in a chain. So once
// a publisher that speaks for its provider has gone past it, only the publishers that share a provider with that one count.
func (s *state) markedStatus(ad cid.Cid) *AdStatus {
	var statuses []*AdStatus
	var decided, waiting *AdStatus
	announced := map[*AdStatus]bool{}
	s.scan(markKey(ad, ""), "", func(publisher string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		status := s.markStatus(ad, peer.ID(publisher), &m)
		status.Publisher, statuses = peer.ID(publisher), append(statuses, status)
		if m.Kind == markInvalid && status.State == Rejected {
			statuses, decided, waiting = []*AdStatus{status}, nil, nil
			return false
		}
		if (status.State == Rejected || status.State == Skipped) && !m.Foreign {
			decided = status
		}
		if announced[status] = m.Kind == markAnnounced; status.State == Waiting && !announced[status] {
			waiting = status
		}
		return len(statuses) < maxMarks
	})
	if decided != nil {
		sharing := s.sharingWith(decided.Publisher)
		statuses = slices.DeleteFunc(statuses, func(other *AdStatus) bool {
			// A chain that waits would reject it for the same reason.
			return !slices.Contains(sharing, other.Publisher) || decided.State == Rejected && other.State == Waiting
		})
	}
	if waiting != nil && decided == nil { // nor does a bare announce hide that a chain has found it under a signed head
		statuses = slices.DeleteFunc(statuses, func(other *AdStatus) bool { return announced[other] })
	}
	if len(statuses) == 0 {
		return &AdStatus{State: Unknown}
	}
	return slices.MaxFunc(statuses, func(a, b *AdStatus) int { return slices.Index(byProgress, a.State) - slices.Index(byProgress, b.State) })
}

func (s *state) markStatus(ad cid.Cid, publisher peer.ID, m *mark) *AdStatus {
	ch := s.chain(publisher)
	reading, status := &ch.Reading, &AdStatus{State: Queued, Reason: m.Reason, Since: m.Time, Distance: m.Distance, Lag: ch.Outstanding()}
	list := s.listAwaited(ad, publisher, m)
	if list != nil {
		reading, status.Lag = &list.Reading, status.Lag+list.Lag
		status.Reason = "it is on the list of its provider's advertisements that are tried again, since the policy has changed"
	}
	switch {
	case !m.holds(ch) && m.Kind == markAnnounced:
		status.State, status.Reason = Unknown, cmp.Or(ch.Unfollowed, "it was announced, but is not under its publisher's signed head")
	case !m.holds(ch):
		status.State = Unknown
	case m.Kind == markRejected && list == nil, m.Kind == markInvalid:
		status.State, status.Reason = Rejected, cmp.Or(s.reason(publisher, m), "a permission that it needs was revoked, or its branch abandoned, before it was applied")
	case m.Kind == markSkipped:
		status.State = Skipped
	case reading.Waiting != "":
		status.State, status.Reason, status.Since = Waiting, reading.Waiting, reading.WaitingSince
	case reading.Partial.Ad == ad:
		status.State = InProgress
	}
	return status
}

// listAwaited returns the open list that has yet to come to a marked advertisement, or nil.
func (s *state) listAwaited(ad cid.Cid, publisher peer.ID, m *mark) *OpenList {
	if _, listed := s.onList(ad, publisher); !listed {
		return nil
	}
	provider := m.provider()
	l := s.openList(publisher, provider)
	if l == nil || l.overtakes(m) || m.Sequence < s.provider(provider).furthestOn(publisher).Sequence || !l.Search && m.Sequence <= l.Through {
		return nil
	}
	return l
}

// A ContextExtension is the extended providers of one context.
type ContextExtension struct {
	ContextID []byte
	Extension
}

func (e *ContextExtension) code(c *coder) {
	c.bytes(&e.ContextID)
	e.Extension.code(c)
}

// A ProviderStatus describes a provider from its first committed step on, which is before any entry of it shows.
type ProviderStatus struct {
	ID         peer.ID
	Number     index.ProviderNumber
	Addrs      []string
	Extended   []seal.Extended
	Contextual []ContextExtension
	// Hidden providers are out of every answer, because they are denied or their publishers have fallen silent.
	Hidden bool
	// Changing is set from when the provider is to be hidden or shown again until lookups show that.
	Changing bool
	// LastAd is the newest that is acknowledged, if any is. LastAdTime strictly increases with it.
	LastAd     cid.Cid
	LastAdTime time.Time
	// Lag counts the advertisements that are known and not yet acknowledged.
	Lag              uint64
	Hashes, Contexts uint64
	Quota            Quota
	// Publisher served its last advertisement, and Progress is that of its chain.
	Publisher peer.ID
	Progress  Progress
	// Problem is that of its chain, unless it is the rejection of another provider's advertisement.
	Problem Problem
	// Refilling is set until lookups show the entries that a reindex or a deletion has dropped. Restored means that it was a reindex.
	Refilling, Restored bool
	// Behind is set until lookups show what its chain has advertised since the backup.
	Behind bool
	// Owed counts the advertisements whose entries are not back, and Resends those whose entries a reset has yet to send again.
	Owed, Resends uint64
	// Recounting is set until a reset has listed those.
	Recounting bool
	// Held is set while it is out of answers because a restore has left its chains short of where they had been.
	Held bool
	// PassedOver counts the advertisements that its publishers' chains have rejected or skipped, whoever they were for.
	PassedOver uint64
	// Postponed counts its advertisements whose entries are.
	Postponed uint64
}

func (p *ProviderStatus) code(c *coder) {
	text(c, &p.ID)
	number(c, &p.Number)
	list(c, &p.Addrs, text)
	list(c, &p.Extended, (*coder).extended)
	list(c, &p.Contextual, record)
	c.flag(&p.Hidden)
	c.flag(&p.Changing)
	c.cid(&p.LastAd)
	c.time(&p.LastAdTime)
	number(c, &p.Lag)
	number(c, &p.Hashes)
	number(c, &p.Contexts)
	p.Quota.code(c)
	text(c, &p.Publisher)
	p.Progress.code(c)
	p.Problem.code(c)
	c.flag(&p.Refilling)
	c.flag(&p.Restored)
	c.flag(&p.Behind)
	number(c, &p.Owed)
	number(c, &p.Resends)
	c.flag(&p.Recounting)
	c.flag(&p.Held)
	number(c, &p.PassedOver)
	if c.has(seventhEncoding) {
		number(c, &p.Postponed)
	}
}

func (s *state) providerStatus(id peer.ID, published, acknowledged index.Position) *ProviderStatus {
	p := s.provider(id)
	ch := s.chain(p.Publisher)
	progress := ch.Progress
	last, committed := p.milestoneAt(acknowledged), p.milestoneAt(^index.Position(0))
	changing := p.HiddenAt > s.shown(published).Through
	status := &ProviderStatus{
		ID: id, Number: p.Number, Addrs: p.Addrs, Extended: without(p.Extended, p.Withheld), Hidden: p.Hidden && !changing, Changing: changing,
		LastAd: last.Ad, LastAdTime: last.Time,
		Lag:    progress.Outstanding() + committed.Count - last.Count,
		Hashes: p.Hashes, Contexts: p.Contexts, Quota: s.quotaUnder(id, s.globals()),
		Publisher: p.Publisher, Progress: progress, Postponed: p.shownPostponed(acknowledged), PassedOver: p.shownPostponed(acknowledged),
	}
	if problem := ch.Problem(); problem.State != Rejected || ch.Rejections.Provider == "" || ch.Rejections.Provider == id {
		status.Problem = problem
	}
	for _, publisher := range s.speakers(id) {
		if other := s.chain(publisher); s.waitsForOrder(&other.Reading, publisher, id) {
			status.Problem = Problem{Waiting, "publisher " + publisher.String() + " waits: " + other.Waiting, other.WaitingSince}
		}
		if l := s.openList(publisher, id); l != nil && (l.Lag > 0 || publisher == p.Publisher) {
			if status.Lag += max(l.Lag, 1); l.Waiting != "" {
				status.Problem = Problem{Waiting, l.Waiting, l.WaitingSince}
			}
		}
	}
	for _, publisher := range slices.Compact(slices.Sorted(slices.Values(s.everSpeakers(id)))) {
		status.PassedOver += s.chain(publisher).Rejections.Count + s.chain(publisher).Skips
	}
	r := &p.Refill
	if r.GivenUp {
		status.PassedOver += r.Owed
	}
	status.Refilling, status.Restored, status.Owed = p.Erased || r.pending() || r.WholeAt > acknowledged, r.Restored, r.Owed
	status.Resends, status.Recounting = r.Resends, r.Stage == recounting
	status.Held = r.held() && !p.Hidden
	status.Behind = ch.CatchUp.Behind && s.behind(p.Publisher) || ch.CatchUp.At > acknowledged
	if status.Refilling {
		status.LastAd, status.LastAdTime, status.Lag = cid.Undef, time.Time{}, status.Lag+r.Owed
		status.Problem = cmp.Or(s.refillProblem(id), status.Problem)
	}
	if status.LastAd.Defined() && slices.Contains([]State{Skipped, Superseded}, s.adStatus(status.LastAd, published, acknowledged).State) {
		status.LastAd = cid.Undef // its entries were given up, or release 202b94c noted one that it superseded
	}
	if p.ExtendedBytes > 0 {
		s.scan(key(extensionSpace, ordered(p.Number)), "", func(contextID string, _ []byte) bool {
			id := []byte(contextID)
			c := s.context(p.Number, id)
			status.Contextual = append(status.Contextual, ContextExtension{id, Extension{without(c.Extension.Providers, c.Withheld), c.Extension.Override}})
			return true
		})
	}
	return status
}

// State returns that of the provider's newest advertisements.
func (p *ProviderStatus) State() State {
	switch {
	case p.Changing:
		return InProgress
	case p.Hidden:
		return Hidden
	case p.Problem.State == Waiting:
		return Waiting
	case p.Lag > 0 || p.Refilling:
		return InProgress
	}
	return cmp.Or(p.Problem.State, Acknowledged)
}

const (
	// Idle is the state of a chain of which lookups show all that it knows of.
	Idle State = "idle"
	// Unfollowed is that of a chain whose publisher has served or announced a head that has had no effect.
	Unfollowed State = "unfollowed"
)

// A Problem is why the newest of a chain does not show in lookups. It is zero if there is none.
type Problem struct {
	// State is Waiting, Unfollowed or Rejected.
	State  State
	Reason string
	Since  time.Time
}

func (p *Problem) code(c *coder) {
	text(c, &p.State)
	text(c, &p.Reason)
	c.time(&p.Since)
}

// Problem returns the chain's, if it has one.
func (ch *Chain) Problem() Problem {
	switch r := ch.Rejections; {
	case ch.Waiting != "":
		return Problem{Waiting, ch.Waiting, ch.WaitingSince}
	case ch.Unfollowed != "":
		return Problem{State: Unfollowed, Reason: ch.Unfollowed}
	case r.Count > 0 && r.Last == ch.Cursor && r.Last == ch.Head:
		return Problem{Rejected, fmt.Sprintf("its newest advertisement, %s, was rejected: %s", r.Last, r.Reason), r.Time}
	}
	return Problem{}
}

// Problem returns the chain's, or else why its providers are not back, or why one of its lists waits.
func (p *Publisher) Problem() Problem {
	switch i := slices.IndexFunc(p.Lists, func(l OpenList) bool { return l.Waiting != "" }); {
	case p.Waiting != "":
		return p.Chain.Problem()
	case p.Unfilled != "":
		return Problem{State: Waiting, Reason: p.Unfilled}
	case i >= 0:
		return Problem{Waiting, p.Lists[i].Waiting, p.Lists[i].WaitingSince}
	}
	return cmp.Or(p.Held, p.Chain.Problem())
}

// Stuck returns the reading that waits at ad or, if that is undefined, at any advertisement: the chain, or else a list, or else a rebuild.
// It returns the zero Reading if none does.
func (p *Publisher) Stuck(ad cid.Cid) (Scope, Reading) {
	return p.FirstReading(func(r Reading) bool { return r.Blocked.Defined() && (!ad.Defined() || r.Blocked == ad) })
}

// FirstReading is Stuck for any condition.
func (p *Publisher) FirstReading(waits func(Reading) bool) (Scope, Reading) {
	if waits(p.Reading) {
		return Scope{}, p.Reading
	}
	for _, l := range p.Lists {
		if waits(l.Reading) {
			return Scope{List: l.Provider}, l.Reading
		}
	}
	for _, r := range p.Rebuilds {
		if r.Due && waits(r.Reading) {
			return Scope{Rebuild: r.ID}, r.Reading
		}
	}
	return Scope{}, Reading{}
}

// State returns that of the publisher's chain.
func (p *Publisher) State() State {
	switch {
	case p.Problem().State == Waiting:
		return Waiting
	case p.Outstanding() > 0 || p.Refilling() || len(p.Lists) > 0:
		return InProgress
	case p.Served < p.Contact.Position:
		return Queued
	case p.Unpublished:
		return InProgress
	}
	return cmp.Or(p.Problem().State, Idle)
}
