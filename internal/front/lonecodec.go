package front

import (
	"bufio"
	"bytes"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A loneCodec reads and writes the HTTP of lone lookups, one at a time. The zero value is ready.
type loneCodec struct {
	bytes    bytes.Reader
	buffered *bufio.Reader
	header   fasthttp.RequestHeader
	request  lookup.Request
	reply    fasthttp.ResponseHeader
}

// isPlainLookup reports whether a request to the native protocol asks nothing of HTTP but one response on a kept connection.
func isPlainLookup(h *fasthttp.RequestHeader) bool {
	return h.IsPost() && string(h.RequestURI()) == lookup.LookupPath && h.IsHTTP11() && len(h.Host()) > 0 &&
		h.ContentLength() > 0 && !h.ConnectionClose() && len(h.Peek(fasthttp.HeaderExpect)) == 0
}

// parse returns the lookups in b if that is exactly one plain request. They last until the next
// call. Otherwise it reports whether b is the header of such a request, with less than its body.
func (c *loneCodec) parse(b []byte) (r *lookup.Request, partial bool) {
	if c.buffered == nil {
		c.buffered = bufio.NewReaderSize(&c.bytes, maxHeader)
	}
	c.bytes.Reset(b)
	c.buffered.Reset(&c.bytes)
	if c.header.Read(c.buffered) != nil || !isPlainLookup(&c.header) {
		return nil, false
	}
	body := b[len(b)-c.buffered.Buffered()-c.bytes.Len():]
	if size := c.header.ContentLength(); len(body) != size || c.request.Parse(body) != nil {
		return nil, len(body) < size && size <= maxLoneBody
	}
	return &c.request, false
}

// maxLoneBody is more than one query takes, with all that a reader can say that it holds.
const maxLoneBody = 256

// head returns the header of a response that has no further frames. It lasts until the next call.
func (c *loneCodec) head(r *response) []byte {
	c.reply.Reset()
	setHeaders(&c.reply, r)
	c.reply.SetContentLength(len(r.body))
	return c.reply.Header()
}
