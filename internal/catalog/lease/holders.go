package lease

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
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

// A holderChange is a record that adds and removes holders.
type holderChange struct {
	Added   []holder
	Removed []replication.Incarnation
}

func (c holderChange) encode() []byte {
	return codec.AppendUints(codec.AppendList(logstate.Header(logstate.KindHolders), c.Added, holder.append), c.Removed)
}

func readHolderChange(r *codec.Reader) holderChange {
	return holderChange{codec.List(r, readHolder), codec.List(r, codec.Uint[replication.Incarnation])}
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

func (c holderChange) commit(to holders) {
	for _, h := range c.Added {
		to[h.Incarnation] = h.Name
	}
	for _, i := range c.Removed {
		delete(to, i)
	}
}

func (c holderChange) Apply(t table.Writer) error {
	for _, h := range c.Added {
		t.Set(holderKey(h.Incarnation), []byte(h.Name))
	}
	for _, i := range c.Removed {
		t.Delete(holderKey(i))
	}
	return nil
}

// holderKeeper is a leader's part in keeping the holders.
type holderKeeper struct {
	// unheard are the holders that this leader found in the log and has had no report from.
	// Their leases, and any others that an earlier leader granted, have run out at inheritedUntil.
	unheard        holders
	inheritedUntil time.Duration

	// changedAt is the position of the last change proposed. No other is proposed until it is committed.
	changedAt index.Position
	// removing, which is sorted, is what that change removes.
	removing []replication.Incarnation
	// due is set while some session waits for a change that is not proposed.
	due bool
}

// listed reports whether every later leader will know that s may have a lease.
func (m *Manager) listed(s *session.Session) bool {
	_, named := m.state.holders[s.Incarnation]
	_, leaving := slices.BinarySearch(m.holders.removing, s.Incarnation)
	return named && !leaving
}

// proposeHolders adds the sessions that wait for a first lease, and removes the holders that have none.
func (m *Manager) proposeHolders() {
	h := &m.holders
	if h.changedAt > m.log.Committed {
		return
	}
	var change holderChange
	for _, s := range m.nodes.All() {
		if m.Leased(s) && !m.listed(s) {
			change.Added = append(change.Added, holder{s.Incarnation, s.Node.Name})
		}
	}
	for i := range m.state.holders {
		if _, unheard := h.unheard[i]; !m.Leased(m.nodes.ByIncarnation(i)) && (!unheard || m.log.Now() >= h.inheritedUntil) {
			change.Removed = append(change.Removed, i)
		}
	}
	h.due = false
	if len(change.Added)+len(change.Removed) == 0 {
		return
	}
	slices.Sort(change.Removed)
	if at, ok := m.log.Propose(change.encode()); ok {
		h.changedAt, h.removing = at, change.Removed
	}
}

// Committed takes a record of any kind, and returns the sessions whose first lease was waiting for it.
func (m *Manager) Committed(record any) (waiting []*session.Session) {
	change, isChange := record.(holderChange)
	if !isChange {
		return nil
	}
	m.holders.removing = nil
	for _, h := range change.Added {
		if s := m.nodes.ByIncarnation(h.Incarnation); s != nil && s.LeaseRequest == replication.RequestLease {
			waiting = append(waiting, s)
		}
	}
	return waiting
}
