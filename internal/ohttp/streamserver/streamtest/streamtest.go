// Package streamtest gives a test's stand-in for an index streams of encapsulated requests.
package streamtest

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/web"
)

// Drop is the status by which a handler closes the stream in place of answering.
const Drop = 999

// Web returns a server that gives each request of a stream to a handler as a POST, and all other requests as they are. The header opens each stream.
func Web(index http.Handler, header http.Header) web.Config {
	others := web.Standard(index, 0)
	return web.Config{MaxBody: ohttp.MaxRequestSize, Handler: func(r *web.Request) {
		if !streamserver.Wanted(r) {
			others(r)
			return
		}
		conn := r.Conn
		streamserver.Accept(r, header.Clone(), func(s *streamserver.Stream, requests []ohttp.StreamRequest, _ time.Time) bool {
			for i, q := range requests {
				conn.Go(func(ctx context.Context) {
					time.Sleep(time.Duration(i)) // which keeps their order under testing/synctest
					w := httptest.NewRecorder()
					if index.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, ohttp.GatewayPath, bytes.NewReader(q.Encapsulated))); w.Code == Drop {
						conn.Abort()
						return
					}
					s.Add(q.ID, w.Code, w.Body.Bytes())
				})
			}
			return true
		})
	}}
}

// Streamed reports whether a request that Web has passed on came on a stream.
func Streamed(r *http.Request) bool { return r.Header.Get("Content-Type") == "" }
