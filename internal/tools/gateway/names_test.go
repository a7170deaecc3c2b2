package gateway

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/hushdex/hushdex/client"
)

// The TypeScript client is tested with the same cases, and the commands read text as the gateway does.
func TestWhatIsNoHashIsAnError(t *testing.T) {
	var cases struct {
		Texts       map[string]string
		Multihashes map[string]bool
	}
	must(0, json.Unmarshal(must(os.ReadFile("../../../client/testdata/names.json")), &cases))
	for text, want := range cases.Texts {
		if hash, err := parseHash("/cid/", text); hash.HexString() != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %s, %v", text, hash, err)
		}
	}
	closed := must(client.New([]string{"http://index.invalid"}, client.Options{}))
	closed.Close()
	for text, valid := range cases.Multihashes {
		if _, err := parseHash("/multihash/", text); (err == nil) != valid {
			t.Errorf("the gateway, for %s: %v", text, err)
		}
		if _, err := closed.Find(t.Context(), must(hex.DecodeString(text))); errors.Is(err, client.ErrClosed) != valid {
			t.Errorf("the client, for %s: %v", text, err)
		}
	}
}
