package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A denialRow is a key's, in denialSpace.
type denialRow struct {
	Name string
	// Order is the number of the one that denied it.
	Order uint64
}

func (r *denialRow) Code(c *coding.Coder) {
	coding.Text(c, &r.Name)
	coding.Number(c, &r.Order)
}

// A slotRow names the generation in which nodes have all of a slot's denials.
type slotRow struct{ Generation index.Generation }

func (r *slotRow) Code(c *coding.Coder) { coding.Number(c, &r.Generation) }

// denials is the part of globals that is about them.
type denials struct {
	Count uint64
	// Provider is 0 until nodes have been sent any.
	Provider index.ProviderNumber
	// Unsent is set while the slots from Next on may have denials that nodes lack.
	Unsent bool
	Next   index.Slot
}

func (d *denials) Code(c *coding.Coder) {
	coding.Number(c, &d.Count)
	coding.Number(c, &d.Provider)
	c.Flag(&d.Unsent)
	coding.Number(c, &d.Next)
}

func slotName(slot index.Slot) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(slot)))
}

func applyTakedown(x *tx, t *wire.Takedown) *wire.Refusal {
	if len(t.Content) > wire.MaxTakedown {
		return wire.Refuse(wire.Invalid, "one step may deny or allow %d hashes", wire.MaxTakedown)
	}
	var changed []index.Key
	for i, h := range t.Content {
		if i > 0 && t.Content[i-1].Key.Compare(h.Key) >= 0 || len(h.Name) > wire.MaxContentName {
			return wire.Refuse(wire.Invalid, "the hashes are out of order, or a name is too long")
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
			x.set(key(undeniedSpace, string(h.Key[:])))
		}
		changed = append(changed, h.Key)
	}
	if x.global.Denials.Count > wire.MaxDenials {
		return wire.Refuse(wire.OverLimit, "the index would pass its limit of %d denied hashes", wire.MaxDenials)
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
		g.Denials.Provider = x.newProviderNumber()
		x.change.Providers = append(x.change.Providers, index.Provider{Number: g.Denials.Provider, Sealed: placeholder})
	}
	generation := x.newGeneration()
	x.change.Contexts = append(x.change.Contexts, index.Context{Generation: generation, Provider: g.Denials.Provider, Sealed: placeholder})
	return generation
}

// forgetSentDenials is for nodes that start empty. A refresh sends them all again, and until then no step counts as shown.
func (x *tx) forgetSentDenials() {
	x.deleteAll(key(slotSpace))
	x.global.Denials = denials{Count: x.global.Denials.Count, Unsent: true}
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
			d.Unsent = d.Next != 0
			x.noteRefreshed()
		}
	}
}

func listDenials(s *state, p *wire.Page, after string) {
	var order wire.PastCommand
	fillPage(s, p, key(denialSpace), after, func(k string) {
		var row denialRow
		s.load(key(denialSpace, k), &row)
		if row.Order != order.Number {
			s.load(key(orderSpace, ordered(row.Order)), &order)
		}
		p.Add(&wire.Denial{Content: wire.Content{Key: index.Key([]byte(k)), Name: row.Name}, Time: order.Time, Reason: order.Reason})
	})
}

func listNeverDenied(s *state, p *wire.Page, content []wire.Content) {
	for _, h := range content {
		_, denied := s.t.Get(key(denialSpace, string(h.Key[:])))
		if _, allowed := s.t.Get(key(undeniedSpace, string(h.Key[:]))); !denied && !allowed {
			p.Add(&h)
		}
	}
}

// takedown_KeepCount is for a restored table that has been given the denials of a newer one.
func (x *tx) takedown_KeepCount(newer *state) { x.global.Denials.Count = newer.globals().Denials.Count }
