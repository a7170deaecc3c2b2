package rules6

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// Nodes get a denial as an entry without a value, so it is stored, copied, repaired and put in doubt as any other is.
// Entries leave a node only with their generation. So the denials of each slot have one, which
// an allow replaces. All belong to a provider number that no peer has. See journal/takedowns.md.

const (
	// MaxTakedown bounds the hashes in one step.
	MaxTakedown = 1024
	// maxDenials keeps what one step sends again for its slots under 2 MiB.
	maxDenials     = 10_000_000
	maxContentName = 1024
)

// Content is a hash, as nodes and the operator know it.
type Content struct {
	Key index.Key
	// Name is its CID, as the operator wrote it. It stays in the catalog.
	Name string
}

func (h *Content) code(c *coder) {
	key := h.Key[:]
	c.bytes(&key)
	if len(key) != index.KeySize {
		c.in.Fail()
	}
	copy(h.Key[:], key)
	text(c, &h.Name)
}

// A Takedown is the operator's order to deny some content, or to allow it again.
type Takedown struct {
	Deny bool
	// Content is in strictly rising order of keys.
	Content []Content
}

func (*Takedown) kind() uint8 { return takedownKind }

func (t *Takedown) code(c *coder) {
	c.flag(&t.Deny)
	list(c, &t.Content, record)
}

// A denialRow is a key's, in denialSpace.
type denialRow struct {
	Name string
	// Order is the number of the one that denied it.
	Order uint64
}

func (r *denialRow) code(c *coder) {
	text(c, &r.Name)
	number(c, &r.Order)
}

// A slotRow names the generation in which nodes have all of a slot's denials.
type slotRow struct{ Generation index.Generation }

func (r *slotRow) code(c *coder) { number(c, &r.Generation) }

// denials is the part of globals that is about them.
type denials struct {
	Count uint64
	// Provider is 0 until nodes have been sent any.
	Provider index.ProviderNumber
	// Unsent is set while the slots from Next on may have denials that nodes lack.
	Unsent bool
	Next   index.Slot
}

func (d *denials) code(c *coder) {
	number(c, &d.Count)
	number(c, &d.Provider)
	c.flag(&d.Unsent)
	number(c, &d.Next)
}

func slotName(slot index.Slot) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(slot)))
}

func (t *Takedown) apply(x *tx) *Refusal {
	if len(t.Content) > MaxTakedown {
		return refuse(Invalid, "one step may deny or allow %d hashes", MaxTakedown)
	}
	var changed []index.Key
	for i, h := range t.Content {
		if i > 0 && t.Content[i-1].Key.Compare(h.Key) >= 0 || len(h.Name) > maxContentName {
			return refuse(Invalid, "the hashes are out of order, or a name is too long")
		}
		k := key(denialSpace, string(h.Key[:]))
		switch _, denied := x.t.Get(k); {
		case denied == t.Deny:
			continue
		case t.Deny:
			x.set(k, &denialRow{h.Name, x.global.LastOrder + 1})
			x.global.Denials.Count++
		default:
			x.delete(k)
			x.global.Denials.Count--
			if x.under(sixthVersion) {
				x.set(key(undeniedSpace, string(h.Key[:])))
			}
		}
		changed = append(changed, h.Key)
	}
	if x.global.Denials.Count > maxDenials {
		return refuse(OverLimit, "the index would pass its limit of %d denied hashes", maxDenials)
	}
	for len(changed) > 0 {
		slot, n := changed[0].Slot(), 1
		for n < len(changed) && changed[n].Slot() == slot {
			n++
		}
		if t.Deny {
			x.sendDenials(slot, changed[:n], nil)
		} else {
			x.sendDenials(slot, nil, changed[:n])
		}
		changed = changed[n:]
	}
	return nil
}

// sendDenials gives nodes a slot's denials as they are with some added or dropped, and returns how many rows it read.
// It is called once for a slot in a step, since the table does not show the step's own writes.
func (x *tx) sendDenials(slot index.Slot, added, dropped []index.Key) (read int) {
	var row slotRow
	name, keys := slotName(slot), added
	if !x.load(key(slotSpace, name), &row) || len(dropped) > 0 {
		keys = slices.Clone(added)
		x.scan(key(denialSpace, name), "", func(rest string, _ []byte) bool {
			k := index.Key([]byte(name + rest))
			if _, found := slices.BinarySearchFunc(dropped, k, index.Key.Compare); !found {
				keys = append(keys, k)
			}
			read++
			return true
		})
		slices.SortFunc(keys, index.Key.Compare)
		if row.Generation != 0 {
			x.change.Removed = append(x.change.Removed, row.Generation)
		}
		if len(keys) == 0 {
			x.delete(key(slotSpace, name))
			return read
		}
		row.Generation = x.newDenialGeneration()
		x.set(key(slotSpace, name), &row)
	}
	run := index.Run{Generation: row.Generation}
	for _, k := range keys {
		run.Data = append(run.Data, k[:]...)
	}
	if len(keys) > 0 {
		x.change.Runs = append(x.change.Runs, run)
	}
	return read
}

func (x *tx) newDenialGeneration() index.Generation {
	// No answer carries these records. An empty one would mean that it is gone.
	placeholder, g := []byte{0}, &x.global
	if g.Denials.Provider == 0 {
		g.LastProvider++
		g.Denials.Provider = g.LastProvider
		x.change.Providers = append(x.change.Providers, index.Provider{Number: g.LastProvider, Sealed: placeholder})
	}
	g.LastGeneration++
	x.change.Contexts = append(x.change.Contexts, index.Context{Generation: g.LastGeneration, Provider: g.Denials.Provider, Sealed: placeholder})
	return g.LastGeneration
}

// refreshDenials sends some of those that nodes lack.
func (x *tx) refreshDenials() {
	d := &x.global.Denials
	for read := 0; d.Unsent && read < int(x.rules().RefreshRows); read++ {
		d.Unsent = false
		x.scanFrom(key(denialSpace), slotName(d.Next), func(k string, _ []byte) bool {
			d.Unsent, d.Next = true, index.Key([]byte(k)).Slot()
			return false
		})
		if d.Unsent {
			read += x.sendDenials(d.Next, nil, nil)
			d.Next++
			d.Unsent, x.global.Refresh.ChangedAt = d.Next != 0, x.at
		}
	}
}

// A Denial is content that is denied.
type Denial struct {
	Content
	// Time and Reason are those of the order.
	Time   time.Time
	Reason string
}

func (d *Denial) code(c *coder) {
	d.Content.code(c)
	c.time(&d.Time)
	text(c, &d.Reason)
}

func (p *page) listDenials(s *state, after string) {
	var order PastOrder
	p.fill(s, key(denialSpace), after, func(k string) {
		var row denialRow
		s.load(key(denialSpace, k), &row)
		if row.Order != order.Number {
			s.load(key(orderSpace, ordered(row.Order)), &order)
		}
		p.add(&Denial{Content{index.Key([]byte(k)), row.Name}, order.Time, order.Reason})
	})
}

type count struct{ N uint64 }

func (n *count) code(c *coder) { number(c, &n.N) }

func (p *page) listNeverDenied(s *state, content []Content) {
	for _, h := range content {
		_, denied := s.t.Get(key(denialSpace, string(h.Key[:])))
		if _, allowed := s.t.Get(key(undeniedSpace, string(h.Key[:]))); !denied && !allowed {
			p.add(&h)
		}
	}
}
