// Package repair fills a node's store from pages, and gives pages to other nodes. One mechanism serves an empty disk,
// a node behind the trimmed log, damage, and a shard that moves. It needs no snapshot: the records are copied first,
// and then the entries, while the node follows the log.
//
// Nothing whole is deleted until its replacement is known to exist, which Repairer.irreplaceable decides. A node marks its data
// as suspect before it asks others for theirs, and never confirms suspect data. So if every copy fails at once, the last node to notice keeps its own.
package repair

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// reproveAfter is the wait before a proof is sought again, if the disk refused the drop that it was for.
const reproveAfter = 5 * time.Second

var (
	errOutOfReach = errors.New("the catalog's log no longer reaches this node")
	errOtherLog   = errors.New("some records were copied from a node that has followed another log")
)

// A Log is the part of a follow.Follower that repair uses.
type Log interface {
	Durable() replication.Mark
	Ahead() manifest.Assignment
	Slots() index.Spans
	History() replication.History
	Trimmed() bool
	FetchFrom(member loop.Addr)
	StartAt(replication.Mark)
}

// Config is what a Repairer needs of its node.
type Config struct {
	Env     loop.Env
	Catalog *contact.Catalog
	Sources Sources
	Archive *archival.Reader
	Logger  *slog.Logger
	Pacer   *pace.Pacer
	// Copied counts the bytes of pages.
	Copied prometheus.Counter

	// Stored describes the store. Its owner keeps it up to date.
	Stored *manifest.Manifest
	Log    Log
	Damage *health.Damage
	// Placeholder is set if the store is an empty one in memory, in place of data that does not open.
	Placeholder bool
	// UnopenedSlots are all that such data may have.
	UnopenedSlots index.Spans
	Import        Importer
	// Wake is called when a request that had to wait has become due.
	Wake func()
}

// A Repairer repairs one store. It never writes to that, but says what to write. Its methods run on the loop.
type Repairer struct {
	cfg   Config
	pager *pager

	// survey, census and proof are nil unless they are under way.
	survey *survey
	census *census
	proof  *proof
	// keptSince is when the store last kept no slots, or was opened.
	keptSince time.Duration
	// dropAt is when more lost slots may be dropped, while others have no replacement yet.
	dropAt time.Duration

	// No entries are copied while records is set.
	records *recordsCopy
	// recordsFrom is where the pages of records were read, until the node has found that on its own log.
	recordsFrom replication.History
	entries     entriesCopy
	// replaysArchive is set while the log comes from the archive.
	replaysArchive bool
}

// New returns a Repairer, which does nothing until it is called.
func New(cfg Config) *Repairer {
	p := &pager{env: cfg.Env, pacer: cfg.Pacer, copied: cfg.Copied, wake: cfg.Wake, receivedAt: cfg.Env.Now(), answered: map[loop.Addr]time.Duration{}}
	return &Repairer{cfg: cfg, pager: p, keptSince: cfg.Env.Now(), entries: entriesCopy{pager: p, stored: cfg.Stored, importer: cfg.Import, archive: cfg.Archive}}
}

// A Restart says that the node's data is to be replaced by an empty store.
type Restart struct {
	Reason error
	// From, unless it is nil, is for the new store's Repairer.CopyRecords. Otherwise the catalog's log will fill that store.
	From *Start
}

// A Start is where a copy begins: at the sources of a shard map, and at a position that the catalog's log reaches.
type Start struct {
	Map     *index.Map
	AtLeast index.Position
	// Archived, unless it is nil, takes the place of both.
	Archived *archival.Offer
}

// Plan takes the next step toward replacing what the node cannot use. It returns nil unless that is the whole store, and the time has come.
func (r *Repairer) Plan() *Restart {
	r.renewProofs()
	if restart := r.planRefill(); restart != nil {
		return restart
	}
	catalog, damage, stored := r.cfg.Catalog, r.cfg.Damage, r.cfg.Stored
	switch fatal, lost := damage.Fatal(), damage.Lost().Within(stored.Held); {
	case catalog.Contradicted(): // what it holds may exist nowhere else
		r.proof = nil
	case fatal != nil && r.cfg.Env.Now() >= catalog.HeardUntil(): // only a leader tells whether its log contradicts the node's
	case fatal != nil:
		if s := r.surveyFrom(replication.Mark{}); s.outOfReach() || s.feeds() {
			return r.proveStore(s, fatal)
		}
	case r.records != nil:
	case r.cfg.Log.Trimmed() && r.awaitsArchivedLog():
		r.proof = nil
	case r.cfg.Log.Trimmed():
		if s := r.surveyFrom(r.cfg.Log.Durable()); !s.outOfReach() {
			r.proof = nil
		} else if s.after > 0 {
			return r.proveStore(s, errOutOfReach)
		} else {
			r.CopyRecords(Start{Map: s.shards, AtLeast: s.oldest})
		}
	case len(lost) > 0:
		if !r.proof.ofSlots() {
			r.proof = &proof{pager: r.pager, atLeast: stored.Position()}
		}
		r.proof.askForSlots(catalog.Cluster(), lost, r.entrySources)
	default:
		r.survey, r.proof = nil, nil
	}
	return nil
}

// surveyFrom asks the members about a position, when that is due, and returns what is known.
func (r *Repairer) surveyFrom(after replication.Mark) *survey {
	if r.survey == nil || r.survey.after != after.Position {
		r.survey = &survey{env: r.cfg.Env, catalog: r.cfg.Catalog, after: after.Position, began: r.cfg.Env.Now()}
	}
	r.survey.ask(after)
	return r.survey
}

func (r *Repairer) entrySources(span index.Span) []Source {
	return r.cfg.Sources.Entries(span, r.cfg.Stored.Map, r.cfg.Log.Ahead().Map)
}

// CopyRecords starts to fill an empty store.
func (r *Repairer) CopyRecords(from Start) {
	r.records, r.survey, r.proof = &recordsCopy{sources: []Source{r.cfg.Archive}, archived: from.Archived}, nil, nil
	if from.Archived == nil {
		r.cfg.Logger.Info("the catalog's log does not reach an empty store; copying from another node")
		r.records.sources = r.cfg.Sources.Records(from.Map)
	}
	r.records.next.Request = replication.Request{Cluster: r.cfg.Catalog.Cluster(), AtLeast: from.AtLeast}
}

// RequestPages asks for the pages of a copy that are due.
func (r *Repairer) RequestPages() {
	if c := r.records; c == nil {
		r.entries.advance(r.cfg.Catalog.Cluster(), r.entrySources)
	} else if c.page == nil && r.pager.due(&c.pageStream) {
		if c.request != 0 && c.archived == nil { // the sources may have moved
			if m := r.surveyFrom(replication.Mark{}).shards; m != nil {
				c.sources = r.cfg.Sources.Records(m)
			}
		}
		r.pager.askRecords(&c.pageStream, c.sources, c.next)
	}
}

// OnReach takes the reply of a member of the node's cluster to a survey.
func (r *Repairer) OnReach(from loop.Addr, m replication.Reach) {
	if r.survey != nil && r.survey.onReach(from, m, r.cfg.Damage.Fatal() != nil) {
		r.cfg.Log.FetchFrom(from)
	}
}

// OnReply takes a source's RecordsPage, EntriesPage, Holding or Decline.
func (r *Repairer) OnReply(m replication.Message) {
	switch m := m.(type) {
	case replication.RecordsPage:
		if r.proof.awaits(m.ID) {
			r.proof.onRecordsPage()
		} else if r.records != nil && r.records.request == m.ID {
			r.pager.received(&r.records.pageStream, m.Records.Size())
			r.records.page = &m
		} else {
			r.entries.waitLonger(r.pager.cameLate())
		}
	case replication.EntriesPage:
		if r.proof.awaits(m.ID) {
			r.proof.onEntriesPage(m)
		} else if l := r.entries.laneAwaiting(m.ID); l != nil {
			r.entries.onPage(l, m)
		} else {
			r.entries.waitLonger(r.pager.cameLate())
		}
	case replication.Holding:
		r.census.onHolding(m)
	case replication.Decline:
		if l := r.entries.laneAwaiting(m.ID); l != nil {
			r.entries.onDecline(l)
		} else if r.records != nil && r.records.request == m.ID {
			r.pager.declined(&r.records.pageStream)
		} else if r.proof.awaits(m.ID) {
			r.pager.declined(&r.proof.pageStream)
		}
	}
}

// MayFollow reports whether the store has a position to follow the log from. A copy of the records gives it one with its first page.
func (r *Repairer) MayFollow() bool {
	return !r.cfg.Placeholder && (r.records == nil || r.cfg.Stored.CopyingRecords)
}

// MayStoreLog reports whether changes from the log may go into the store now. OnLogWrite must be told of them.
// The store ignores the entries of contexts that are still to be copied. Another node's pages bring those, but the archive's are too old.
func (r *Repairer) MayStoreLog() bool {
	return r.records == nil || r.records.archived == nil && r.records.replaying && r.records.page == nil
}

// OnLogWrite takes changes from the log that are about to be stored.
func (r *Repairer) OnLogWrite(changes []index.Change) {
	if r.records != nil {
		r.records.onReplayed(changes)
	}
}

// CheckWrite must be called with the manifest of every write. It returns nil unless
// that would declare the records exact, although some are of another log.
func (r *Repairer) CheckWrite(next *manifest.Manifest) *Restart {
	if next.Exact() && len(r.recordsFrom) > 0 {
		if !r.cfg.Log.History().With(next.Mark).Covers(r.recordsFrom) {
			return &Restart{Reason: errOtherLog} // No slot is copied before the records are exact, so none is lost.
		}
		r.recordsFrom = nil
	}
	return nil
}

// A Write is what to apply to the store, with the manifest to save. Stored must be called if that succeeds.
type Write struct {
	Update   store.Update
	Manifest manifest.Manifest
	Stored   func()
}

// TakeEntries returns a write of copied entries, if one is due. They may be lost until the next flush.
func (r *Repairer) TakeEntries() (w Write, due bool) {
	if due = r.entries.due(); due {
		w.Manifest = *r.cfg.Stored
		w.Update, w.Stored = r.entries.take(&w.Manifest, r.cfg.Log.History())
	}
	return w, due
}

// TakeRecords returns a write of a page of records, if one has come.
func (r *Repairer) TakeRecords() (_ Write, due bool) {
	if r.records == nil || r.records.page == nil {
		return Write{}, false
	}
	next, first := *r.cfg.Stored, !r.cfg.Stored.CopyingRecords
	change, stored := r.records.take(&next, r.cfg.Catalog.Cluster())
	if offer := r.records.archived; offer == nil { // The leader has checked where archived pages were read.
		r.recordsFrom = r.recordsFrom.With(r.records.page.ReadAt())
	} else if first {
		beginRefill(&next, offer)
	}
	return Write{store.Update{Changes: []index.Change{change}}, next, func() {
		if stored(); first { // reporting the position at once keeps the catalog from trimming what is to be replayed
			r.cfg.Log.StartAt(next.Mark)
		}
		if !next.CopyingRecords {
			r.records = nil
		}
	}}, true
}

// OnRemapped is for a new shard map in the store, which may have taken some slots away.
func (r *Repairer) OnRemapped(taken index.Spans) { r.entries.abandonSlots(taken) }

// OnSaveFailed is for a write that the disk has refused. A proof would be stale by the time that it has room.
func (r *Repairer) OnSaveFailed() {
	if p := r.proof; p.ofSlots() && len(p.slots) > 0 {
		r.proof = &proof{pager: r.pager, atLeast: p.atLeast, pageStream: pageStream{askAt: r.cfg.Env.Now() + reproveAfter}}
	}
}

// Describe tells an operator what is being repaired, or returns "".
func (r *Repairer) Describe() string {
	switch refill, missing := r.describeRefill(), r.cfg.Stored.Missing(); {
	case refill != "":
		return refill
	case r.records != nil:
		return "copying records from another node"
	case r.proof != nil:
		return errOutOfReach.Error() + ", which keeps its data until other nodes can replace it"
	case len(missing) > 0:
		return fmt.Sprintf("copying %d of %d slots from other nodes", missing.Len(), r.cfg.Stored.Wanted.Len())
	case len(r.cfg.Stored.Kept) > 0 && r.cfg.Env.Now()-r.keptSince >= censusLife:
		return fmt.Sprintf("it keeps %d slots that are no longer its own, until a majority of their group has them: do not empty its folder", r.cfg.Stored.Kept.Len())
	}
	return ""
}
