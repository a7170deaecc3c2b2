package history

import (
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A MarkKind is how far a chain has come with an advertisement that it has not applied.
type MarkKind uint8

// The kinds of marks. The chain has gone past an advertisement whose mark is Rejected, or a later kind.
const (
	Announced MarkKind = iota
	Queued
	Rejected
	Skipped
	// Invalid is a rejection that no other publisher of the same bytes would escape.
	Invalid
)

// A Mark is what one publisher's chain knows of an advertisement that it has
// not applied. It binds no other publisher.
type Mark struct {
	Kind     MarkKind
	Epoch    uint64
	Position index.Position
	Time     time.Time
	Reason   string
	// Distance counts the advertisements between this one and the head that led to it.
	Distance uint64
	// Sequence was the chain's.
	Sequence uint64
	// Foreign means that the chain had neither permission to speak for its provider, nor the operator's word for this one.
	Foreign bool
	// Provider is set if the advertisement is on that provider's list.
	Provider peer.ID
	// Overtaken means that it was rejected for good, since a later advertisement of its provider was applied first.
	// Whose is Provider, and is also known for the rejections of earlier releases. A row has both only in its Reason, so they are set in decoding.
	Overtaken bool
	Whose     peer.ID
}

func (m *Mark) Code(c *coding.Coder) {
	coding.Number(c, &m.Kind)
	coding.Number(c, &m.Epoch)
	coding.Number(c, &m.Position)
	c.Time(&m.Time)
	coding.Text(c, &m.Reason)
	coding.Number(c, &m.Distance)
	if c.Has(coding.Second) {
		coding.Number(c, &m.Sequence)
	}
	switch {
	case c.Has(coding.Fifth):
		c.Flag(&m.Foreign)
		coding.Text(c, &m.Provider)
	case c.Has(coding.Fourth):
		c.SkipNumbers(1)
		c.Flag(&m.Foreign)
	default: // those releases kept only the words
		m.Foreign = strings.HasPrefix(m.Reason, "publisher ") || strings.HasSuffix(m.Reason, "nothing leads to the advertisements before it")
	}
	if c.Reading() {
		m.Overtaken, m.Whose = m.Reason == wire.Overtaken, m.Provider
		if m.Kind == Rejected && m.Whose == "" {
			m.Whose = wire.Refused{Reason: m.Reason}.Provider()
		}
	}
}

// Holds reports whether m is still true of its chain.
func (m *Mark) Holds(ch *wire.Chain) bool {
	switch m.Kind {
	case Announced:
		return m.Position > ch.Served
	case Queued:
		return m.Position > ch.Drained
	default:
		return m.Epoch == ch.Epoch
	}
}

// MarkKey returns the key of a chain's mark. With no publisher, it is the prefix of all marks of that advertisement.
func MarkKey(ad cid.Cid, publisher peer.ID) []byte {
	return rows.Key(rows.MarkSpace, ad.KeyString(), string(publisher))
}

// markRow is the mark that was read last, since a verdict asks about it twice.
type markRow struct {
	ad        cid.Cid
	publisher peer.ID
	mark      Mark
	found     bool
}

// MarkOf returns the mark that a publisher's chain had for an advertisement before this step.
func MarkOf(s *rows.State, ad cid.Cid, publisher peer.ID) (m Mark, found bool) {
	last := rows.Local[markRow](s)
	if last.ad != ad || last.publisher != publisher {
		*last = markRow{ad: ad, publisher: publisher}
		last.found = s.Load(MarkKey(ad, publisher), &last.mark)
	}
	return last.mark, last.found
}

// MarkFor is MarkOf where the zero mark will do for none.
func MarkFor(s *rows.State, ad cid.Cid, publisher peer.ID) *Mark {
	m, _ := MarkOf(s, ad, publisher)
	return &m
}

// Settled reports whether publisher's chain has gone past ad without applying it.
func Settled(s *rows.State, ad cid.Cid, publisher peer.ID) bool {
	if !s.Chain(publisher).Settles {
		return false
	}
	m, found := MarkOf(s, ad, publisher)
	return found && m.Kind >= Rejected && m.Holds(s.Chain(publisher))
}

// SetMark writes what a chain knows of an advertisement, at the chain's present Sequence.
func SetMark(x *rows.Tx, ad cid.Cid, publisher peer.ID, m Mark) {
	SetMarkAt(x, ad, publisher, x.Chain(publisher).Sequence, m)
}

// SetMarkAt is mark for an advertisement that has its own place in the chain.
func SetMarkAt(x *rows.Tx, ad cid.Cid, publisher peer.ID, sequence uint64, m Mark) {
	ch := x.Chain(publisher)
	m.Epoch, m.Sequence, m.Position, m.Time = ch.Epoch, sequence, x.At, x.Now
	if m.Kind >= Rejected && !ch.Settles {
		x.EditChain(publisher).Settles = true
	}
	x.Set(MarkKey(ad, publisher), &m)
	IndexMark(x, ad, &m)
	x.NoteRows(1)
}

// IndexMark lets an advertisement's AdKey lead to its marks, if this is one that would matter once the row has been deleted.
func IndexMark(x *rows.Tx, ad cid.Cid, m *Mark) {
	if m.Kind >= Rejected || m.Kind == Queued && hasRow(x.State, ad) {
		indexMarks(x, ad)
	}
}

func indexMarks(x *rows.Tx, ad cid.Cid) {
	x.Set(x.AdKey(ad).In(rows.MarkedSpace), &wire.Waypoint{Ad: ad})
}

// indexOthersMarks does the same for an advertisement that is being applied, if the live chain of another publisher, or of a draft's, has marked it.
func indexOthersMarks(x *rows.Tx, publisher peer.ID, ad *wire.Ad) {
	if slices.ContainsFunc(policy.EverSpeakers(x.State, ad.Provider), func(other peer.ID) bool {
		return (other != publisher || x.Rebuild != nil) && x.Live.Has(MarkKey(ad.CID, other))
	}) {
		indexMarks(x, ad.CID)
	}
}

// markedAd returns the advertisement of a key, if it may have marks that matter.
func markedAd(s *rows.State, key rows.AdKey) (_ cid.Cid, found bool) {
	var marked wire.Waypoint
	found = s.Load(key.In(rows.MarkedSpace), &marked)
	return marked.Ad, found
}

// CutAd splits the rest of a key after the advertisement that it starts with.
func CutAd(rest string) (cid.Cid, string) {
	size, ad, err := cid.CidFromBytes([]byte(rest))
	if err != nil {
		panic("the ledger holds a key without a CID: " + err.Error())
	}
	return ad, rest[size:]
}

// MarkOpen marks ad, unless the chain has nothing left to do for it.
func MarkOpen(x *rows.Tx, ad cid.Cid, publisher peer.ID, m Mark) {
	var old Mark
	if x.Load(MarkKey(ad, publisher), &old) && old.Kind > m.Kind && old.Holds(x.Chain(publisher)) {
		return
	}
	if _, done := Applied(x.State, ad); !done {
		SetMark(x, ad, publisher, m)
	}
}

// NoteQueued keeps the step's waypoint, and returns the advertisements that may be marked. A chain may have no start, so both are bounded.
func NoteQueued(x *rows.Tx, a *wire.Advance) []cid.Cid {
	ch, queued, most := x.Chain(a.Publisher), a.Queued, x.Rules().QueuedMarks
	if len(queued) == 0 || ch.Marked >= 2*most {
		return nil
	} else if ch.Marked >= most {
		queued = queued[:1]
	}
	ch.Marked += uint64(len(queued))
	if a.Waypoint && !a.AtHead {
		x.Set(rows.Key(rows.WaypointSpace, string(a.Publisher), rows.Ordered(x.At), queued[0].KeyString()))
	}
	return queued
}

// DropWaypoints drops the places from which a chain's unfinished walks could go on.
func DropWaypoints(x *rows.Tx, publisher peer.ID) {
	x.Scan(rows.Key(rows.WaypointSpace, string(publisher)), "", func(string, []byte) bool {
		x.DeleteAll(rows.Key(rows.WaypointSpace, string(publisher))) // only if needed: range deletions slow reads
		return false
	})
}

// UnmarkAnnounced drops the marks of those of some advertisements that have only been announced.
func UnmarkAnnounced(x *rows.Tx, publisher peer.ID, ads []cid.Cid) {
	for _, ad := range ads {
		var m Mark
		if k := MarkKey(ad, publisher); x.Load(k, &m) && m.Kind == Announced {
			x.Delete(k)
		}
	}
}
