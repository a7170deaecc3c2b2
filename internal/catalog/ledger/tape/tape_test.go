package tape

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eachReleasedTape gives the tapes of release ab2859b0, whose rules are frozen.
func eachReleasedTape(t *testing.T, do func(t *testing.T, events []Event, results []byte)) {
	eachTapeOf(t, "ab2859b0", do)
}

// eachTapeOf gives tapes that a release has recorded or generated, with that release's results.
func eachTapeOf(t *testing.T, release string, do func(t *testing.T, events []Event, results []byte)) {
	archive := must(zip.OpenReader("testdata/" + release + ".zip"))
	defer archive.Close()
	names := must(fs.Glob(archive, "tapes/*"))
	if len(names) == 0 {
		t.Fatal("there are no tapes")
	}
	for _, name := range names {
		t.Run(path.Base(name), func(t *testing.T) {
			do(t, must(ReadFile(archive, name)), must(fs.ReadFile(archive, "results/"+path.Base(name))))
		})
	}
}

// During an upgrade, members of both programs apply one log.
func TestTheReleasedRulesGiveTheReleasedResults(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"ab2859b0", "7273c2bc"} {
		eachTapeOf(t, release, func(t *testing.T, events []Event, results []byte) {
			if err := NewPlayer().Check(events, results); err != nil {
				t.Fatal(release, err)
			}
		})
	}
}

func TestARiseChangesNoProvidersContexts(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, events []Event, _ []byte) {
		p := NewPlayer()
		p.PlayAll(events)
		c := wire.Client{Catalog: queried(func(query []byte) ([]byte, error) { return ledger.New().Query(p.Table(), 1<<40, 1<<40, query) })}
		contexts := func() (all [][]wire.ContextStatus) {
			for _, provider := range must(c.Providers(t.Context())) {
				all = append(all, must(c.Contexts(t.Context(), provider.ID, nil)))
			}
			return all
		}
		before := contexts()
		must(p.call(Event{Kind: Adopt, Rules: ledger.New().Rules()}))
		if askListings(c); !reflect.DeepEqual(before, contexts()) {
			t.Fatalf("they were %+v, and are %+v", before, contexts())
		}
	}
	eachReleasedTape(t, check)
	eachTapeOf(t, "7273c2bc", check)
}

// Two members that differed here, as by a map's order, would stop the cluster.
func TestAnyCommandsHaveOneResultAndARefusalChangesNothing(t *testing.T) {
	t.Parallel()
	var steps, refused int
	for seed := range uint64(20) {
		events, p := Generate(seed, nil), NewPlayer()
		if err := NewPlayer().Check(events, NewPlayer().PlayAll(events)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for i, e := range events {
			outcome, _ := p.call(e)
			if changes := p.table.takeChanges(); e.Kind != Step {
				continue
			} else if steps++; len(outcome.Reply) > 0 {
				if refused++; len(changes) > 0 || !outcome.Change.Empty() {
					t.Errorf("seed %d: event %d is refused, and has an effect", seed, i)
				}
			}
		}
	}
	if refused == 0 || refused > steps/2 {
		t.Errorf("%d of %d steps are refused, so the generator no longer fits the ledger", refused, steps)
	}
}

// finishUpkeep applies the steps that the ledger asks for after some events, and calls each between them.
func finishUpkeep(t *testing.T, p *Player, events []Event, each func()) {
	step := Event{Kind: Step, Role: auth.Catalog, Sealing: &control.Sealing{Format: index.Compact}}
	for _, e := range events {
		if e.Kind == Step {
			step.Sealing, step.At = e.Sealing, max(step.At, e.At)
		}
	}
	for range 10_000 {
		if step.Step.Command, _ = ledger.New().Upkeep(p.table, step.At, true); step.Step.Command == nil {
			return
		}
		step.At++
		must(p.call(step))
		each()
	}
	t.Fatalf("upkeep does not end: %+v", rows.Open(p.table, nil).Globals())
}

func TestEveryRowIsLinkedToItsContextOrQueued(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, events []Event) {
		p := NewPlayer()
		for _, e := range events {
			_, _ = p.call(e)
		}
		rules := rows.Open(p.table, nil).Rules()
		rules.RefreshRows = max(rules.RefreshRows, 2) // One would go to the provider, and none to its contexts.
		must(p.call(Event{Kind: Adopt, Rules: rules.Encode()}))
		finishUpkeep(t, p, events, func() {})
		if err := Audit(p.table); err != nil {
			t.Fatal(err)
		}
	}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { check(t, Generate(seed, nil)) })
	}
	var seed uint64
	eachReleasedTape(t, func(t *testing.T, events []Event, _ []byte) {
		if seed++; seed%4 == 0 { // These go on while the migration is under way.
			check(t, Generate(seed, events))
		}
	})
}

func TestAMigrationChangesNoStatusOrVerdict(t *testing.T) {
	t.Parallel()
	var migrated int
	eachReleasedTape(t, func(t *testing.T, events []Event, _ []byte) {
		p, rules := NewPlayer(), wire.NewestRules()
		p.PlayAll(events)
		rules.SweepRows = 5
		must(p.call(Event{Kind: Adopt, Rules: rules.Encode()}))
		var ads wire.Ads
		p.table.Scan(rows.Key(rows.OldAppliedSpace), rows.Key(rows.OldAppliedSpace+1), func(k, _ []byte) bool {
			ads = append(ads, wire.Ad{CID: must(cid.Cast(k[2:]))})
			return len(ads) < 50
		})
		c := wire.Client{Catalog: queried(func(query []byte) ([]byte, error) { return ledger.New().Query(p.Table(), 1<<40, 1<<40, query) })}
		ask := func() (answers []any) {
			for _, ad := range ads {
				status := must(c.Ad(t.Context(), ad.CID))
				answers = append(answers, status, must(c.Verdicts(t.Context(), status.Publisher, true, wire.Ads{ad})))
			}
			return answers
		}
		var before []any
		finishUpkeep(t, p, events, func() {
			switch m := rows.Open(p.table, nil).Globals().Migration; {
			case m.DueAt != 0: // It is the next to run.
				before = ask()
			case m.Stage == 1 || m.Stage == 2 && m.From == "": // The next stage drops stale marks.
				if migrated += len(ads); !reflect.DeepEqual(before, ask()) {
					t.Fatalf("they were %+v, and are %+v", before, ask())
				}
			}
		})
	})
	if migrated == 0 {
		t.Fatal("no row was migrated")
	}
}

func TestARecordedTapeShowsEachKindOfDifference(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("LEDGER_TAPES", dir)
	r, rows, sealing := NewRecorder(), newWatchedTable(nil), control.Sealing{Format: index.Compact}
	note := func(text string) control.Step {
		return control.Step{Command: wire.EncodeLogged(wire.Logged{Command: &wire.Note{Text: text}})}
	}
	if err := r.Adopt(rows, r.Rules()); err != nil {
		t.Fatal(err)
	}
	r.Apply(rows, sealing, 1, auth.Admin, note("a"))
	events, p := must(ReadFile(os.DirFS(dir), path.Base(r.file.name))), NewPlayer()
	results := p.PlayAll(events)
	if !reflect.DeepEqual(p.table.rows, rows.rows) {
		t.Fatal("the tape leads to another table")
	}
	const step, query = 2, 3
	for part, change := range map[string]func(e []Event){
		"outcome":      func(e []Event) { e[step].Role = auth.Ingest },
		"table writes": func(e []Event) { e[step].Step = note("b") },
		"reply":        func(e []Event) { e[query].Query = nil },
	} {
		changed := slices.Clone(events)
		change(changed)
		if err := NewPlayer().Check(changed, results); !strings.HasSuffix(fmt.Sprint(err), part) {
			t.Errorf("with another %s, the check says %v", part, err)
		}
	}
}
