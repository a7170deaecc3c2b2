package ledger

import (
	"errors"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// ErrMixed reports a table whose rows are of different times. Releases up to 7273c2bc could save one as a backup.
var ErrMixed = errors.New("its parts are of different times")

// recentLives is how many of the newest generations are compared one by one. The states of such a backup are seconds apart.
const recentLives = 1 << 20

// CheckOneState compares the rows of a table that has passed Check with what other rows say of them. It reads every context.
// A mix that changes none of those does not show.
func CheckOneState(t table.Reader) error {
	s := open(t)
	row, found := t.Get(rows.Key(rows.GlobalsSpace))
	if !found {
		return nil
	}
	err := checkCounts(s, row[0])
	if g := s.Globals(); err == nil && row[0] >= coding.Seventh && !g.Migration.Pending() && !s.HasAny(rows.Key(rows.DraftSpace)) {
		err = checkRecentLives(s) // Changes may cancel each other out in the counts.
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMixed, err)
	}
	return nil
}

// scanContexts visits the rows of those whose keys go on with a prefix.
func scanContexts(s *rows.State, prefix string, visit func(*rows.Context)) {
	s.Scan(rows.Key(rows.ContextSpace, prefix), "", func(_ string, row []byte) bool {
		var c rows.Context
		s.Decode(rows.ContextSpace, row, &c)
		visit(&c)
		return true
	})
}

func checkCounts(s *rows.State, encoding byte) (err error) {
	var all uint64
	g := s.Globals()
	s.Scan(rows.Key(rows.ProviderSpace), "", func(id string, row []byte) bool {
		var p rows.Provider
		var contexts, hashes uint64
		s.Decode(rows.ProviderSpace, row, &p)
		scanContexts(s, rows.Ordered(p.Number), func(c *rows.Context) {
			if c.Life() != 0 {
				contexts, hashes = contexts+1, hashes+c.Hashes
			}
			if c.Generation > g.LastGeneration && err == nil {
				err = fmt.Errorf("provider %s has a context that is newer than the rest", peer.ID(id))
			}
		})
		if all += contexts; contexts != p.Contexts || hashes != p.Hashes {
			err = fmt.Errorf("provider %s should have %d contexts with %d hashes, and has %d with %d", peer.ID(id), p.Contexts, p.Hashes, contexts, hashes)
		}
		return err == nil
	})
	if err == nil && encoding >= coding.Fifth && all != g.Contexts {
		err = fmt.Errorf("the index should have %d contexts, and has %d", g.Contexts, all)
	}
	return err
}

// checkRecentLives looks for an advertisement whose context is neither there nor known to have ended.
func checkRecentLives(s *rows.State) (err error) {
	last := s.Globals().LastGeneration
	recent := func(life index.Generation) bool { return life != 0 && life+recentLives > last }
	known := map[index.Generation]bool{}
	note := func(life index.Generation) {
		if recent(life) {
			known[life] = true
		}
	}
	scanContexts(s, "", func(c *rows.Context) { note(c.Life()) })
	for _, space := range []byte{rows.QueueSpace, rows.LaterAdSpace} {
		s.Scan(rows.Key(space), "", func(rest string, _ []byte) bool {
			name, key := rows.CutAdKey(rest)
			life := rows.ReadOrdered[index.Generation](name[len(name)-rows.OrderedSize:])
			if row := new(history.Row); life == 0 && s.Load(key.In(rows.AppliedSpace), row) {
				life = row.Generation
			}
			note(life)
			return true
		})
	}
	s.Scan(rows.Key(rows.AppliedSpace), "", func(_ string, value []byte) bool {
		var row history.Row
		if rows.MustDecode(value, &row); row.Sequence != 0 && recent(row.Generation) && !known[row.Generation] {
			err = fmt.Errorf("the context of an advertisement at position %d is missing", row.Position)
		}
		return err == nil
	})
	return err
}
