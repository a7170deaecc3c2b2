package outside

import (
	"testing"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

// What is taken is stored as text, so it must be taken back.
func FuzzDecoders(f *testing.F) {
	f.Add("bafkreibtwspqbrlt7zojr3yv6od6xe6m4cl3jvmj3o53r5bqjyzq6ye5ze")
	f.Add("QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N")
	f.Add("/dns4/a.example/tcp/443/https/http-path/a%2Fb")
	f.Add("\x04\x7f\x00\x00\x01\x06\x01\xbb")
	f.Add("\x36\x01a\x06\x01\xbb\xe1\x03\x01b")
	f.Add(`{"\/":"a\"b"}`)
	f.Fuzz(func(t *testing.T, text string) {
		defer fuzzing.Bound(t, len(text))()
		if link, err := Link(text); err == nil {
			if again, err := Link(link.String()); err != nil || again != link {
				t.Errorf("the link %s comes back as %s, %v", link, again, err)
			}
		}
		if id, err := Peer(text); err == nil {
			if again, err := Peer(id.String()); err == nil && again != id {
				t.Errorf("the ID %s comes back as %s", id, again)
			}
		}
		if addr, err := Address(text); err == nil && addr.String() == "" {
			t.Errorf("%q has no text", text)
		}
		if addr, err := BinaryAddress([]byte(text)); err == nil {
			if _, err := Address(addr.String()); err != nil {
				t.Errorf("the address %q does not come back: %v", addr, err)
			}
		}
		if got, err := JSON([]byte(text), func(json []byte) (string, error) { return string(json), nil }); err == nil && got != text {
			t.Errorf("the decoder got %q", got)
		}
	})
}
