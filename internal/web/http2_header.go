package web

import (
	"bytes"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// An http2Header is a request's fields, and what every request needs of them. It never changes, so that streams can share it.
type http2Header struct {
	fields       []hpack.HeaderField
	method, path string
	// length is the body's as announced, or -1.
	length int
	// dependsOn is the stream that its priority names, or 0.
	dependsOn                              uint32
	truncated, wellFormed, expectsContinue bool
}

// newHTTP2Header makes the checks of RFC 9113, sections 8.2.2 and 8.3.1, that the framer leaves out.
func newHTTP2Header(frame *http2.MetaHeadersFrame) *http2Header {
	h, scheme := &http2Header{fields: frame.Fields, length: -1, dependsOn: frame.Priority.StreamDep, truncated: frame.Truncated, wellFormed: true}, ""
	size := uint32(0)
	for i, f := range h.fields {
		if size += f.Size(); size > maxHeader {
			h.fields, h.truncated = slices.Clone(h.fields[:i]), true
			break
		}
		switch f.Name {
		case ":method":
			h.method = f.Value
		case ":scheme":
			scheme = f.Value
		case ":path":
			h.path = f.Value
		case "content-length":
			length, err := strconv.ParseUint(f.Value, 10, 62)
			h.wellFormed, h.length = h.wellFormed && err == nil && h.length < 0, int(length)
		case "te":
			h.wellFormed = h.wellFormed && f.Value == "trailers"
		case ":status", ":protocol", "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			h.wellFormed = false
		}
	}
	h.wellFormed = h.wellFormed && h.method != "" && scheme != "" && h.path != ""
	h.expectsContinue = strings.EqualFold(h.values("expect"), "100-continue")
	return h
}

func (h *http2Header) values(name string) (joined string) {
	for _, f := range h.fields {
		if f.Name == name && joined == "" {
			joined = f.Value
		} else if f.Name == name {
			joined += "," + f.Value
		}
	}
	return joined
}

func (h *http2Header) all() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, f := range h.fields {
			if f.Name == ":authority" && !yield("Host", f.Value) || !f.IsPseudo() && !yield(f.Name, f.Value) {
				return
			}
		}
	}
}

// maxRepeated is twice what a browser's header takes once its fields are in the connection's table.
const maxRepeated = 80

// A headerReader stands between a connection and its Framer, and decodes no header that repeats the last. A page's
// lookups all have the same one, and finding and checking its fields in a cold table took a tenth of a front's time.
type headerReader struct {
	stream io.Reader
	// unread is what the framer gets before the stream.
	unread []byte
	// last is nil unless the frame that gave it, with these flags and this payload, would give it again.
	last    *http2Header
	flags   http2.Flags
	payload []byte
	room    [2][maxRepeated]byte
}

func (r *headerReader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 {
		return r.stream.Read(p)
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// readHeader reads the rest of a HEADERS frame, and what continues it.
func (r *headerReader) readHeader(framer *http2.Framer, h http2.FrameHeader) (*http2Header, error) {
	var payload []byte
	if h.Length <= maxRepeated && h.Flags.Has(http2.FlagHeadersEndHeaders) && !h.Flags.Has(http2.FlagHeadersPadded) {
		payload = r.room[0][:h.Length]
		if _, err := io.ReadFull(r.stream, payload); err != nil {
			return nil, err
		}
		if r.last != nil && h.Flags == r.flags && bytes.Equal(payload, r.payload) {
			return r.last, nil
		}
	}
	r.unread, r.last = payload, nil
	frame, err := framer.ReadFrameForHeader(h)
	if err != nil {
		return nil, err
	}
	header, block := newHTTP2Header(frame.(*http2.MetaHeadersFrame)), payload
	if len(block) > 0 && h.Flags.Has(http2.FlagHeadersPriority) {
		block = block[5:]
	}
	if len(block) > 0 && leavesTable(block) {
		r.last, r.flags, r.payload = header, h.Flags, append(r.room[1][:0], payload...)
	}
	return header, nil
}

// leavesTable reports whether a block that has been decoded has only indexed fields, and literals
// that are not to be indexed (RFC 7541, section 6). It takes a string of 127 bytes or more for a no.
func leavesTable(block []byte) bool {
	for len(block) > 0 {
		first, prefix, texts := block[0], byte(0x7f), 0
		switch {
		case first >= 0x80:
		case first >= 0x20:
			return false
		case first&0x0f == 0:
			prefix, texts = 0x0f, 2
		default:
			prefix, texts = 0x0f, 1
		}
		block = block[1:]
		for more := first&prefix == prefix; more; block = block[1:] {
			more = block[0] >= 0x80
		}
		for range texts {
			size := block[0] & 0x7f
			if size == 0x7f {
				return false
			}
			block = block[1+size:]
		}
	}
	return true
}
