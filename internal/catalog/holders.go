package catalog

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// holders are the incarnations that may have a lease, with their nodes' names. The log names an
// incarnation before its first grant and until its last has run out, so a new leader knows whom
// to wait for. Renewals write nothing.
type holders map[replication.Incarnation]string

// A holder is one of holders.
type holder struct {
	Incarnation replication.Incarnation
	Name        string
}

func (h holder) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(dst, h.Incarnation), h.Name)
}

func readHolder(r *codec.Reader) holder {
	return holder{codec.Uint[replication.Incarnation](r), r.Text()}
}

// An enrolment is a record that changes the holders.
type enrolment struct {
	Added   []holder
	Removed []replication.Incarnation
}

func (e enrolment) encode() []byte {
	return codec.AppendUints(codec.AppendList(recordOf(kindEnrolment), e.Added, holder.append), e.Removed)
}

func readEnrolment(r *codec.Reader) enrolment {
	return enrolment{codec.List(r, readHolder), codec.List(r, codec.Uint[replication.Incarnation])}
}

var holderSpace = []byte{table.CatalogSpace, 'h'}

func holderKey(i replication.Incarnation) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(holderSpace), uint64(i))
}

func loadHolders(t table.Reader) holders {
	loaded := holders{}
	t.Scan(holderSpace, table.PrefixEnd(holderSpace), func(key, name []byte) bool {
		loaded[replication.Incarnation(binary.BigEndian.Uint64(key[len(holderSpace):]))] = string(name)
		return true
	})
	return loaded
}

func (e enrolment) commit(to holders) {
	for _, h := range e.Added {
		to[h.Incarnation] = h.Name
	}
	for _, i := range e.Removed {
		delete(to, i)
	}
}

func (e enrolment) apply(t table.Writer) {
	for _, h := range e.Added {
		t.Set(holderKey(h.Incarnation), []byte(h.Name))
	}
	for _, i := range e.Removed {
		t.Delete(holderKey(i))
	}
}

// enrolling is a leader's part in keeping the holders.
type enrolling struct {
	// unheard are the holders that this leader found in the log and has had no report from.
	// Their leases, and any others that an earlier leader granted, have run out at inheritedUntil.
	unheard        holders
	inheritedUntil time.Duration

	// enrolmentAt is the position of the last enrolment proposed. No other is proposed until it is committed.
	enrolmentAt index.Position
	// removing, which is sorted, is what that enrolment removes.
	removing []replication.Incarnation
	// enrolmentDue is set while some session waits for an enrolment that is not proposed.
	enrolmentDue bool
}

// enrolled reports whether every later leader will know that s may have a lease.
func (l *leader) enrolled(s *session) bool {
	_, named := l.holders[s.Incarnation]
	_, leaving := slices.BinarySearch(l.removing, s.Incarnation)
	return named && !leaving
}

// proposeEnrolment adds the sessions that wait for a first lease, and removes the holders that have none.
func (l *leader) proposeEnrolment() {
	if l.enrolmentAt > l.committed {
		return
	}
	var e enrolment
	for _, s := range l.sessions {
		if l.leased(s) && !l.enrolled(s) {
			e.Added = append(e.Added, holder{s.Incarnation, s.Node.Name})
		}
	}
	for i := range l.holders {
		if _, unheard := l.unheard[i]; !l.leased(l.byIncarnation[i]) && (!unheard || l.env.Now() >= l.inheritedUntil) {
			e.Removed = append(e.Removed, i)
		}
	}
	l.enrolmentDue = false
	if len(e.Added)+len(e.Removed) == 0 {
		return
	}
	if len(e.Added) > 0 {
		l.proposeCrew() // first, so that the lease of a process that is new or was silent comes with a term
	}
	slices.Sort(e.Removed)
	if at, ok := l.propose(e.encode()); ok {
		l.enrolmentAt, l.removing = at, e.Removed
	}
}

// onEnrolment grants the leases that waited for a record.
func (l *leader) onEnrolment(e enrolment) {
	l.removing = nil
	for _, h := range e.Added {
		if s := l.byIncarnation[h.Incarnation]; s != nil && s.LeaseRequest == replication.RequestLease {
			l.answerReport(s, l.decideLease(s))
		}
	}
}

// unheardHolder returns the name of a node that may have an earlier leader's lease and has not reported, or "".
func (l *leader) unheardHolder() string {
	if len(l.unheard) == 0 || l.env.Now() >= l.inheritedUntil {
		return ""
	}
	return slices.Min(slices.Collect(maps.Values(l.unheard)))
}
