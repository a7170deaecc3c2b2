package ledger_test

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A watched table notes the rows of contexts and advertisements that are read from it.
type watched struct {
	table.Writer
	got []string
}

func (w *watched) Get(key []byte) ([]byte, bool) {
	value, found := w.Writer.Get(key)
	if found && (key[1] == rows.ContextSpace || key[1] == rows.AppliedSpace || key[1] == rows.RemovalSpace) {
		w.got = append(w.got, string(key))
	}
	return value, found
}

func countRows(t table.Reader, space byte) (n int) {
	t.Scan(rows.Key(space), rows.Key(space+1), func(_, _ []byte) bool {
		n++
		return true
	})
	return n
}

// Upkeep gets one step for every 1,100 advertisements, and its fixed share is far too small for those.
func TestDeletionKeepsUpAndReadsOnlyWhatItHasForetold(t *testing.T) {
	const chains, inStep, rounds, recent = 5, 220, 24, 100
	u, c, rules := newUploadStream(chains), ledgertest.New(t, streamSealing.Format), wire.NewestRules()
	rules.RecentAds, rules.SweepRows = recent, 16
	rules.SampleBits, rules.CopySampleBits = 0, 0 // What a sample reads depends on a generation that is yet to be given.
	c.Adopt(rules)
	c.Edit(func(all table.Writer) {
		var upkeepReads int
		apply := func(role auth.Role, step control.Step) {
			w, foretold := &watched{Writer: all}, ledger.New().Reads(all, step.Command)
			if reply := ledger.New().Apply(w, streamSealing, u.at, role, step).Reply; len(reply) > 0 {
				t.Fatalf("a step was refused: %q", reply)
			}
			for _, key := range w.got {
				if !slices.ContainsFunc(foretold, func(k []byte) bool { return string(k) == key }) {
					t.Fatalf("a step of role %s has read %q, which was not foretold", role, key)
				} else if role == auth.Catalog {
					upkeepReads++
				}
			}
		}
		for range rounds {
			for range chains {
				apply(auth.Ingest, u.step(inStep))
			}
			if command, _ := ledger.New().Upkeep(all, u.at, false); command != nil {
				u.at++
				apply(auth.Catalog, control.Step{Command: command})
			}
		}
		// Of every 22 advertisements, a removal and about one other lose their rows.
		const dead = chains * inStep * rounds * 2 / 22
		if queued := countRows(all, rows.QueueSpace); queued > dead/2 {
			t.Errorf("%d rows are in the queue, of about %d that have joined it", queued, dead)
		} else if upkeepReads == 0 || upkeepReads > 2*dead {
			t.Errorf("upkeep has read %d rows, to delete about %d", upkeepReads, dead)
		}
	})
}

// Each of a context's later advertisements takes two visits: one to queue its row, and one to delete it.
func TestDeletionKeepsUpWithContextsOfManyAdvertisements(t *testing.T) {
	const inContext, inStep, rounds = 25, 100, 60
	c, rules := ledgertest.New(t, streamSealing.Format), wire.NewestRules()
	rules.RecentAds, rules.SweepRows = inStep, 16
	c.Adopt(rules)
	for round := range rounds {
		var ops []wire.Op
		for n := round * inStep; len(ops) < inStep; n++ {
			op := ledgertest.Add(n, "context")
			if n%inContext == inContext-1 {
				op = ledgertest.Remove(n, "context")
			}
			op.Ad.Previous = ledgertest.Name(n - 1)
			ops = append(ops, op)
		}
		if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(uint64(round), ops...)); err != nil {
			t.Fatal(err)
		}
		c.Refresh()
		c.KeepUp()
	}
	c.Edit(func(all table.Writer) {
		if left := countRows(all, rows.AppliedSpace); left > rounds*inStep/4 {
			t.Errorf("%d of %d advertisements still have rows, and all their content is removed", left, rounds*inStep)
		}
	})
}
