package publisher

import (
	"slices"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestAnOverriddenReplacementStaysListedUntilItsSuccessorIs(t *testing.T) {
	change := Change{ContextID: []byte("site"), Replace: true}
	stuckAfter := cid.NewCidV1(cid.Raw, hashOf(2))
	u := underWay{replacements: []replacement{
		{Temporary: []byte("a"), Target: change.ContextID},
		{Temporary: []byte("b"), Target: change.ContextID},
		{Temporary: []byte("c"), Target: change.ContextID, After: stuckAfter},
	}}
	for listed, want := range map[string][]string{
		"a":  {"remove b", "remove c", "add"},
		"ab": {"remove a", "remove c", "add"},
		"ac": {"remove b", "remove c", "add"},
		"c":  {"remove a", "remove b", "remove c", "add"},
	} {
		held := holdings{uncommitted: &tail{ads: []*fetch.Advertisement{{Previous: stuckAfter}}}}
		for _, id := range []byte(listed) {
			held.temporaries = append(held.temporaries, Context{ContextID: []byte{id}})
		}
		var got []string
		for _, ad := range u.drafts(change, cid.NewCidV1(cid.Raw, hashOf(1)), nil, held) {
			if !ad.IsRm {
				got = append(got, "add")
			} else if !noticeID.Match(ad.ContextID) {
				got = append(got, "remove "+string(ad.ContextID))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("if the index lists %q: %q, want %q", listed, got, want)
		}
	}
}

// This test fails once the earlier temporary context outlasts the new entries.
func TestKnownIssueAReplacementThatCannotAskTheIndexUnlistsAnInterruptedOne(t *testing.T) {
	change := Change{ContextID: []byte("site"), Replace: true}
	u := underWay{replacements: []replacement{{Temporary: []byte("a"), Target: change.ContextID}}}
	if first := u.drafts(change, cid.NewCidV1(cid.Raw, hashOf(1)), nil, holdings{})[0]; !first.IsRm || string(first.ContextID) != "a" {
		t.Fatalf("the first advertisement is for %q", first.ContextID)
	}
}
