package test

import (
	"errors"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/publisher"
)

// backup returns a function that takes the indexer back to now. That needs its lock.
func (x *indexer) backup() (restore func()) {
	x.with(func() {
		head, states, contexts, metadata := x.head, maps.Clone(x.states), maps.Clone(x.contexts), maps.Clone(x.metadata)
		restore = func() { x.head, x.states, x.contexts, x.metadata = head, states, contexts, metadata }
	})
	return restore
}

func TestAReplacementOutlastsAReindexJustAfterItsFirstStage(t *testing.T) {
	x, dir := startSite(t)
	restore := x.backup()
	x.with(func() {
		var lost *http.Request
		x.refuse = func(r *http.Request) int {
			if lost == nil && strings.HasSuffix(r.URL.Path, "/contexts") && len(x.contexts) > 1 {
				lost = r
				restore()
			}
			return map[bool]int{true: http.StatusBadGateway}[r == lost]
		}
	})
	x.publish(0, "", dir, "--context site --replace", "ac")
	x.expect("site:ac")
}

func TestAReindexedCatalogThatIsBehindDoesNotDecideTheProtocol(t *testing.T) {
	x, dir := startSite(t)
	restore := x.backup()
	x.publish(0, "", dir, "--context site --protocol http", "c")
	x.with(func() { restore(); x.forked = time.Now() })
	x.publish(0, "", dir, "--context site", "d")
	x.expectHTTP()
}

func TestWaitReportsAReplacementThatALostBranchHasEnded(t *testing.T) {
	x, dir := startSite(t)
	x.passOver("replacing-", "waiting")
	s := x.service(publisher.Config{Dir: dir})
	ad := must(s.Publish(s.ctx, siteGets("ac", true)))[0].Ad()
	s.stop()
	x.passOver("", "")
	lost := copyOf(t, dir)
	x.publish(0, "", lost, "", "")
	x.publish(0, "", lost, "--context site --replace", "ad")
	s = x.service(publisher.Config{Dir: dir})
	if err := s.Wait(s.ctx, ad); !errors.As(err, new(*publisher.NotAppliedError)) {
		t.Errorf("Wait gave %v", err)
	}
	x.expect("site:ad")
}

func TestARestoredCopyOfTheIndexAtAnotherURLNeedsAgreement(t *testing.T) {
	t.Parallel()
	first, drill, dir := newIndexer(t), newIndexer(t), t.TempDir()
	first.with(func() { first.name = "same" })
	drill.with(func() { drill.name = "same" })
	first.publish(0, "", dir, "--context site", "a")
	drill.publish(2, "--share-chain", dir, "", "")
}

func TestAProtocolIsNotGuessedIfTheIndexNoLongerKnowsTheFoldersChoice(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", copyOf(t, dir), "--context docs", "d")
	restore := x.backup()
	x.publish(0, "", dir, "--context site --protocol http", "c")
	x.with(func() { restore(); x.states[headOf(dir)] = "unknown" })
	x.publish(2, "nothing was published.*--protocol", dir, "--context site", "e")
	x.with(func() { delete(x.states, headOf(dir)) })
	x.publish(0, "", dir, "", "")
	x.publish(0, "", dir, "--context site", "e")
	x.expectHTTP()
}

func TestAnAdditionOnAForkedChainKeepsAnOpenReplacementsProtocol(t *testing.T) {
	for _, flags := range []string{"--context site", "--context site --replace"} {
		t.Run(flags, func(t *testing.T) {
			x, dir := startSite(t)
			x.with(func() { x.forked = time.Now() })
			x.cutAtListing(dir, "--context site --replace --protocol http", "ac")
			x.publish(0, "", dir, flags, "ad")
			x.expectHTTP()
		})
	}
}

func TestAnAdditionByAnotherProcessDoesNotMakeAFolderAnOlderCopy(t *testing.T) {
	x, dir := startSite(t)
	other := must(publisher.Open(publisher.Config{Dir: dir, Ingest: x.url, URL: "http://provider.invalid"}))
	x.with(func() {
		x.forked, x.refuse = time.Now(), func(r *http.Request) int {
			if listsTemporaries(r) && len(x.contexts) > 1 {
				x.refuse = nil
				must(other.Publish(t.Context(), siteGets("d", false)))
				check(x.read())
			}
			return 0
		}
	})
	x.publish(0, "", dir, "--context site --replace", "ac")
	x.expect("site:acd")
}
