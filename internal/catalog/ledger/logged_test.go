package ledger

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestOnlyWhatBothRulesHaveIsAppliedAcrossTheRise(t *testing.T) {
	const publisher = "\x00\x01p"
	order := wire.Logged{Command: &operator.Command{Verb: operator.SetStanding, Peer: "\x00\x01q", Standing: operator.Allowed}}
	announce := wire.Logged{Command: &wire.Announce{Publisher: publisher, Open: true, Ad: cid.MustParse("bafkqaaa"), Addrs: []string{"/dns/p/tcp/443/https"}}}
	advance := wire.Logged{Command: &wire.Advance{Publisher: publisher, Sealing: wire.Fingerprint(seal.New(index.Compact, [32]byte{}))}}
	rows, at := logtest.Rows{Rows: table.Rows{}}, index.Position(1)
	cause := func(by auth.Role, command []byte) wire.Cause {
		at++
		var refusal wire.Refusal
		if reply := New().Apply(rows, control.Sealing{Format: index.Compact}, at, by, control.Step{Command: command}).Reply; len(reply) > 0 {
			if err := coding.Decode(reply, &refusal); err != nil {
				t.Fatal(err)
			}
		}
		return refusal.Cause
	}
	for _, stage := range []struct {
		rules          control.Rules
		taken, refused []byte
	}{
		{rules6.Ledger{}.Rules(), coding.EncodeAs(coding.Sixth, &advance), wire.EncodeLogged(advance)},
		{New().Rules(), wire.EncodeLogged(advance), coding.EncodeAs(coding.Sixth, &advance)},
	} {
		if err := New().Adopt(rows, stage.rules); err != nil {
			t.Fatal(err)
		}
		got := [...]wire.Cause{cause(auth.Admin, wire.EncodeLogged(order)), cause(auth.Ingest, wire.EncodeLogged(announce)), cause(auth.Ingest, stage.refused), cause(auth.Ingest, stage.taken)}
		if got != [...]wire.Cause{0, 0, wire.Outdated, 0} {
			t.Errorf("under rules %d, an order, an announce, the other program's step and its own are refused for %v", stage.rules.Version, got)
		}
	}
}
