package ledger

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestOnlyWhatBothRulesHaveIsAppliedAcrossTheRise(t *testing.T) {
	const publisher = "\x00\x01p"
	order := Logged{Command: &Order{Verb: SetStanding, Peer: "\x00\x01q", Standing: Allowed}}
	announce := Logged{Command: &Announce{Publisher: publisher, Open: true, Ad: cid.MustParse("bafkqaaa"), Addrs: []string{"/dns/p/tcp/443/https"}}}
	advance := Logged{Command: &Advance{Publisher: publisher, Sealing: Fingerprint(seal.New(index.Compact, [32]byte{}))}}
	rows, at := logtest.Rows{Rows: table.Rows{}}, index.Position(1)
	cause := func(by auth.Role, command []byte) Cause {
		at++
		var refusal Refusal
		if reply := New().Apply(rows, control.Sealing{Format: index.Compact}, at, by, control.Step{Command: command}).Reply; len(reply) > 0 {
			if err := decode(reply, &refusal); err != nil {
				t.Fatal(err)
			}
		}
		return refusal.Cause
	}
	for _, stage := range []struct {
		rules          control.Rules
		taken, refused []byte
	}{
		{rules6.Ledger{}.Rules(), encodeAs(sixthEncoding, &advance), EncodeLogged(advance)},
		{New().Rules(), EncodeLogged(advance), encodeAs(sixthEncoding, &advance)},
	} {
		if err := New().Adopt(rows, stage.rules); err != nil {
			t.Fatal(err)
		}
		got := [...]Cause{cause(auth.Admin, EncodeLogged(order)), cause(auth.Ingest, EncodeLogged(announce)), cause(auth.Ingest, stage.refused), cause(auth.Ingest, stage.taken)}
		if got != [...]Cause{0, 0, Outdated, 0} {
			t.Errorf("under rules %d, an order, an announce, the other program's step and its own are refused for %v", stage.rules.Version, got)
		}
	}
}
