package publisher

import (
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
)

func TestAnOverriddenReplacementStaysListedUntilItsSuccessorIs(t *testing.T) {
	change := Change{ContextID: []byte("site"), Replace: true}
	u := underWay{replacements: []replacement{{Temporary: []byte("a"), Target: change.ContextID}, {Temporary: []byte("b"), Target: change.ContextID}}}
	for listed, want := range map[string][]string{
		"":   {"add", "remove a", "remove b"},
		"a":  {"add", "remove b"},
		"ab": {"remove a", "add"},
	} {
		var held holdings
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
