package admin

import (
	"testing"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestARefusedOrderUndoesNoTakedownAndIsNotListed(t *testing.T) {
	s := archive.Segment{Segment: &archivepb.Segment{}}
	var digest replication.Digest
	for i, reply := range []string{"", "refused"} {
		change := index.Change{Position: index.Position(2*i + 1)}
		digest = logstate.NextDigest(digest, control.Outcome{Reply: []byte(reply), Change: change})
		step := control.Step{Command: wire.EncodeLogged(wire.Logged{Command: &wire.Takedown{Deny: i == 0, Content: []wire.Content{{Name: "a"}}}})}
		entry := &archive.Entry{Data: logstate.EncodeStep(1, auth.Admin, step.Append(nil)), Change: archive.Change{Change: change, Digest: digest}.Message()}
		s.Entries = append(s.Entries, entry, &archive.Entry{})
	}
	b, listed := branching{}, 0
	if err := b.takeLater(s, 0); err != nil || len(b.result.Later) != 1 || b.result.Later[0].Position != 1 {
		t.Errorf("the later orders are %v: %v", b.result.Later, err)
	}
	if err := listSegment(s, 0, new(refusals), func(Event) error { listed++; return nil }); err != nil || listed != 1 {
		t.Errorf("%d are listed: %v", listed, err)
	}
}
