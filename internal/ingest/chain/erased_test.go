package chain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// borrowing is a test that uses another's recording.
type borrowing struct {
	*testing.T
	name string
}

func (b borrowing) Name() string { return b.name }

// erasedForSilence returns publisher p of a world in which release f9691e9 has deleted it. Its chain has hashes 0, 2 and 3.
func erasedForSilence(t *testing.T) *source { return afterStory(t, "a deletion", 4) }

// afterStory returns publisher p of a world in which a story was told under a version of the rules.
func afterStory(t *testing.T, story string, version int) *source {
	w, recording := newWorld(t), fmt.Sprint("TestAnUpgradeFinishesWhatAnEarlierReleaseBegan/", strings.ReplaceAll(story, " ", "_"), "/", version)
	w.Catalog, w.recalling = ledgertest.Replayed(borrowing{t, recording}, index.IPNI), true
	p := w.publisher("p")
	stories[story].tell(p)
	w.recalling = false
	return p
}

func TestARestoreDoesNotWaitForAProviderThatAnEarlierReleaseDeleted(t *testing.T) {
	p := erasedForSilence(t)
	p.Reindex()
	p.wantWhole()
}

func TestAnErasedProviderThatReturnsAfterARestoreShowsOnlyOnceItHasCaughtUp(t *testing.T) {
	p := erasedForSilence(t)
	p.Reindex()
	p.add("later", "m", 4)
	p.remove("first")
	p.force()
	p.stuckAt(4)
	p.wantShown()
	clear(p.failing)
	p.sync()
	p.wantShown(2, 3, 4)
}

func TestTheRebuildOfAnErasedProviderReadsPublishersAllowedSinceTheBackup(t *testing.T) {
	p, newer := erasedForSilence(t), newWorld(t)
	newer.publishersOf(p.id, "later")
	p.ReindexKeeping(newer.Catalog)
	p.Refresh()
	later := p.publisher("later")
	later.publishFor(p.id, later.adding("own", "m", 4))
	later.publishFor(p.id, removing("second"))
	later.sync()
	p.syncAll()
	p.syncAll()
	p.wantNoRebuild()
	p.wantShown(0, 3, 4)
}

func TestTheRebuildOfAnErasedProviderHeedsSkipMissing(t *testing.T) {
	p := erasedForSilence(t)
	p.Adopt(wire.NewestRules())
	p.failing[p.link([]int{2})] = fetch.ErrMissing
	_ = p.try()
	p.wantRebuild(p.id, wire.Waiting, "provider skip")
	p.wantShown()
	p.skipMissing(p.id)
	p.syncAll()
	p.wantShown(0, 3)
	p.wantNoRebuild()
}

// An upgrade leaves one for each provider that an earlier release has deleted, and most never return.
func TestAChainReadsNothingOfOtherProvidersRebuilds(t *testing.T) {
	w := newWorld(t)
	p, ads := w.publisher("p"), 0
	cost := func() int {
		before := w.BytesRead()
		ads++
		p.add(fmt.Sprint(ads), "m", ads)
		p.sync()
		return w.BytesRead() - before
	}
	cost()
	alone := cost()
	for n := range 200 {
		other := w.publisher(fmt.Sprint("other ", n))
		other.add("a", "m", 1000+n)
		other.sync()
		w.forget(other.id)
	}
	if beside := cost(); beside > 2*alone {
		t.Fatalf("an advertisement reads %d bytes alone, and %d beside the rebuilds", alone, beside)
	}
}
