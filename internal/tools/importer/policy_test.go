package importer

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/text/encoding/unicode"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

func peerNamed(letter string) peer.ID {
	sum := sha256.Sum256([]byte(letter))
	return peer.ID("\x12\x20" + string(sum[:]))
}

// configWith returns a file in whose policy "P", "X" and "Y" stand for peers.
func configWith(policy string) string {
	for _, letter := range []string{"P", "X", "Y"} {
		policy = strings.ReplaceAll(policy, `"`+letter+`"`, `"`+peerNamed(letter).String()+`"`)
	}
	return `{"Identity":{"PrivKey":"SECRET"},"Discovery":{"Policy":{` + policy + `}}}`
}

func TestOnlyNamedPermissionsAreImported(t *testing.T) {
	const (
		closed  = `"Allow":false,"Except":["P","X"],"Publish":false,`
		serves  = `"PublishersForProvider":[{"Provider":"P","Except":["X"]}],`
		signs   = `"SignersForProvider":[{"Provider":"P","Signers":["X"]}]`
		noSigns = `"SignersForProvider":null`
	)
	p, x := peerNamed("P"), peerNamed("X")
	for _, test := range []struct {
		policy string
		here   wire.Policy // of P
		want   string
	}{
		{``, wire.Policy{}, "blanket blanket"},
		{`"Except":["P"],` + serves + signs, wire.Policy{}, "blanket blanket check deny:P"},
		{`"Except":["P"],"Publish":false`, wire.Policy{Standing: operator.Allowed}, "blanket check"},
		{closed + `"PublishExcept":["X"]`, wire.Policy{Standing: operator.Denied}, "allow:X blanket check"},
		{closed + serves + noSigns, wire.Policy{}, "allow:P allow:X serve:X"},
		{closed + serves + `"Other":1`, wire.Policy{}, "allow:P allow:X check serve:X"},
		{closed + serves + signs, wire.Policy{}, "allow:P allow:X sign:X"},
		{closed + signs, wire.Policy{}, "allow:P allow:X check"},
		{closed + `"PublishersForProvider":[{"Provider":"P","Except":["Y"]}],` + noSigns, wire.Policy{}, "allow:P allow:X check"},
		{closed + `"PublishersForProvider":[{"Provider":"P","Except":["X"]},{"Provider":"P"}],` + noSigns, wire.Policy{}, "allow:P allow:X"},
		{`"PublishersForProvider":[{"Provider":"P","Allow":true,"Except":["X"]}],` + signs, wire.Policy{}, "blanket blanket blanket check"},
		{signs, wire.Policy{}, "blanket blanket sign:X"},
		{signs, wire.Policy{Revoked: []peer.ID{x}}, "blanket blanket check"},
		{signs, wire.Policy{Publishers: []peer.ID{x}, ServeOnly: []peer.ID{x}}, "blanket blanket check"},
		{signs, wire.Policy{Publishers: []peer.ID{x}}, "blanket blanket"},
		// The file has lost an entry since it was imported.
		{`"Allow":false,"Publish":false`, wire.Policy{Standing: operator.Allowed}, "check"},
		{`"Publish":false`, wire.Policy{Standing: operator.Denied}, "blanket check"},
		{closed + noSigns, wire.Policy{Publishers: []peer.ID{x}, ServeOnly: []peer.ID{x}}, "allow:P allow:X check"},
		{closed + signs, wire.Policy{Publishers: []peer.ID{x}}, "allow:P allow:X check"},
		{noSigns, wire.Policy{Publishers: []peer.ID{x}}, "blanket blanket check"},
		// An older release lets every publisher sign.
		{closed + serves + `"Other":1`, wire.Policy{Publishers: []peer.ID{x}}, "allow:P allow:X"},
	} {
		config, err := ReadConfig(strings.NewReader(configWith(test.policy)))
		if err != nil {
			t.Fatal(test.policy, err)
		}
		plan, letters := PlanPolicy(config, []wire.Rule{{Peer: p, Policy: test.here}}), map[peer.ID]string{p: "P", x: "X"}
		got := slices.Concat(slices.Repeat([]string{"blanket"}, len(plan.Blankets)), slices.Repeat([]string{"check"}, len(plan.Doubts)))
		for word, ids := range map[string][]peer.ID{"allow": plan.Allow, "deny": plan.Deny} {
			for _, id := range ids {
				got = append(got, word+":"+letters[id])
			}
		}
		for _, g := range plan.Grants {
			got = append(got, fmt.Sprint(map[operator.Verb]string{operator.AllowServing: "serve:", operator.AllowPublisher: "sign:"}[g.Verb], letters[g.Publisher]))
		}
		if slices.Sort(got); strings.Join(got, " ") != test.want {
			t.Errorf("{%s} with %+v gives %q, want %q", test.policy, test.here, got, test.want)
		}
	}
}

func TestAConfigMayStartWithAByteOrderMark(t *testing.T) {
	file := configWith(`"Allow":false`)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file)
	for _, saved := range []string{"\ufeff" + file, wide} {
		if config, err := ReadConfig(strings.NewReader(saved)); err != nil || config.AllowsAnyone() {
			t.Errorf("%.8q gives %+v, %v", saved, config, err)
		}
	}
}

func TestABadConfigIsRefusedWithoutItsKey(t *testing.T) {
	for _, file := range []string{
		"", "{}", "[]", configWith(``)[:30], configWith(`"Except":["nonsense"]`), configWith(`"Except":[null]`), configWith(`"Allow":"yes"`),
		configWith(`"PublishersForProvider":[{"Except":["X"]}]`), configWith(`"SignersForProvider":[{"Provider":"P","Signers":[""]}]`),
	} {
		if _, err := ReadConfig(strings.NewReader(file)); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s gives %v", file, err)
		}
	}
}
