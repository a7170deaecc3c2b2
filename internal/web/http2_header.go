package web

import (
	"iter"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// An http2Header is a request's fields, and what every request needs of them. It never changes, so that streams can share it.
type http2Header struct {
	// fields has a line for each name and each value, which can hold no line feed. As one string, it leaves the collector nothing to scan.
	fields       string
	method, path string
	// length is the body's as announced, or -1.
	length int
	// dependsOn is the stream that its priority names, or 0.
	dependsOn                                         uint32
	truncated, wellFormed, expectsContinue, hasPseudo bool
}

// newHTTP2Header makes the checks of RFC 9113, sections 8.2.2 and 8.3.1, that the framer leaves out.
func newHTTP2Header(frame *http2.MetaHeadersFrame) *http2Header {
	h, scheme := &http2Header{length: -1, dependsOn: frame.Priority.StreamDep, truncated: frame.Truncated, wellFormed: true}, ""
	size := uint32(0)
	for _, f := range frame.Fields {
		size += uint32(len(f.Name) + len(f.Value) + 2)
	}
	var lines strings.Builder
	lines.Grow(int(min(size, maxHeader)))
	size = 0
	for _, f := range frame.Fields {
		if size += f.Size(); size > maxHeader {
			h.truncated = true
			break
		}
		addLine(&lines, f.Name)
		f.Value, h.hasPseudo = addLine(&lines, f.Value), h.hasPseudo || f.IsPseudo()
		switch f.Name {
		case ":method":
			h.method = f.Value
		case ":scheme":
			scheme = f.Value
		case ":path":
			h.path = f.Value
		case ":authority":
			h.wellFormed = h.wellFormed && httpguts.ValidHostHeader(f.Value)
		case "content-length":
			length, err := strconv.ParseUint(f.Value, 10, 62)
			h.wellFormed, h.length = h.wellFormed && err == nil && h.length < 0, int(length)
		case "te":
			h.wellFormed = h.wellFormed && f.Value == "trailers"
		case ":status", ":protocol", "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			h.wellFormed = false
		}
	}
	h.fields, h.wellFormed = lines.String(), h.wellFormed && h.method != "" && scheme != "" && h.path != ""
	h.expectsContinue = strings.EqualFold(h.values("expect"), "100-continue")
	return h
}

// addLine returns its copy of the text.
func addLine(lines *strings.Builder, text string) string {
	start := lines.Len()
	lines.WriteString(text)
	lines.WriteByte('\n')
	return lines.String()[start:][:len(text)]
}

func (h *http2Header) each(yield func(name, value string) bool) {
	for rest := h.fields; rest != ""; {
		var name, value string
		name, rest, _ = strings.Cut(rest, "\n")
		value, rest, _ = strings.Cut(rest, "\n")
		if !yield(name, value) {
			return
		}
	}
}

func (h *http2Header) values(wanted string) (joined string) {
	if !strings.Contains(h.fields, wanted) { // which is far quicker
		return ""
	}
	for name, value := range h.each {
		if name == wanted && joined == "" {
			joined = value
		} else if name == wanted {
			joined += "," + value
		}
	}
	return joined
}

func (h *http2Header) all() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for name, value := range h.each {
			if name == ":authority" && !yield("Host", value) || name[0] != ':' && !yield(name, value) {
				return
			}
		}
	}
}
