package tape

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// IsLink reports whether a row only serves to find or to read another.
func IsLink(key []byte) bool {
	return slices.Contains([]byte{rows.QueueSpace, rows.LaterAdSpace, rows.SampledSpace, rows.MarkedSpace, rows.PeersSpace}, key[1])
}

// Audit reads all of a table whose upkeep has finished. Nothing else does, so a row that
// neither a context nor the queue leads to would stay for ever. So would a link that leads nowhere.
func Audit(t table.Reader) error {
	a := audit{State: rows.Open(t, inherited.Data{})}
	if g := a.Globals(); g.AwaitsOpening || g.Salt == [16]byte{} {
		return nil // Upkeep has deleted nothing.
	}
	for _, space := range []byte{rows.OldAppliedSpace, rows.RemovedSpace, rows.RetiredSpace, rows.UnsampledSpace} {
		a.each(space, func(rest string, _ []byte) { a.fail("row %x is left in space %c", rest, space) })
	}
	a.advertisements()
	a.samples()
	return errors.Join(a.faults...)
}

type audit struct {
	*rows.State
	faults []error
}

func (a *audit) fail(format string, args ...any) {
	a.faults = append(a.faults, fmt.Errorf(format, args...))
}

func (a *audit) each(space byte, visit func(rest string, value []byte)) {
	a.Scan(rows.Key(space), "", func(rest string, value []byte) bool {
		visit(rest, value)
		return true
	})
}

func (a *audit) advertisements() {
	type link struct {
		life index.Generation
		key  rows.AdKey
	}
	links, hasLater, waiting := map[link]bool{}, map[string]bool{}, map[string]uint64{}
	a.each(rows.ContextSpace, func(rest string, value []byte) {
		var c rows.Context
		a.Decode(rows.ContextSpace, value, &c)
		links[link{c.Life(), c.FirstAd}], hasLater[rest[:rows.OrderedSize]+rows.Ordered(c.Life())] = true, c.LaterAds
	})
	a.each(rows.DraftSpace, func(rest string, _ []byte) {
		if rest[rows.OrderedSize] == rows.RemovedSpace { // which waits for the swap
			hasLater[rest[rows.OrderedSize+1:]] = true
		}
	})
	a.each(rows.LaterAdSpace, func(rest string, _ []byte) {
		name, key := rows.CutAdKey(rest)
		life := rows.ReadOrdered[index.Generation](name[rows.OrderedSize:])
		if links[link{life, key}] = true; life != 0 && !hasLater[name] {
			a.fail("no context leads to the later rows of life %d", life)
		}
	})
	a.each(rows.QueueSpace, func(rest string, _ []byte) {
		publisher, rest := rows.CutPeer(rest)
		numbers, key := rows.CutAdKey(rest)
		links[link{rows.ReadOrdered[index.Generation](numbers[rows.OrderedSize:]), key}] = true
		if !a.Has(key.In(rows.AppliedSpace)) && rows.ReadOrdered[uint64](numbers)+a.Rules().RecentAds <= a.Chain(publisher).Sequence {
			waiting[string(publisher)]++
		}
	})
	for publisher, n := range waiting {
		a.fail("%d entries in the queue of %x are due, and have no row", n, publisher)
	}
	a.each(rows.AppliedSpace, func(key string, value []byte) {
		var row history.Row
		rows.MustDecode(value, &row)
		if k := rows.AdKey([]byte(key)); row.Sequence != 0 && !links[link{row.Generation, k}] && !links[link{0, k}] {
			a.fail("nothing leads to the row %+v", row)
		}
	})
}

func (a *audit) samples() {
	sampled, live := map[string]bool{}, map[string]bool{}
	a.each(rows.ContextSpace, func(rest string, value []byte) {
		var c rows.Context
		a.Decode(rows.ContextSpace, value, &c)
		live[rest[:rows.OrderedSize]+rows.Ordered(c.Generation)] = true
	})
	a.each(rows.SampledSpace, func(rest string, _ []byte) {
		if sampled[string(rows.Key(rows.SampledSpace, rest))] = true; !live[rest[:2*rows.OrderedSize]] {
			a.fail("sample %x is of no live generation", rest)
		}
	})
	stored := map[string]bool{}
	for _, space := range []byte{rows.SampleSpace, rows.CopySampleSpace} {
		a.each(space, func(rest string, _ []byte) { stored[string(crowding.IndexKey(space, rest))] = true })
	}
	if !maps.Equal(sampled, stored) {
		a.fail("there are %d samples, and %d others in their index", len(stored), len(sampled))
	}
}
