package gateway

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"time"

	"github.com/valyala/fasthttp"
)

// stopTimeout bounds the wait for requests under way.
const stopTimeout = 5 * time.Second

// Serve answers requests on listener until ctx ends.
func (g Gateway) Serve(ctx context.Context, listener net.Listener) error {
	server := &fasthttp.Server{
		Handler:               g.handle,
		Logger:                log.New(io.Discard, "", 0), // its messages can quote a request
		ReadTimeout:           10 * time.Second,
		WriteTimeout:          time.Minute,
		IdleTimeout:           2 * time.Minute,
		Concurrency:           1 << 14,
		ReadBufferSize:        8 << 10, // the limit of a request's header
		MaxRequestBodySize:    1 << 20, // enough to tell a client that tries to PUT why it cannot
		NoDefaultServerHeader: true,
		NoDefaultContentType:  true,

		DisablePreParseMultipartForm: true,
	}
	// Shutdown alone would be missed if it came before Serve had begun.
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	err := server.Serve(listener)
	stopping, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	_ = server.ShutdownWithContext(stopping) // it always reports the listener as closed already
	return err
}

func (g Gateway) handle(c *fasthttp.RequestCtx) {
	query := c.QueryArgs()
	// The client bounds each lookup's time.
	resp := g.answer(context.Background(), request{
		method:    string(c.Method()),
		path:      string(c.Path()),
		accept:    string(bytes.Join(c.Request.Header.PeekAll("Accept"), []byte(","))),
		protocols: string(query.Peek("filter-protocols")),
		addrs:     string(query.Peek("filter-addrs")),
	}, c.Response.SwapBody(nil)[:0])
	for _, list := range [...][][2]string{headers, extraHeaders[resp.status]} {
		for _, h := range list {
			c.Response.Header.SetCanonical([]byte(h[0]), []byte(h[1]))
		}
	}
	c.SetStatusCode(resp.status)
	c.SetContentType(resp.contentType)
	c.Response.SwapBody(resp.body)
}
