// Package takedown keeps the content hashes that the operator has denied, and sends them to nodes.
package takedown

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Nodes get a denial as an entry without a value, so it is stored, copied, repaired and put in doubt as any other is.
// Entries leave a node only with their generation. So the denials of each slot have one, which
// an allow replaces. All belong to a provider number that no peer has. See journal/takedowns.md.

// A denialRow is a key's, in DenialSpace.
type denialRow struct {
	Name string
	// Command is the number of the one that denied it.
	Command uint64
}

func (r *denialRow) Code(c *coding.Coder) {
	coding.Text(c, &r.Name)
	coding.Number(c, &r.Command)
}

// A slotRow names the generation in which nodes have all of a slot's denials.
type slotRow struct{ Generation index.Generation }

func (r *slotRow) Code(c *coding.Coder) { coding.Number(c, &r.Generation) }

func slotName(slot index.Slot) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(slot)))
}

// sendDenials gives nodes a slot's denials as they are with some added or dropped, and returns how many rows it read.
// It is called once for a slot in a step, since the table does not show the step's own writes.
func sendDenials(x *rows.Tx, slot index.Slot, added, dropped []index.Key) (read int) {
	var row slotRow
	name, keys := slotName(slot), added
	if !x.Load(rows.Key(rows.SlotSpace, name), &row) || len(dropped) > 0 {
		keys = slices.Clone(added)
		x.Scan(rows.Key(rows.DenialSpace, name), "", func(rest string, _ []byte) bool {
			k := index.Key([]byte(name + rest))
			if _, found := slices.BinarySearchFunc(dropped, k, index.Key.Compare); !found {
				keys = append(keys, k)
			}
			read++
			return true
		})
		slices.SortFunc(keys, index.Key.Compare)
		if row.Generation != 0 {
			x.Change.Removed = append(x.Change.Removed, row.Generation)
		}
		if len(keys) == 0 {
			x.Delete(rows.Key(rows.SlotSpace, name))
			return read
		}
		row.Generation = newDenialGeneration(x)
		x.Set(rows.Key(rows.SlotSpace, name), &row)
	}
	run := index.Run{Generation: row.Generation}
	for _, k := range keys {
		run.Data = append(run.Data, k[:]...)
	}
	if len(keys) > 0 {
		x.Change.Runs = append(x.Change.Runs, run)
	}
	return read
}

func newDenialGeneration(x *rows.Tx) index.Generation {
	// No answer carries these records. An empty one would mean that it is gone.
	placeholder, g := []byte{0}, &x.Global
	if g.Denials.Provider == 0 {
		g.Denials.Provider = x.NewProviderNumber()
		x.Change.Providers = append(x.Change.Providers, index.Provider{Number: g.Denials.Provider, Sealed: placeholder})
	}
	generation := x.NewGeneration()
	x.Change.Contexts = append(x.Change.Contexts, index.Context{Generation: generation, Provider: g.Denials.Provider, Sealed: placeholder})
	return generation
}

// ListNeverDenied adds to a page those of some hashes that are not denied, and are not known to have been.
func ListNeverDenied(s *rows.State, p *wire.Page, content []wire.Content) {
	for _, h := range content {
		_, denied := s.Table.Get(rows.Key(rows.DenialSpace, string(h.Key[:])))
		if _, allowed := s.Table.Get(rows.Key(rows.UndeniedSpace, string(h.Key[:]))); !denied && !allowed {
			p.Add(&h)
		}
	}
}

// KeepCount gives a restored table the count of a newer one, whose denials it has been given.
func KeepCount(x *rows.Tx, newer *rows.State) { x.Global.Denials.Count = newer.Globals().Denials.Count }

// Apply denies some content, or allows it again.
func Apply(x *rows.Tx, t *wire.Takedown) *wire.Refusal {
	if len(t.Content) > wire.MaxTakedown {
		return wire.Refuse(wire.Invalid, "one step may deny or allow %d hashes", wire.MaxTakedown)
	}
	var changed []index.Key
	for i, h := range t.Content {
		if i > 0 && t.Content[i-1].Key.Compare(h.Key) >= 0 || len(h.Name) > wire.MaxContentName {
			return wire.Refuse(wire.Invalid, "the hashes are out of order, or a name is too long")
		}
		k := rows.Key(rows.DenialSpace, string(h.Key[:]))
		switch _, denied := x.Table.Get(k); {
		case denied == t.Deny:
			continue
		case t.Deny:
			x.Set(k, &denialRow{h.Name, x.Global.LastCommand + 1})
			x.Global.Denials.Count++
		default:
			x.Delete(k)
			x.Global.Denials.Count--
			x.Set(rows.Key(rows.UndeniedSpace, string(h.Key[:])))
		}
		changed = append(changed, h.Key)
	}
	if x.Global.Denials.Count > wire.MaxDenials {
		return wire.Refuse(wire.OverLimit, "the index would pass its limit of %d denied hashes", wire.MaxDenials)
	}
	for len(changed) > 0 {
		slot, n := changed[0].Slot(), 1
		for n < len(changed) && changed[n].Slot() == slot {
			n++
		}
		if t.Deny {
			sendDenials(x, slot, changed[:n], nil)
		} else {
			sendDenials(x, slot, nil, changed[:n])
		}
		changed = changed[n:]
	}
	return nil
}

// Reindexed has a refresh send all denials again, to nodes that start empty.
func Reindexed(x *rows.Tx) {
	x.DeleteAll(rows.Key(rows.SlotSpace))
	x.Global.Denials = rows.Denials{Count: x.Global.Denials.Count, Unsent: true}
}

// Refresh sends some of those that nodes lack.
func Refresh(x *rows.Tx) {
	d := &x.Global.Denials
	for read := 0; d.Unsent && read < int(x.Rules().RefreshRows); read++ {
		d.Unsent = false
		x.ScanFrom(rows.Key(rows.DenialSpace), slotName(d.Next), func(k string, _ []byte) bool {
			d.Unsent, d.Next = true, index.Key([]byte(k)).Slot()
			return false
		})
		if d.Unsent {
			read += sendDenials(x, d.Next, nil, nil)
			d.Next++
			d.Unsent = d.Next != 0
			x.NoteRefreshed()
		}
	}
}

// List adds to a page the denials after a key.
func List(s *rows.State, p *wire.Page, after string) {
	var order wire.PastCommand
	rows.FillPage(s, p, rows.Key(rows.DenialSpace), after, func(k string) {
		var row denialRow
		s.Load(rows.Key(rows.DenialSpace, k), &row)
		if row.Command != order.Number {
			s.Load(rows.Key(rows.PastCommandSpace, rows.Ordered(row.Command)), &order)
		}
		p.Add(&wire.Denial{Content: wire.Content{Key: index.Key([]byte(k)), Name: row.Name}, Time: order.Time, Reason: order.Reason})
	})
}
