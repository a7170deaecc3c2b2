package ledger_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// A mapLedger is a ledger on a table that costs next to nothing, so that a benchmark measures the rules.
type mapLedger struct {
	logtest.Rows
	at index.Position
}

// Scan finds nothing. An upload scans only spaces that are empty here, and a map has no order.
func (*mapLedger) Scan(_, _ []byte, _ func(key, value []byte) bool) {}

func (m *mapLedger) Commit(step control.Step, done func(control.Receipt, error)) {
	m.at++
	outcome := ledger.New().Apply(m, control.Sealing{Format: index.Compact}, m.at, auth.Ingest, step)
	done(control.Receipt{Position: m.at, Reply: outcome.Reply}, nil)
}

func (m *mapLedger) Query(query []byte, done func(control.Answer, error)) {
	reply, err := ledger.New().Query(m, m.at, m.at, query)
	done(control.Answer{Published: m.at, Reply: reply}, err)
}

// uploads returns a step with new contexts of ten entries each, for the advertisements from first on.
func uploads(sealer seal.Sealer, first, count int) (step *wire.Advance, ads wire.Ads, runs []index.Run) {
	step = &wire.Advance{Publisher: ledgertest.Provider, Open: true, Sealing: wire.Fingerprint(sealer), AtHead: true}
	for n := first; n < first+count; n++ {
		ad := wire.Ad{
			CID: ledgertest.Name(n + 1), Previous: ledgertest.Name(n), Provider: ledgertest.Provider, Signer: ledgertest.Provider, Addrs: []string{"/dns/p.example/tcp/443/https"},
			ContextID: ledgertest.Name(n).Bytes(), Metadata: []byte(ledgertest.Gateway), Entries: ledgertest.Name(-n),
		}
		if n == 0 {
			ad.Previous = cid.Undef
		}
		var run index.Run
		for i := range 10 {
			run.Data = append(append(run.Data, byte(25*i+n%25)), ledgertest.Name(10*n + i).Hash()[2:1+index.KeySize]...)
		}
		ads, runs = append(ads, ad), append(runs, run)
		step.Ops = append(step.Ops, wire.Op{Ad: ad, Run: uint32(len(runs)), Hashes: 10})
	}
	return step, ads, runs
}

// BenchmarkUploads does what a worker asks of the ledger for one step: an announce, the chain's state, verdicts, and the step itself.
func BenchmarkUploads(b *testing.B) {
	for _, size := range []int{1, 64} {
		b.Run(fmt.Sprint(size, " in a step"), func(b *testing.B) {
			m, sealer, ctx := &mapLedger{Rows: logtest.Rows{Rows: table.Rows{}}, at: 1}, seal.New(index.Compact, [32]byte{}), context.Background()
			must := func(_ any, err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			must(nil, ledger.New().Adopt(m, ledger.New().Rules()))
			worker := wire.Client{Catalog: wire.Blocking(m)}
			b.ReportAllocs()
			for n := 0; b.Loop(); n += size {
				b.StopTimer()
				step, ads, runs := uploads(sealer, n, size)
				b.StartTimer()
				must(worker.Send(time.Time{}, &wire.Announce{Publisher: ledgertest.Provider, Ad: ads[size-1].CID, Open: true})(ctx))
				publisher, err := worker.Publisher(ctx, ledgertest.Provider, true)
				must(nil, err)
				must(worker.Verdicts(ctx, ledgertest.Provider, true, ads))
				step.From, step.To, step.Visible, step.Acknowledged = publisher.Token, wire.Token{Session: 1, Step: uint64(n)}, m.at, m.at
				must(worker.Send(time.Time{}, step, runs...)(ctx))
			}
		})
	}
}
