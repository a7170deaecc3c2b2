package ledger

import (
	"errors"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// ErrMixed reports a table whose rows are of different times. Releases up to 7273c2bc could save one as a backup.
var ErrMixed = errors.New("its parts are of different times")

// CheckOneState compares the rows of a table that has passed Check with what other rows say of them. It reads every context.
// Not every mix shows, since changes may cancel each other out.
func CheckOneState(t table.Reader) (err error) {
	s := open(t)
	g := s.Globals()
	mixed := func(format string, args ...any) {
		if err == nil {
			err = fmt.Errorf("%w: %s", ErrMixed, fmt.Sprintf(format, args...))
		}
	}
	var all uint64
	s.Scan(rows.Key(rows.ProviderSpace), "", func(id string, row []byte) bool {
		var p rows.Provider
		var contexts, hashes uint64
		s.Decode(rows.ProviderSpace, row, &p)
		s.Scan(rows.Key(rows.ContextSpace, rows.Ordered(p.Number)), "", func(_ string, row []byte) bool {
			var c rows.Context
			if s.Decode(rows.ContextSpace, row, &c); c.Life() != 0 {
				contexts, hashes = contexts+1, hashes+c.Hashes
			}
			if c.Generation > g.LastGeneration {
				mixed("provider %s has a context that is newer than the rest", peer.ID(id))
			}
			return err == nil
		})
		if all += contexts; contexts != p.Contexts || hashes != p.Hashes {
			mixed("provider %s should have %d contexts with %d hashes, and has %d with %d", peer.ID(id), p.Contexts, p.Hashes, contexts, hashes)
		}
		return err == nil
	})
	if row, found := t.Get(rows.Key(rows.GlobalsSpace)); found && row[0] >= coding.Fifth && all != g.Contexts {
		mixed("the index should have %d contexts, and has %d", g.Contexts, all)
	}
	return err
}
