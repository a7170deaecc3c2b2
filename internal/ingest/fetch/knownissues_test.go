package fetch

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ipfs/go-cid"
)

const issueIsGone = "the bug is gone: take it out of the README's known issues"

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

// Under skip-missing, entries that the provider has are then skipped. A publisher with one dead address sends the same bytes.
func TestKnownIssueARelayThatCameFirstIsBelievedIfTheProviderNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.set(1, down)
		s.follow(c.head)
		if _, err := s.Advertisement(t.Context(), linkFor(false)); !errors.Is(err, ErrMissing) {
			t.Fatal(issueIsGone)
		}
	})
}
