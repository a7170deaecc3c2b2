package publisher

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// openAcknowledged returns a publisher whose index has a name, acknowledges everything, and lists each context that the chain has not removed.
func openAcknowledged(t *testing.T, dir, name string) (p *Publisher) {
	index := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(fetch.IndexHeader, name)
		var answer any = Status{Indexed: true, State: "acknowledged"}
		if strings.HasSuffix(r.URL.Path, "/contexts") {
			var page ContextPage
			for id, ads := range must(p.chain.tailAfter(cid.Undef)).live {
				if temporaryID.MatchString(id) && !ads[len(ads)-1].Remove {
					page.Contexts = append(page.Contexts, Context{ContextID: []byte(id)})
				}
			}
			answer = page
		} else if r.Method == http.MethodPost {
			var asked struct{ Ads []string }
			_ = json.NewDecoder(r.Body).Decode(&asked)
			answer = map[string]any{"Statuses": slices.Repeat([]any{answer}, len(asked.Ads))}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	p = must(Open(Config{Dir: dir, Ingest: "http://" + index.Listener.Addr().String(), URL: "http://provider.example", ShareChain: true}))
	index.Start()
	t.Cleanup(index.Close)
	return p
}

func replacingUpload() Change {
	change := uploading(0)
	change.Replace = true
	return change
}

func TestRunLeavesAReplacementToTheIndexThatItWasBegunFor(t *testing.T) {
	dir := t.TempDir()
	own, sameIndex, other := openAcknowledged(t, dir, "a"), openAcknowledged(t, dir, "a"), openAcknowledged(t, dir, "b")
	for _, p := range []*Publisher{own, sameIndex, other} {
		must(p.Publish(t.Context(), uploading(0)))
		must(p.Settle(t.Context(), false, nil))
	}
	must(own.Publish(t.Context(), replacingUpload()))
	for i, p := range []*Publisher{other, sameIndex} {
		must(0, (&finisher{Publisher: p}).finish(t.Context()))
		if open := must(p.chain.unfinished(t.Context())); len(open) != 1-i {
			t.Fatalf("after publisher %d, %d replacements are under way", i, len(open))
		}
	}
}

func TestRunFinishesAReplacementThatWasBegunForAURLThatNeverAnswered(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer dead.Close()
	cfg := p.cfg
	cfg.Ingest = dead.URL
	earlier := must(Open(cfg))
	must(earlier.Publish(t.Context(), replacingUpload()))
	if err := (&announcer{Publisher: earlier}).announce(t.Context()); err == nil {
		t.Fatal("the announce succeeded")
	}
	must(0, (&finisher{Publisher: p}).finish(t.Context()))
	if len(must(p.chain.unfinished(t.Context()))) > 0 {
		t.Error("the replacement is still under way")
	}
}

func TestRunLogsOnceAReplacementThatItLeaves(t *testing.T) {
	var log strings.Builder
	f := finisher{Publisher: &Publisher{cfg: Config{Log: slog.New(slog.NewTextHandler(&log, nil))}}}
	for minute, want := range []int{0, 1, 1} {
		f.noteLeft([]replacement{{Temporary: []byte("t"), Target: []byte("site")}}, time.Unix(int64(60*minute), 0))
		if got := strings.Count(log.String(), "site"); got != want {
			t.Fatalf("after %d minutes, the log is %q", minute, &log)
		}
	}
}

func TestRunRemovesATemporaryContextThatAnEarlierReleaseRefilled(t *testing.T) {
	dir := t.TempDir()
	p := openAcknowledged(t, dir, "a")
	first := must(p.chain.advertisement(must(p.Publish(t.Context(), replacingUpload()))[0].Ad()))
	target := targetOf(first)
	overwrite := []draft{removal(first.ContextID), removal(target), addition(first.ContextID, first.Entries, first.Metadata, target), addition(target, first.Entries, first.Metadata, nil)}
	must(p.chain.commit(t.Context(), must(p.Head()), overwrite, nil))
	must(0, must(Open(p.cfg)).newSweeper().step(t.Context()))
	if last := must(p.chain.advertisement(must(p.Head()))); !last.Remove || string(last.ContextID) != string(first.ContextID) {
		t.Errorf("the chain ends in context %q", last.ContextID)
	}
}

func TestSettleLeavesLaterReplacementsToTheirOwnRuns(t *testing.T) {
	p, later := openAcknowledged(t, t.TempDir(), "a"), 0
	must(p.Publish(t.Context(), replacingUpload()))
	must(p.Settle(t.Context(), false, func(Status) {
		if later++; later > 20 {
			t.Fatal("it goes on for as long as others start replacements")
		}
		change := uploading(later)
		change.Replace = true
		must(p.Publish(t.Context(), change))
	}))
}

func TestABranchCountsBeforeTheIndexHasReachedItsHead(t *testing.T) {
	p, lost := openAcknowledged(t, t.TempDir(), "a"), openAcknowledged(t, t.TempDir(), "a")
	own, other := must(p.Publish(t.Context(), uploading(0)))[0].Ad(), must(lost.Publish(t.Context(), uploading(0)))[0].Ad()
	for seen, want := range map[reading]bool{{Head: own, Committed: own}: true, {Head: own, Committed: other}: false, {Head: own, Blocked: other}: false} {
		if p.chain.isOnlyBranch(seen) != want {
			t.Errorf("%+v: want %v", seen, want)
		}
	}
}
