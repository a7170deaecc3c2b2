package test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/publisher"
)

func TestAReplacementKeepsAnInterruptedOneThatItCannotAskAfter(t *testing.T) {
	x, dir := startSite(t)
	x.cutAtListing(dir, "--context site --replace", "ac")
	x.with(func() { x.stays, x.refuse = "c", func(*http.Request) int { return http.StatusServiceUnavailable } })
	x.publish(2, "is saved", dir, "--context site --replace --protocol bitswap", "acd")
	x.with(func() { x.refuse = nil })
	x.publish(0, "", dir, "", "")
	x.expect("site:acd")
}

// limitTemporaries gives the indexer room for some temporary contexts. It goes past another only on notice, as Hushdex does at a quota.
func (x *indexer) limitTemporaries(room int) {
	x.with(func() {
		x.judge = func(ad *fetch.Advertisement) string {
			others := 0
			for id := range x.contexts {
				if strings.HasPrefix(id, "replacing-") && id != string(ad.ContextID) {
					others++
				}
			}
			notices := func(later *fetch.Advertisement) bool {
				return bytes.Equal(later.ContextID, fetch.Replacement(ad.ContextID))
			}
			switch {
			case ad.Remove || !strings.HasPrefix(string(ad.ContextID), "replacing-") || others < room:
				return ""
			case slices.ContainsFunc(x.backlog[slices.Index(x.backlog, ad):], notices):
				return "superseded"
			}
			return "waiting"
		}
	})
}

// gatherReplacements saves four while the indexer is down. It has room for two of them.
func (x *indexer) gatherReplacements(dir string) {
	x.with(func() { x.refuse = func(*http.Request) int { return http.StatusServiceUnavailable } })
	for _, content := range []string{"ac", "ad", "ae", "af"} {
		x.publish(2, "is saved", dir, "--context site --replace --protocol bitswap", content)
	}
	x.limitTemporaries(2)
}

func TestReplacementsThatGatheredInAnOutageMakeRoomForTheLast(t *testing.T) {
	x, dir := startSite(t)
	x.gatherReplacements(dir)
	s := x.service(publisher.Config{Dir: dir})
	last := must(s.Publish(s.ctx, siteGets("adg", true)))[0].Ad()
	x.with(func() { x.refuse = nil })
	check(s.Wait(s.ctx, last))
	x.expect("site:adg")
	x.with(func() {
		if state := x.states[last.String()]; state != "superseded" {
			t.Errorf("the first sending is %s, so no room had to be made", state)
		}
	})
}

func TestACopyFromBeforeRoomWasMadeRemovesNoLastCopy(t *testing.T) {
	x, dir := startSite(t)
	x.gatherReplacements(dir)
	backup := copyOf(t, dir)
	x.with(func() {
		limit := x.judge
		x.refuse, x.judge = nil, func(ad *fetch.Advertisement) string {
			if !ad.Remove && string(ad.ContextID) == "site" {
				return "skipped"
			}
			return limit(ad)
		}
	})
	x.publish(2, "skipped", dir, "", "")
	x.expect("replacing:af")
	x.with(func() { x.judge, x.forked = nil, time.Now() })
	x.publish(2, "older copy", backup, "", "")
	x.expect("replacing:af")
	x.publish(0, "", backup, "--context site --replace", "ag")
	x.expect("site:ag")
}
