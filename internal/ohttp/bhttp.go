package ohttp

import (
	"bytes"
	"errors"
	"net/http"
	"strings"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// The first number of a Binary HTTP message is one of these, plus indeterminate
// if its sections end in a zero instead of starting with their length.
const (
	requestFraming  = 0
	responseFraming = 1
	indeterminate   = 2
)

// authority is in every request, so that readers who know the index by different names look alike.
const authority = "hushdex.invalid"

// These are lookup.ClusterHeader and lookup.IndexHeader in lower case.
const clusterField, indexField = "hushdex-cluster", "hushdex-index"

// signerField is short, since the usual padding of 2 KiB has little room to spare.
const signerField = "signer"

// ErrMalformed reports a message that was encapsulated properly, and is not Binary HTTP.
var ErrMalformed = errors.New("the sealed message is not valid Binary HTTP")

// A Request is what the gateway reads of an encapsulated request. It ignores the authority and all fields.
type Request struct {
	Method, Path string
	Body         []byte
}

// A Response is what an encapsulated response holds.
type Response struct {
	Status int
	// ContentType and RetryAfter are the fields of those names, if not empty.
	ContentType, RetryAfter string
	// From has two more fields. It is zero in the response of a server that is too old to name its index there.
	From lookup.Identity
	// Signer, in an answer that names records, says whose signature makes a relay's copy of them genuine.
	Signer string
	Body   []byte
}

func appendSized[T string | []byte](dst []byte, v T) []byte {
	return append(quicvarint.Append(dst, uint64(len(v))), v...)
}

func (r Request) append(dst []byte) []byte {
	dst = append(dst, requestFraming)
	for _, control := range [...]string{r.Method, "https", authority, r.Path} {
		dst = appendSized(dst, control)
	}
	return append(appendSized(append(dst, 0), r.Body), 0) // no fields before the body or after
}

// appendHead appends all that comes before the body's first byte.
func (r Response) appendHead(dst []byte) []byte {
	fields := make([]byte, 0, 160)
	for _, f := range [...][2]string{{"content-type", r.ContentType}, {"retry-after", r.RetryAfter}, {clusterField, r.From.Cluster}, {indexField, r.From.Index}, {signerField, r.Signer}} {
		if f[1] != "" {
			fields = appendSized(appendSized(fields, f[0]), f[1])
		}
	}
	dst = appendSized(quicvarint.Append(append(dst, responseFraming), uint64(r.Status)), fields)
	return quicvarint.Append(dst, uint64(len(r.Body)))
}

// A decoder reads one message. After a failure, every read gives zero.
type decoder struct {
	rest          []byte
	indeterminate bool
	failed        bool
}

func newDecoder(message []byte, framing uint64) decoder {
	d := decoder{rest: message}
	found := d.number()
	d.indeterminate = found == framing+indeterminate
	if found != framing && !d.indeterminate {
		d.fail()
	}
	return d
}

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) number() uint64 {
	v, n, err := quicvarint.Parse(d.rest)
	if err != nil {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) sized() []byte {
	n := d.number()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	v := d.rest[:n:n]
	d.rest = d.rest[n:]
	return v
}

// fields passes each field of a section to visit. A message may end before any section.
func (d *decoder) fields(visit func(name, value []byte)) {
	if len(d.rest) == 0 {
		return
	}
	if d.indeterminate {
		for name := d.sized(); len(name) > 0; name = d.sized() {
			visit(name, d.sized())
		}
		return
	}
	for section := (decoder{rest: d.sized()}); len(section.rest) > 0; {
		name, value := section.sized(), section.sized()
		if section.failed || len(name) == 0 {
			d.fail()
			return
		}
		visit(name, value)
	}
}

func ignoreField(_, _ []byte) {}

// finish reads the body, the trailer and the padding.
func (d *decoder) finish() (body []byte, err error) {
	if len(d.rest) > 0 {
		body = d.sized()
		for chunk := body; d.indeterminate && len(chunk) > 0; {
			chunk = d.sized()
			body = append(body, chunk...)
		}
	}
	d.fields(ignoreField)
	if d.failed || bytes.Count(d.rest, []byte{0}) != len(d.rest) {
		return nil, ErrMalformed
	}
	return body, nil
}

// ParseRequest decodes what Received.Open returned. The body may alias message.
func ParseRequest(message []byte) (Request, error) {
	d := newDecoder(message, requestFraming)
	method, _, _, target := d.sized(), d.sized(), d.sized(), d.sized()
	d.fields(ignoreField)
	body, err := d.finish()
	path, _, _ := strings.Cut(string(target), "?")
	return Request{string(method), path, body}, err
}

func parseResponse(message []byte) (Response, error) {
	d := newDecoder(message, responseFraming)
	status := d.number()
	for ; status >= http.StatusContinue && status < http.StatusOK; status = d.number() {
		d.fields(ignoreField)
	}
	if status < http.StatusOK || status > 599 {
		return Response{}, ErrMalformed
	}
	r := Response{Status: int(status)}
	d.fields(func(name, value []byte) {
		switch string(name) {
		case "content-type":
			r.ContentType = string(value)
		case "retry-after":
			r.RetryAfter = string(value)
		case clusterField:
			r.From.Cluster = string(value)
		case indexField:
			r.From.Index = string(value)
		case signerField:
			r.Signer = string(value)
		}
	})
	var err error
	r.Body, err = d.finish()
	return r, err
}
