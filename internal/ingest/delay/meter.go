package delay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fade"
)

const (
	// slowAfter is how long reaching a head, or having a step acknowledged, may take before it counts as a delay.
	slowAfter = 3 * time.Second
	// slowReply is the mean reply time that counts as a delay by itself, since an advertisement needs three replies in a row.
	slowReply = time.Second
	// lingers keeps a slow attempt's cause through the start of the next, so that a busy chain's cause does not flicker.
	lingers = 10 * time.Second
	// memory is the time in which a sample or a reply loses 63% of its weight.
	memory = 10 * time.Second
	// A publisher's errors are blamed if mostFail of its requests fail, or if someFail do and the rest are quick.
	someFail, mostFail = 0.1, 0.5
)

// A Meter measures one chain. It is safe for concurrent use, and a nil Meter measures nothing.
type Meter struct {
	// onIndex and onPublisher count the waits that are under way.
	onIndex, onPublisher atomic.Int32

	mu sync.Mutex
	// owned is whether this worker has the chain, as opposed to only probing its publisher.
	owned bool
	// began is when the attempt to reach the head began, or is zero between attempts. An attempt lasts until a round succeeds.
	began time.Time
	// indexTime and publisherTime are the attempt's samples, in seconds that fade.
	indexTime, publisherTime float64
	// blocked is why the last round fell short, unless the chain has advanced since.
	blocked Cause
	// last is the cause of the last attempt, if that was slow and ended at lastEnded.
	last      Cause
	lastEnded time.Time
	// oldest and newest are steps that were not acknowledged at the last sample. Either may be zero.
	oldest, newest commit
	replies        replies
	// uncommitted counts the advertisements that are known and not yet committed, and committed all others.
	uncommitted, committed uint64
	history                history
}

type commit struct {
	position index.Position
	at       time.Time
	// before counts the advertisements of earlier steps.
	before uint64
}

// replies sums up a publisher's recent ones. The sums fade only when another comes, so an idle chain keeps its means.
type replies struct {
	served, failed, seconds float64
	at                      time.Time
}

func (r *replies) meanTime() time.Duration {
	if r.served == 0 {
		return 0
	}
	return time.Duration(r.seconds / r.served * float64(time.Second))
}

func (r *replies) failedShare() float64 {
	if r.failed == 0 {
		return 0
	}
	return r.failed / (r.served + r.failed)
}

type meterKey struct{}

// With returns a context in which OnIndex marks the waits of m's chain.
func With(ctx context.Context, m *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

func meterOf(ctx context.Context) *Meter {
	m, _ := ctx.Value(meterKey{}).(*Meter)
	return m
}

// OnIndex marks a wait for the worker, the catalog or the nodes, until end is called.
func OnIndex(ctx context.Context) (end func()) {
	m := meterOf(ctx)
	if m == nil {
		return func() {}
	}
	m.onIndex.Add(1)
	return func() { m.onIndex.Add(-1) }
}

// OnPublisher marks a request to the publisher, with its retries, until end is called.
func (m *Meter) OnPublisher() (end func()) {
	if m == nil {
		return func() {}
	}
	m.onPublisher.Add(1)
	return func() { m.onPublisher.Add(-1) }
}

// Replied notes a request that has ended at now, and how long its reply took to start.
func (m *Meter) Replied(now time.Time, took time.Duration, failed bool) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	kept := fade.Kept(max(now.Sub(r.at), 0), memory)
	r.served, r.failed, r.seconds, r.at = r.served*kept, r.failed*kept, r.seconds*kept, now
	if failed {
		r.failed++
	} else {
		r.served, r.seconds = r.served+1, r.seconds+took.Seconds()
	}
}

// Committed notes that the catalog has taken a step of the context's chain.
func Committed(ctx context.Context, now time.Time, position index.Position) {
	m := meterOf(ctx)
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.newest = (commit{position, now, m.committed}); m.oldest.position == 0 {
		m.oldest = m.newest
	}
}

// Begin notes that a round or a probe begins, and whether this worker has the chain.
func (m *Meter) Begin(now time.Time, owned bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.owned = owned; m.began.IsZero() {
		m.began, m.indexTime, m.publisherTime = now, 0, 0
	}
}

// Advanced notes how many advertisements the last step has committed. Whatever stopped the chain is then over.
func (m *Meter) Advanced(ads int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocked, m.committed = "", m.committed+uint64(ads)
}

// Blocked notes why a round has fallen short.
func (m *Meter) Blocked(by Cause) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocked = by
}

// CaughtUp notes that a round has reached the head.
func (m *Meter) CaughtUp(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last, m.lastEnded = m.slowness(now), now
	m.began, m.blocked = time.Time{}, ""
}

// SetLag notes how many advertisements are known and not yet committed.
func (m *Meter) SetLag(ads uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uncommitted = ads
}

// Found notes how many advertisements a walk of the context's chain has found so far. The catalog hears of few before the walk ends.
func Found(ctx context.Context, ads uint64) {
	if m := meterOf(ctx); m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.uncommitted = max(m.uncommitted, ads)
	}
}

// lag counts the advertisements that are known and not yet acknowledged. It needs m.mu.
func (m *Meter) lag() uint64 {
	if m.oldest.position == 0 {
		return m.uncommitted
	}
	return m.uncommitted + m.committed - m.oldest.before
}

// sample counts the time since the last sample toward whatever the chain waits for now.
func (m *Meter) sample(now time.Time, elapsed time.Duration, acknowledged index.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.newest.position <= acknowledged {
		m.newest = commit{}
	}
	if m.oldest.position <= acknowledged {
		m.oldest = m.newest
	}
	if m.history.note(now, m.lag()); m.began.IsZero() {
		return
	}
	kept := fade.Kept(elapsed, memory)
	m.indexTime, m.publisherTime = m.indexTime*kept, m.publisherTime*kept
	switch {
	case m.blocked != "":
		// The pause before a retry would count as the index's time.
	case m.onIndex.Load() == 0 && m.onPublisher.Load() > 0:
		// A worker also fetches ahead while it waits for the index, and a quicker publisher would not end that wait.
		m.publisherTime += elapsed.Seconds()
	default:
		m.indexTime += elapsed.Seconds()
	}
}

// slowness returns who has taken most of the attempt's time, if it is slow. It needs m.mu.
func (m *Meter) slowness(now time.Time) Cause {
	switch failing := m.replies.failedShare(); {
	case m.began.IsZero() || now.Sub(m.began) < slowAfter || m.indexTime+m.publisherTime < slowAfter.Seconds()/2:
		return ""
	case m.indexTime > m.publisherTime:
		return Index
	case failing >= mostFail || failing >= someFail && m.replies.meanTime() < slowReply:
		return PublisherErrors
	}
	return PublisherLatency
}

// cause needs m.mu.
func (m *Meter) cause(now time.Time) Cause {
	switch slow := m.slowness(now); {
	case m.blocked != "":
		return m.blocked
	case m.oldest.position != 0 && now.Sub(m.oldest.at) >= slowAfter:
		return Index
	case slow != "":
		return slow
	case m.last != "" && !m.began.IsZero() && now.Sub(m.lastEnded) < lingers:
		return m.last
	case m.replies.meanTime() >= slowReply:
		return PublisherLatency
	}
	return ""
}

// A Report is what a chain's worker has measured. It is sent as JSON, so it may gain fields.
type Report struct {
	Cause Cause `json:",omitempty"`
	// Lag counts the advertisements that are known and not yet acknowledged.
	Lag uint64
	// ReplyTime is the mean time until the publisher's recent replies started. Failures is the share of requests that failed.
	ReplyTime time.Duration
	Failures  float64
	// Estimate is when the lag would be gone, if it went on falling as it lately has. It is 0 if the lag is not falling.
	Estimate time.Duration `json:",omitempty"`
	// History has the lag over ever longer times.
	History []Series
}

func (m *Meter) report(now time.Time) *Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.owned {
		return nil
	}
	r := &Report{Cause: m.cause(now), Lag: m.lag(), ReplyTime: m.replies.meanTime(), Failures: m.replies.failedShare(), History: m.history.series()}
	if m.blocked == "" {
		r.Estimate = m.history.estimate(now, r.Lag)
	}
	return r
}
