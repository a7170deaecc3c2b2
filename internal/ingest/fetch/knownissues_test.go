package fetch

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ipfs/go-cid"
)

const issueIsGone = "the bug is gone: take it out of docs/known-issues.md"

// A restored chain then counts as caught up at the cache's head, unless a worker's notes have a later one.
func TestKnownIssueACacheThatIgnoresQueriesGoesUnnoticedIfPOSTIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		old := c.extend()
		s := newSites(t, c, 1)
		s.set(0, c.behindBlindCache(status(http.StatusMethodNotAllowed)))
		c.extend()
		if head, _ := s.Head(t.Context(), cid.Undef); head != old || s.Uncached(old) != nil {
			t.Fatal(issueIsGone)
		}
	})
}
