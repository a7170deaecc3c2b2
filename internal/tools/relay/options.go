package relay

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

var linkTest = make([]byte, ohttp.PaddedSize(0))

// serveOptions answers a browser's preflight, and a reader that asks about the relay itself.
func (r *Relay) serveOptions(in *web.Request) {
	if !in.Turn(2 * web.RequestCost) {
		return
	}
	fields := append(slices.Clip(commonFields), retriesField,
		web.Field{Name: "Access-Control-Allow-Headers", Value: "Content-Type, " + ohttp.LinkTestHeader},
		web.Field{Name: "Access-Control-Allow-Methods", Value: http.MethodOptions},
		web.Field{Name: "Access-Control-Max-Age", Value: "86400"})
	if name, _ := r.index.tally.Name(); name != "" {
		fields = append(fields, web.Field{Name: lookup.IndexHeader, Value: name})
	}
	if time.Since(in.Conn.LastEviction()) < time.Minute {
		fields = append(fields, web.Field{Name: ohttp.EvictingHeader, Value: "1"})
	}
	if in.Header(strings.ToLower(ohttp.LinkTestHeader)) == "" {
		in.Response.Send(web.NewHead(http.StatusNoContent, fields...), nil, true)
	} else {
		in.Response.Send(web.NewHead(http.StatusOK, append(fields, web.Field{Name: "Content-Type", Value: "application/octet-stream"})...), linkTest, true)
	}
}
