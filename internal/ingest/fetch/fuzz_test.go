package fetch

import (
	"testing"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func FuzzGossip(f *testing.F) {
	author := newIdentity(1).id
	f.Add([]byte("\x83\xd8\x2a\x46\x00\x01\x55\x00\x01a\x81\x48\x04\x7f\x00\x00\x01\x06\x01\xbb\x40"))
	f.Fuzz(func(t *testing.T, message []byte) {
		defer fuzzing.Bound(t, len(message))()
		if a, err := decodeGossip(author, message); err == nil && (a.Publisher == "" || !a.Head.Defined()) {
			t.Errorf("got %+v", a)
		}
	})
}
