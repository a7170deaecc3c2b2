package web

import (
	"bytes"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/contain"
)

// A Request is only lent to its Handler, with its body. Its Conn, Reader and Response last.
type Request struct {
	Conn *Conn
	// Reader is whose share the request's work comes out of.
	Reader *admission.Reader
	// Arrived is when the kernel got the request.
	Arrived time.Time
	// Path has been unescaped and cleaned, and RawQuery has not.
	Method, Path, RawQuery string
	Body                   []byte
	Response               Response

	header header
}

// A header is a request's fields, in either version of HTTP.
type header interface {
	// values returns those of a name in lower case, joined by commas.
	values(name string) string
	all() iter.Seq2[string, string]
}

// Unproven reports whether the client has yet to show that it reads. One that never does is sent much while its buffers fill.
func (r *Request) Unproven() bool {
	c := r.Conn
	return !c.proxy && c.written.Load()-c.unsent.Load() < provenAfter
}

// NeedsLength reports whether the request is of HTTP/1.0. A response that is sent in parts
// then needs a Content-Length, or its client cannot tell its end from the server's death.
func (r *Request) NeedsLength() bool {
	c, isHTTP1 := r.Response.(*http1Conn)
	return isHTTP1 && !c.chunks
}

// Header returns the values of a field, joined by commas. The name must be in lower case.
func (r *Request) Header(name string) string { return r.header.values(name) }

// Turn waits for the request's turn to have some time of a core. If that is refused, it answers the request and returns false.
func (r *Request) Turn(cost time.Duration) bool {
	queue, ticket := r.Conn.server.config.Queue, sparingly(r.Reader, r.Arrived)
	if queue.Passes(ticket, cost) {
		return true
	}
	r.Conn.socket.Detach()
	granted := queue.Wait(r.Conn.ticket(ticket, cost), cost)
	if !granted {
		r.Conn.server.fail(r.Response, http.StatusTooManyRequests, "The server is overloaded.")
	}
	return granted
}

// Submit runs a task in the request's turn, on this goroutine or another. It is refused only if that does not come for seconds.
func (r *Request) Submit(job *admission.Job, task admission.Task, cost time.Duration) {
	*job = admission.Job{Ticket: patiently(r.Reader, r.Arrived), Task: task, Cost: cost}
	r.Conn.Submit(job)
}

// setTarget sets Path and RawQuery, and reports whether the target is well formed.
func (r *Request) setTarget(target string) bool {
	if target == "" || target[0] != '/' && target != "*" {
		absolute, err := url.ParseRequestURI(target)
		if err != nil || absolute.Host == "" {
			return false
		}
		target = absolute.RequestURI()
	}
	var err error
	if r.Path, r.RawQuery, _ = strings.Cut(target, "?"); strings.IndexByte(r.Path, '%') >= 0 {
		r.Path, err = url.PathUnescape(r.Path)
	}
	if strings.Contains(r.Path, "//") || strings.Contains(r.Path, "/.") { // as from a base URL that ends in a slash
		dir := strings.HasSuffix(r.Path, "/")
		if r.Path = path.Clean(r.Path); dir && r.Path != "/" {
			r.Path += "/"
		}
	}
	return err == nil
}

// Network stands for the address whose request it is. It can be compared, and holds no address.
func (r *Request) Network() *admission.Reader { return r.Reader.Parent }

// A Response takes the answer to one request. Any goroutine may use it, one at a time, and it never blocks.
type Response interface {
	// Send copies a part of the body. The first call has the head, and one call must be the last.
	Send(head *Head, body []byte, last bool)
}

// A Field is one line of a header.
type Field struct{ Name, Value string }

// A Head is a response's status and header, without its date and the length of its body. Make the usual ones once.
type Head struct {
	code         int
	http1, http2 []byte
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ", "\x00", " ")

// NewHead encodes a head.
func NewHead(code int, fields ...Field) *Head {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	// A field that is never indexed means the same on every connection. A buffer takes any write.
	_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(code), Sensitive: true})
	h := &Head{code: code, http1: fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", code, http.StatusText(code))}
	for _, f := range fields {
		value := lineBreaks.Replace(f.Value)
		h.http1 = fmt.Appendf(h.http1, "%s: %s\r\n", f.Name, value)
		_ = encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(f.Name), Value: value, Sensitive: true})
	}
	h.http2 = block.Bytes()
	return h
}

func (h *Head) allowsBody() bool {
	return h.code != http.StatusNoContent && h.code != http.StatusNotModified
}

// TextType is the type of an error's body.
const TextType = "text/plain; charset=utf-8"

// fail answers with an error, whose text must never quote the request.
func (s *Server) fail(to Response, code int, text string, more ...Field) {
	fields := append(slices.Concat(s.config.Fields, more), Field{"Content-Type", TextType})
	if code == http.StatusTooManyRequests {
		fields = append(fields, Field{"Retry-After", "1"})
	}
	to.Send(NewHead(code, fields...), []byte(text+"\n"), true)
}

func (s *Server) failMalformed(to Response) {
	s.fail(to, http.StatusBadRequest, "The request is malformed.")
}

func (s *Server) failLongTarget(to Response) {
	s.fail(to, http.StatusRequestURITooLong, "A request's target may take 8 KiB.")
}

func (s *Server) failLongHeader(to Response) {
	s.fail(to, http.StatusRequestHeaderFieldsTooLarge, "A request's header may take 8 KiB.")
}

func (s *Server) failTooLarge(to Response) {
	s.fail(to, http.StatusRequestEntityTooLarge, fmt.Sprintf("A request's body may take %d bytes.", s.config.MaxBody))
}

// handle completes a request that has been read, and passes it on. If the handler panics, it ends the connection and returns false.
func (c *Conn) handle(r *Request) bool {
	s := c.server
	r.Conn, r.Reader, r.Arrived = c, &c.reader, c.arrived
	if c.proxy {
		r.Reader = &s.networkOf(s.origin(c.address, r.Header("x-forwarded-for"))).Others
	}
	if contain.Call(func() error { s.config.Handler(r); return nil }) != nil {
		c.Abort() // some of a response may have been sent
		return false
	}
	return true
}

// origin returns whose request a proxy passes on. Each proxy appends the address
// that it was reached from, so only the end of the list can be believed.
func (s *Server) origin(from netip.Addr, hops string) netip.Addr {
	for hops != "" && s.trusts(from) {
		cut := strings.LastIndexByte(hops, ',')
		address := ParseHop(hops[cut+1:])
		if !address.IsValid() {
			break
		}
		from, hops = address, hops[:max(cut, 0)]
	}
	return from
}

// ParseHop returns the address in one item of X-Forwarded-For, which may have a port or brackets, or else the zero address.
func ParseHop(hop string) netip.Addr {
	hop = strings.TrimSpace(hop)
	if host, _, err := net.SplitHostPort(hop); err == nil {
		hop = host
	}
	address, _ := netip.ParseAddr(strings.Trim(hop, "[]"))
	return address.Unmap().WithZone("")
}

func (s *Server) trusts(a netip.Addr) bool {
	return slices.ContainsFunc(s.config.TrustedProxies, func(p netip.Prefix) bool { return p.Contains(a) })
}

func (s *Server) networkOf(a netip.Addr) *admission.Network {
	if i := slices.IndexFunc(s.config.Shares, func(share Share) bool { return share.Network.Contains(a) }); i >= 0 {
		return s.shared[i]
	}
	return s.networks.Of(a)
}

// maxCopied is the largest body that is copied behind its head, so that the two share a TLS record.
const maxCopied = 64 << 10

// buffers are for putting a message together. One that was just used is still in the processor's cache.
var buffers = sync.Pool{New: func() any { return new([]byte) }}
