package admission

import (
	"sync/atomic"
	"time"
)

const (
	// unnamedUpTo is how many lookups a reader may have open and stay in the crowd. No node queues for long behind so few.
	unnamedUpTo = 4
	// A name that has not been used for namesLast may be forgotten.
	namesLast = 3 * time.Second
)

// A Name tells a node whose lookup a front has passed on, so that it shares itself between the front's readers as between its own.
// Its numbers mean something only on one stream. The zero value is the crowd of readers that ask little, who may share a query.
type Name struct {
	// Connection is 0 for those of the network that ask little.
	Network, Connection uint32
	Weight              uint32
	// Assured is set for lookups within a floor.
	Assured bool
}

// An account is what a reader has open in this process, and its number once it has needed one.
type account struct {
	open   atomic.Int32
	number atomic.Uint32
}

var lastNumber atomic.Uint32

func (a *account) name() uint32 {
	for a.number.Load() == 0 {
		a.number.CompareAndSwap(0, lastNumber.Add(1))
	}
	return a.number.Load()
}

// Open counts some lookups of a network's child until Close. It returns their name, and how many the network has open.
func (r *Reader) Open(lookups int) (n Name, ofNetwork int) {
	own, ofNetwork := r.account.open.Add(int32(lookups)), int(r.Parent.account.open.Add(int32(lookups)))
	if ofNetwork > unnamedUpTo {
		n.Network, n.Weight = r.Parent.account.name(), uint32(r.Parent.Weight)
		if own > unnamedUpTo {
			n.Connection = r.account.name()
		}
	}
	n.Assured = r.Assured
	return n, ofNetwork
}

// Close ends lookups that were opened.
func (r *Reader) Close(lookups int) {
	r.account.open.Add(-int32(lookups))
	r.Parent.account.open.Add(-int32(lookups))
}

// Names gives each Name on one stream a Reader. It is not safe for concurrent use.
type Names struct {
	// Crowd is the Reader of the zero Name. The named networks are its siblings.
	Crowd *Reader
	// recent has those used since turnedAt, and earlier those of the period before.
	recent, earlier map[nameKey]*Reader
	turnedAt        time.Time
}

// A nameKey's connection is wholeNetwork for the parent of the others.
type nameKey struct {
	network    uint32
	connection int64
	assured    bool
}

const wholeNetwork = -1

// Of returns a name's Reader.
func (t *Names) Of(n Name, now time.Time) *Reader {
	if now.Sub(t.turnedAt) > namesLast {
		t.recent, t.earlier, t.turnedAt = map[nameKey]*Reader{}, t.recent, now
	}
	above := t.Crowd.Parent
	if n.Assured {
		above = nil
	} else if n.Network == 0 {
		return t.Crowd
	}
	network := t.child(nameKey{n.Network, wholeNetwork, n.Assured}, above, int(n.Weight))
	return t.child(nameKey{n.Network, int64(n.Connection), n.Assured}, network, 1)
}

func (t *Names) child(key nameKey, parent *Reader, weight int) *Reader {
	r := t.recent[key]
	if r == nil {
		if r = t.earlier[key]; r == nil {
			r = &Reader{Parent: parent, Weight: weight, Assured: key.assured}
		}
		t.recent[key] = r
	}
	return r
}
