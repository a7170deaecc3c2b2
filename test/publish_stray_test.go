package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/publisher"
)

func TestARestoredFolderKeepsAStrayWithItsAdditions(t *testing.T) {
	x, dir := startSite(t)
	backup := copyOf(t, dir)
	x.cutReplacement(dir, "replacing-")
	x.passOver("site", "skipped")
	x.publish(2, "skipped", dir, "--context site", "d")
	x.passOver("", "")
	x.expect("replacing:acd")
	x.publish(0, "may be all that holds", backup, "", "")
	x.expect("replacing:acd")
}

func TestARestoredServiceWithdrawsAStrayWithItsTarget(t *testing.T) {
	for want, change := range map[string]publisher.Change{"": siteGoes, "site:d": siteGets("d", true)} {
		t.Run(want, func(t *testing.T) {
			x, dir := startSite(t)
			x.cutAtListing(copyOf(t, dir), "--context site --replace", "ac")
			x.expect("replacing:ac site:ab")
			x.with(func() { x.stays = "" })
			check(x.service(publisher.Config{Dir: dir}).apply(change))
			x.expect(want)
		})
	}
}

func TestWaitConfirmsNoEarlierWithdrawalBesideAStray(t *testing.T) {
	for left, change := range map[string]publisher.Change{"": siteGoes, "site:d": siteGets("d", true)} {
		for _, afterFork := range []bool{true, false} {
			t.Run(fmt.Sprint(left, afterFork), func(t *testing.T) {
				x, dir := startSite(t)
				x.cutAtListing(copyOf(t, dir), "--context site --replace", "ac")
				x.with(func() {
					if x.stays, x.forked, x.since = "", time.Unix(2, 0), time.Unix(1, 0); afterFork {
						x.since = time.Unix(3, 0)
					}
				})
				earlier := must(publisher.Open(publisher.Config{Dir: dir, Ingest: x.url, URL: "http://provider.invalid"}))
				ad := must(earlier.Publish(t.Context(), change))[0].Ad()
				s := x.service(publisher.Config{Dir: dir})
				if err := s.Wait(s.ctx, ad); afterFork {
					check(err)
					x.expect(left)
				} else if err == nil || !strings.Contains(err.Error(), "remove or replace the context again") {
					t.Fatalf("Wait gives %v", err)
				}
			})
		}
	}
}

func TestARestoredFolderDoesNotTrustItsSecondStage(t *testing.T) {
	for lost, want := range map[string]struct {
		code       int
		says, left string
	}{"": {0, "", "site:ac"}, "d": {2, "older copy", "replacing:acd"}} {
		t.Run(lost, func(t *testing.T) {
			x, dir := startSite(t)
			x.cutReplacement(dir, "site")
			x.cutAtListing(dir, "", "")
			if lost != "" {
				x.cutAtListing(copyOf(t, dir), "--context site", lost)
			}
			x.with(func() { delete(x.contexts, "site"); x.forked = time.Now() }) // as the start of a lost branch's next replacement does
			x.publish(want.code, want.says, dir, "", "")
			x.expect(want.left)
		})
	}
}

func TestARestoredFolderKeepsAFirstStageThatALostBranchTookFurther(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(dir, "replacing-")
	x.passOver("site", "skipped")
	x.publish(2, "skipped", copyOf(t, dir), "", "")
	x.passOver("", "")
	x.expect("replacing:ac")
	x.publish(0, "", dir, "--context site --replace", "ad")
	x.expect("site:ad")
}

func TestRepeatedEntriesDoNotHideALostAddition(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(dir, "replacing-")
	x.cutAtListing(dir, "--context site", "ac")
	x.cutAtListing(copyOf(t, dir), "--context site", "d")
	x.with(func() {
		for id, held := range x.contexts {
			if x.forked = time.Now(); id != "site" {
				x.contexts[id] = held[2:] // Hushdex counts the same entries once
			}
		}
	})
	x.publish(2, "older copy", dir, "", "")
	x.expect("replacing:acd site:abcd")
}

func TestAContextThatIsAlwaysBeingReplacedHoldsUpNoOther(t *testing.T) {
	x, dir := startSite(t)
	s := x.service(publisher.Config{Dir: dir})
	busy := siteGets("x", true)
	busy.ContextID = []byte("busy")
	asked := make(chan struct{}, 1)
	x.with(func() {
		var replace func(*http.Request) int
		replace = func(r *http.Request) int {
			if listsTemporaries(r) && len(x.contexts) > 1 { // which comes between each verdict and the next stage
				x.refuse = nil
				x.mu.Unlock()                 // a replacement asks the index
				_, _ = s.Publish(s.ctx, busy) // it fails once the test has ended
				x.mu.Lock()
				x.refuse = replace
				select {
				case asked <- struct{}{}:
				default:
				}
			}
			return 0
		}
		x.refuse = replace
	})
	must(s.Publish(s.ctx, busy))
	<-asked
	check(s.apply(siteGets("ac", true)))
}

func TestAddressesOutliveTheRemovalOfASkippedContext(t *testing.T) {
	x, dir := startSite(t)
	x.passOver("docs", "skipped")
	x.publish(2, "skipped", dir, "--context docs --addr "+secondAddr, "d")
	x.publish(0, "", dir, "--context docs --remove", "")
	x.expectAddr(secondAddr)
}

func TestAStrayStandsForItsEmptiedTarget(t *testing.T) {
	t.Parallel()
	x, dir := newIndexer(t), t.TempDir()
	x.publish(0, "", dir, "--context docs", "d")
	early := copyOf(t, dir)
	x.publish(0, "", dir, "--context site", "ab")
	late := copyOf(t, dir)
	x.publish(0, "", dir, "--context site --protocol http", "a")
	x.cutReplacement(dir, "site")
	x.publish(0, "", late, "--context site", "e")
	x.expectHTTP()
	x.with(func() { delete(x.contexts, "site") })
	x.publish(2, "is saved", early, "--context site --remove --timeout 1ns", "")
	x.publish(0, "", early, "", "")
	x.expect("docs:d")
}

func TestAReplacementBesideAStrayNeedsRoomForOnlyTwoCopies(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(copyOf(t, dir), "site")
	x.with(func() {
		x.judge = func(*fetch.Advertisement) string {
			if len(x.contexts) > 2 {
				t.Errorf("the index holds %q", x.contexts)
			}
			return ""
		}
	})
	x.publish(0, "", dir, "--context site --replace", "ad")
	x.expect("site:ad")
}

func TestAFolderWithTheOnlyBranchIsNoOlderCopy(t *testing.T) {
	x, dir := startSite(t)
	x.cutAtListing(dir, "--context site --replace", "ac")
	x.with(func() {
		for id, held := range x.contexts {
			x.contexts[id] = append(held, "a") // as the pieces of a skipped advertisement count
		}
	})
	x.publish(0, "", dir, "", "")
	x.expect("site:ac")
}

func TestAnUnreadAdditionDoesNotHideALostOne(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(dir, "replacing-")
	x.cutAtListing(copyOf(t, dir), "--context site", "d")
	other := must(publisher.Open(publisher.Config{Dir: dir, Ingest: x.url, URL: "http://provider.invalid"}))
	x.with(func() {
		x.forked, x.refuse = time.Now(), func(r *http.Request) int {
			if listsTemporaries(r) {
				x.refuse = nil
				must(other.Publish(t.Context(), siteGets("e", false)))
			}
			return 0
		}
	})
	x.publish(2, "older copy", dir, "", "")
	x.expect("replacing:acde site:abde")
}
