package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestWhatIsNoHashNeverGetsAnEmptyAnswer(t *testing.T) {
	var cases struct{ Multihashes map[string]bool }
	if text, err := os.ReadFile("testdata/names.json"); err != nil || json.Unmarshal(text, &cases) != nil {
		t.Fatal("the cases cannot be read: ", err)
	}
	synctest.Test(t, func(t *testing.T) {
		c := newFakeIndex(t).client(0, Options{})
		for text, valid := range cases.Multihashes {
			name, _ := hex.DecodeString(text)
			if _, err := c.Find(t.Context(), name); valid && err != nil || !valid && !errors.Is(err, ErrNotMultihash) {
				t.Errorf("%s gave %v", text, err)
			}
		}
	})
}

func TestAMultihashThatLooksLikeABareDigestIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, unlisted := newFakeIndex(t), seal.ContentHash(append([]byte{0x7b, 30}, bytes.Repeat([]byte{0xab}, 30)...))
		context := seal.Context{ID: []byte("site"), Metadata: []byte{0x80, 0x12}}
		e := entry(index.Compact, 0, provider, context)
		entries, _ := seal.New(index.Compact, [32]byte{}).Entries(provider.ID, context.ID)
		e.Key, e.Value = unlisted.Second().Key(), entries.Append(nil, unlisted)[index.KeySize:]
		x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
			x.send(w, []lookup.Answer{{Entries: []lookup.Entry{e}}}[:len(queries)])
		}
		if records, err := x.client(0, Options{}).Find(t.Context(), []byte(unlisted)); len(records) != 1 {
			t.Errorf("got %v, %v", records, err)
		}
	})
}
