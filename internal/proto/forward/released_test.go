package forward

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/version/versiontest"
)

func TestReleasedMessagesKeepTheirBytes(t *testing.T) {
	request := Request{TimeLeft: time.Second, MapVersion: 2, Published: 3, Queries: []Query{
		{Query: lookup.Query{Key: index.Key{4}, Bits: 5, All: true}, Large: true, Published: 6},
		{Query: lookup.Query{Nonces: true}, ByAlias: true, Alias: Alias{7}, For: admission.Name{Network: 8, Connection: 9, Weight: 10}},
	}}
	versiontest.ExpectReleased(t, map[string][]byte{"Request": request.Append(nil)})
}
