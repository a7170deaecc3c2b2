package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func mustOrder(t *testing.T, c wire.Client, order operator.Command) {
	t.Helper()
	if _, err := c.Send(time.Now(), &order)(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyARightThatWasGivenCanBeRevoked(t *testing.T) {
	c := ledgertest.New(t, index.Compact).Client(auth.Admin)
	mustOrder(t, c, operator.Command{Verb: operator.AllowPublisher, Peer: "provider", Publisher: "publisher"})
	for i, ids := range [][]peer.ID{{"publisher", "provider"}, {"provider", "typo"}, {"provider", "provider"}, {"provider", "publisher"}, {"provider", "publisher"}} {
		if err := Revoke(t.Context(), c, io.Discard, ids); (err == nil) != (i >= 3) {
			t.Errorf("revocation %d gives %v", i, err)
		}
	}
}

func TestALimitThatIsLeftOutStaysAsItIs(t *testing.T) {
	c := ledgertest.New(t, index.Compact).Client(auth.Admin)
	for _, quota := range []operator.Quota{{Hashes: 7, Contexts: 1}, {Contexts: 100}} {
		mustOrder(t, c, operator.Command{Verb: operator.AmendQuota, Peer: "provider", Quota: quota})
	}
	if rules, err := c.Rules(t.Context()); err != nil || rules[0].Quota != (operator.Quota{Hashes: 7, Contexts: 100}) {
		t.Fatalf("%+v, %v", rules, err)
	}
}

func TestTheArchivesLogListsChangesThatNoAdvertisementMade(t *testing.T) {
	step := control.Step{Command: wire.EncodeLogged(wire.Logged{Command: &wire.Advance{Publisher: "silent"}})}
	for want, change := range map[string]index.Change{
		"number 7 deleted": {RemovedProviders: []index.ProviderNumber{7}}, "number 7 hidden": {Providers: []index.Provider{{Number: 7, Hidden: true}}},
		"number 7 shown": {Providers: []index.Provider{{Number: 7}}}, "2 contexts removed": {Removed: []index.Generation{1, 2}},
	} {
		change.Position = 1
		entry := &archive.Entry{Data: logstate.EncodeStep(1, auth.Ingest, step.Append(nil)), Change: archive.Change{Change: change}.Message()}
		var listed string
		err := listSegment(archive.Segment{Segment: &archivepb.Segment{Entries: []*archive.Entry{entry}}}, 0, new(refusals), func(e Event) error {
			listed += e.Text
			return nil
		})
		if err != nil || !strings.Contains(listed, want) || !strings.Contains(listed, fmt.Sprint(peer.ID("silent"))) {
			t.Errorf("want %q in %q: %v", want, listed, err)
		}
	}
}
