package gateway

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/seal"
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
	for text, valid := range cases.Multihashes {
		if _, err := parseHash("/multihash/", text); (err == nil) != valid {
			t.Errorf("the gateway, for %s: %v", text, err)
		}
	}
}

func TestACIDWhoseHashLooksLikeABareDigestMayBeAbsent(t *testing.T) {
	url := start(t, Gateway{Contexts: func(_ multihash.Multihash, done func([]client.Record, error)) { done(nil, seal.ErrBareDigest) }})
	if r := send(t, http.MethodGet, url+"/cid/"+absent.String(), ""); r.status != http.StatusNotFound {
		t.Errorf("got %+v", r)
	}
}
