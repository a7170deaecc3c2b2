package publisher

import (
	"errors"
	"slices"
	"testing"
)

func TestAReplacementThatCannotAskTheIndexRemovesNothingAndIsBounded(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	for i := range maxUnfinished {
		for _, id := range must(p.chain.Append(t.Context(), nil, replacingUpload()))[0].Ads {
			if ad := must(p.chain.advertisement(id)); ad.Remove && !noticeID.Match(ad.ContextID) {
				t.Fatalf("replacement %d removes %q", i, ad.ContextID)
			}
		}
	}
	if _, err := p.chain.Append(t.Context(), nil, replacingUpload()); !errors.Is(err, ErrTooManyReplacements) {
		t.Fatalf("one more gave %v", err)
	}
	open := must(p.chain.unfinished(t.Context()))
	if err := p.chain.dropOverridden(t.Context(), open[len(open)-2:][:1]); err != nil {
		t.Fatal(err)
	}
	if left := must(p.chain.unfinished(t.Context())); !slices.EqualFunc(left, open[len(open)-2:], replacement.is) {
		t.Errorf("%d replacements are left, want the acknowledged one and its successor", len(left))
	}
	must(p.chain.Append(t.Context(), nil, replacingUpload()))
}
