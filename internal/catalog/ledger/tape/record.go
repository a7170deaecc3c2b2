package tape

import (
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// maxTapeSize ends a tape. Longer ones are of loads, which repeat themselves.
const maxTapeSize = 1 << 20

// A Recorder is the ledger of one log. If the variable LEDGER_TAPES names a folder, it also writes a tape there.
// The tape has the log's sealing secret, so only tests use it.
type Recorder struct {
	ledger.Ledger

	mu      sync.Mutex
	file    tapeFile
	encoder *gob.Encoder
	// newest is the position of the last step. Simulated members share a Recorder, and each applies every step.
	newest index.Position
	// asked has the queries since then.
	asked map[string]bool
}

// NewRecorder returns one for a new tape.
func NewRecorder() *Recorder {
	r := &Recorder{asked: map[string]bool{}}
	if dir := os.Getenv("LEDGER_TAPES"); dir != "" {
		r.file.name = filepath.Join(dir, rand.Text())
		r.encoder = gob.NewEncoder(&r.file)
	}
	return r
}

// Note records an event that is about to happen to t, and reports whether it is new.
func (r *Recorder) Note(t table.Reader, e Event) bool {
	if r.encoder == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.file.size > maxTapeSize, e.Kind == Step && e.At <= r.newest, e.Kind == Query && r.asked[string(e.Query)]:
		return false
	case e.Kind == Query:
		r.asked[string(e.Query)] = true
	default:
		r.newest = max(r.newest, e.At)
		clear(r.asked)
	}
	if r.file.size == 0 {
		r.write(Event{Kind: Load, Rows: RowsOf(t)})
	}
	r.write(e)
	return true
}

func (r *Recorder) write(e Event) {
	if err := r.encoder.Encode(e); err != nil {
		panic("write a tape: " + err.Error())
	}
}

// Adopt implements control.Ledger.
func (r *Recorder) Adopt(t table.Writer, rules control.Rules) error {
	r.Note(t, Event{Kind: Adopt, Rules: rules})
	return r.Ledger.Adopt(t, rules)
}

// Apply implements control.Ledger.
func (r *Recorder) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	noted := r.Note(t, Event{Kind: Step, Sealing: &sealing, At: at, Role: by, Step: step})
	outcome := r.Ledger.Apply(t, sealing, at, by, step)
	if noted && (at < 200 || at%50 == 0) { // Listings take longer as the table grows.
		askListings(wire.Client{Catalog: queried(func(query []byte) ([]byte, error) { return r.Query(t, at, at, query) })})
	}
	return outcome
}

// Query implements control.Ledger.
func (r *Recorder) Query(t table.Reader, published, acknowledged index.Position, query []byte) ([]byte, error) {
	r.Note(t, Event{Kind: Query, At: published, Acknowledged: acknowledged, Query: query})
	return r.Ledger.Query(t, published, acknowledged, query)
}

// askListings asks what an operator might at any time, so that a tape has those queries too.
func askListings(c wire.Client) {
	ctx := context.Background()
	_, _ = c.Publishers(ctx)
	_, _ = c.Providers(ctx)
	_, _, _ = c.Shortfalls(ctx)
	_, _ = c.Rebuilds(ctx)
	_, _ = c.Refused(ctx)
	_, _ = c.LeftOut(ctx)
	_, _ = c.Silent(ctx)
	_, _ = c.Shown(ctx)
}

// queried is a ledger.Catalog that takes only queries.
type queried func(query []byte) ([]byte, error)

func (queried) Commit(control.Step) func(context.Context) (control.Receipt, error) {
	return func(context.Context) (control.Receipt, error) { return control.Receipt{}, errors.ErrUnsupported }
}

func (q queried) Query(_ context.Context, query []byte) (control.Answer, error) {
	reply, err := q(query)
	return control.Answer{Reply: reply}, err
}

// A tapeFile is open only during a write, since nothing tells a ledger that its log has ended.
type tapeFile struct {
	name string
	size int
}

func (f *tapeFile) Write(data []byte) (int, error) {
	file, err := os.OpenFile(f.name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	n, err := file.Write(data)
	f.size += n
	return n, errors.Join(err, file.Close())
}
