package fetch

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ipfs/go-cid"
)

const issueIsGone = "the bug is gone: take it out of the README's known issues"

// Under skip-missing, the chain then skips entries that the provider has.
func TestKnownIssueARelayThatCameFirstCallsEntriesMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		c.extend()
		s := newSites(t, c, 2)
		s.set(1, c.at(adPath))
		s.follow(c.head)
		s.set(1, down)
		if _, err := s.Entries(linkFor(false), Retry).Read(t.Context(), nil); !errors.Is(err, ErrMissing) {
			t.Fatal(issueIsGone)
		}
	})
}

// A restored chain then counts as caught up at the cache's head.
func TestKnownIssueACacheThatIgnoresQueriesGoesUnnoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(cid.DagJSON)
		old := c.extend()
		s := newSites(t, c, 1)
		s.set(0, c.frozen())
		c.extend()
		if head, _ := s.Head(t.Context(), cid.Undef); head != old || s.Uncached(old) != nil {
			t.Fatal(issueIsGone)
		}
	})
}
