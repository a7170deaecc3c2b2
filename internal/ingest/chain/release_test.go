package chain

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
)

func replayed(t *testing.T, release string) (w *world, recording ledgertest.Recording) {
	data, err := os.ReadFile("testdata/" + release + ".json")
	if err == nil {
		err = json.Unmarshal(data, &recording)
	}
	w = newWorld(t)
	w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
	if err == nil {
		err = w.Replay(recording)
	}
	if err != nil {
		t.Fatal(err)
	}
	return w, recording
}

// At an upgrade, one member has saved what the old program made of a step, and another applies that step again.
func TestAMemberThatReplaysAnOldLogHasTheTableOfOneThatSavedIt(t *testing.T) {
	for _, release := range []string{"202b94c", "949f21bb"} {
		replaying, recording := replayed(t, release)
		saved, _ := replayed(t, release)
		saved.Load(recording)
		for _, w := range []*world{replaying, saved} {
			w.Adopt(wire.NewestRules())
		}
		got, want := replaying.Rows(), saved.Rows()
		for key, value := range want {
			if got[key] != value || len(got) != len(want) {
				t.Errorf("row %q of release %s is\n%q, and was saved as\n%q", key, release, got[key], value)
			}
		}
	}
}

// In the recording, p has a provisional branch, s has skipped a missing advertisement, and q was rebuilt after a late mirror had passed its list.
func TestAProvisionalBranchOfTheFifthRulesWaitsAfterTheUpgrade(t *testing.T) {
	w, recording := replayed(t, "949f21bb")
	w.Load(recording)
	p := w.publisher("p")
	p.add("b", "m", 2)
	p.add("c", "m", 3)
	wantText(t, fmt.Sprint(p.announce()), "until every catalog member runs the new release")
	w.Adopt(wire.NewestRules())
	wantText(t, new(w.publisher("s").chain()).Unread(), "skipped unread")

	p.fallBack(false)
	wantText(t, fmt.Sprint(p.try()), "provider accept")
	w.wantShown(1, 2, 5, 7, 8, 11)
	p.mustAccept(p.head)
	p.remove("a")
	p.sync()
	w.wantShown(2, 3, 5, 7, 8, 11)
}

// Each file in testdata was recorded by the code of its release. In these two, provider p has had an earlier publisher, which is revoked, and a context of
// seven links with an extended provider. It has had an advertisement skipped, one superseded and one rejected. Provider q has removed a context, and was
// reset. The ledger has swept some rows. Each addition has one hash, of a number below 40.
func TestTheLedgersOfEarlierReleasesOpenWhole(t *testing.T) {
	for _, release := range []string{"1f2b03a", "202b94c"} {
		for how, refetchBy := range refetches {
			t.Run(release+"/"+how, func(t *testing.T) {
				w, recording := replayed(t, release)
				w.Load(recording)
				for n := range 40 {
					w.link([]int{n})
				}
				before := w.answers(40)
				if len(before) != 10 {
					t.Fatalf("the log gives %q", before)
				}

				if how == "reset" { // a reindex takes the table as it is
					w.Adopt(wire.NewestRules())
				}
				p, q, earlier := w.publisher("p"), w.publisher("q"), w.publisher("earlier")
				p.lacks = w.link([]int{2})
				refetchBy(w, p.id)
				refetchBy(w, q.id)
				for _, s := range []*source{earlier, p, q} {
					s.head = s.chain().Head
					_ = s.settle()
				}
				if after := w.answers(40); !slices.Equal(before, after) {
					t.Fatalf("lookups gave\n%q, and give\n%q", before, after)
				}
				w.wantWhole()
				w.wantState(wire.Acknowledged, p.head, q.head, earlier.head)

				p.remove("site")
				p.add("last", "n", 39)
				p.sync()
				w.wantFound(16)
				w.wantFound(22, "last=n@/dns4/new/tcp/1")
			})
		}
	}
}

// In the recording, hash 20 is in such a context.
func TestAContextWhoseExtendedProvidersJSONCannotNameIsMarked(t *testing.T) {
	w, _ := replayed(t, "949f21bb")
	w.Adopt(wire.NewestRules())
	p := w.publisher("new")
	for n, id := range []string{"\xff", "text"} {
		ad := p.adding(id, "m", 21+n)
		ad.Extends, ad.Extension.Override = true, true
		p.publish(ad)
	}
	p.add("\xfe", "m", 23)
	p.sync()
	for n, want := range map[int]bool{20: true, 21: true, 22: false, 23: false} {
		outside, err := envelope.Parse(envelope.AppendHead(nil, w.Find(hash(n))[0].Sealed))
		if _, got := outside.StockMetadata(); got != want || err != nil {
			t.Errorf("the context of hash %d is marked: %v (%v)", n, got, err)
		}
	}
}

// In the recording, a provisional branch has sent the removal of a context that another publisher had just added.
func TestAProvisionalStepThatTheFifthRulesRefusedStaysRefused(t *testing.T) {
	w, _ := replayed(t, "949f21bb-refused-removal")
	w.Adopt(wire.NewestRules())
	p := w.publisher("p")
	p.add("x", "m", 2)
	removal := p.remove("site")
	p.fallBack(false)
	wantText(t, fmt.Sprint(p.try()), "provider accept")
	w.wantFound(3, "site=m@")

	p.fallBack(true)
	p.sync()
	w.wantState(wire.Acknowledged, removal)
	w.wantFound(3)
}

// In the recording, p has filled all its classes with these contexts.
func TestAnUpgradeFreesClassesThatNoiseHasFilled(t *testing.T) {
	w, _ := replayed(t, "949f21bb-noisy-classes")
	w.Adopt(wire.NewestRules())
	p := w.publisher("p")
	for n := range index.MaxClasses {
		p.add(fmt.Sprint(n), string([]byte{0x80 + byte(n), 0x80, 0xc0, 1, 0, byte(n), 9}), n)
	}
	bitswap := p.add("plain", "\x80\x12", 20)
	p.sync()
	w.wantState(wire.Acknowledged, bitswap)
}
