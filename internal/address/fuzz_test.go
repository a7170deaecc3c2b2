package address

import (
	"testing"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func FuzzAdvertisedAddress(f *testing.F) {
	f.Add("/ip4/0.0.0.0/tcp/1")
	f.Add("/ip6zone/a/ip6/::1/udp/1/quic-v1")
	f.Add("/dns4/a.example/tcp/443/https/http-path/a%2Fb")
	f.Fuzz(func(t *testing.T, text string) {
		defer fuzzing.Bound(t, len(text))()
		if kept := Dialable([]string{text}); len(kept) > 1 || len(kept) == 1 && kept[0] != text {
			t.Errorf("%q became %q", text, kept)
		}
		if names := Protocols(text); len(names) > len(text) {
			t.Errorf("%q has the protocols %q", text, names)
		}
	})
}
