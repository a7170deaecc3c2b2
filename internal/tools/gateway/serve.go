package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"
)

// stopTimeout bounds the wait for requests under way.
const stopTimeout = 5 * time.Second

// Serve answers requests on listener until ctx ends.
func (g Gateway) Serve(ctx context.Context, listener net.Listener) error {
	server := &fasthttp.Server{
		Handler:               g.handle,
		ErrorHandler:          handleUnreadable,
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
	respond(c, g.answer(context.Background(), request{
		method:    string(c.Method()),
		path:      string(c.Path()),
		accept:    string(bytes.Join(c.Request.Header.PeekAll("Accept"), []byte(","))),
		protocols: string(query.Peek("filter-protocols")),
		addrs:     string(query.Peek("filter-addrs")),
	}, c.Response.SwapBody(nil)[:0]))
}

func handleUnreadable(c *fasthttp.RequestCtx, err error) {
	if _, silent := errors.AsType[net.Error](err); silent {
		// Clients open spare connections, and would take a reply to silence for the answer to their next request.
		c.Conn().Close()
	} else if _, long := errors.AsType[*fasthttp.ErrSmallBuffer](err); long {
		respond(c, text(http.StatusRequestHeaderFieldsTooLarge, "The request's header is too long."))
	} else {
		respond(c, text(http.StatusBadRequest, "The request is malformed or too large."))
	}
}

func respond(c *fasthttp.RequestCtx, resp response) {
	for _, list := range [...][][2]string{headers, extraHeaders[resp.status]} {
		for _, h := range list {
			c.Response.Header.SetCanonical([]byte(h[0]), []byte(h[1]))
		}
	}
	c.SetStatusCode(resp.status)
	c.SetContentType(resp.contentType)
	c.Response.SwapBody(resp.body)
}
