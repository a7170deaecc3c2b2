package load

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hushdex/hushdex/internal/ohttp"
)

// errGoneAway means that the server ended the connection before it took the request, which a browser then repeats.
var errGoneAway = errors.New("the server is closing the connection")

const (
	// receiveWindow is room for any one response, so a browser never has to grant more in the middle of one.
	receiveWindow   = 1 << 30
	headerTableSize = 4096
)

// browserHeaders are of the kind that a page's fetch to another site carries, without cookies.
var browserHeaders = []hpack.HeaderField{
	{Name: "sec-ch-ua-platform", Value: `"Linux"`},
	{Name: "user-agent", Value: "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36"},
	{Name: "sec-ch-ua", Value: `"Chromium";v="140", "Not=A?Brand";v="24"`},
	{Name: "sec-ch-ua-mobile", Value: "?0"},
	{Name: "accept", Value: "*/*"},
	{Name: "origin", Value: "https://app.example"},
	{Name: "sec-fetch-site", Value: "cross-site"},
	{Name: "sec-fetch-mode", Value: "cors"},
	{Name: "sec-fetch-dest", Value: "empty"},
	{Name: "accept-encoding", Value: "gzip, deflate, br, zstd"},
	{Name: "accept-language", Value: "en-US,en;q=0.9"},
	{Name: "priority", Value: "u=1, i"},
}

// A browser is an HTTP/2 connection with one stream at a time. It has no goroutine, and reads
// only while it waits for a response, so that 10,000 cost the lab about as much as by HTTP/1.1.
type browser struct {
	conn    net.Conn
	url     *url.URL
	out     bytes.Buffer // frames to send with the next request
	frames  *http2.Framer
	decoder *hpack.Decoder
	// first is the header block that fills the server's table, and later the one that refers to it.
	first, later []byte
	stream       uint32
	received     uint32 // since the last grant
	response     ohttp.Response
}

func newHTTP2(conn net.Conn, u *url.URL, path, contentType string) *browser {
	b := &browser{conn: conn, url: u}
	b.first, b.later = headerBlocks(u, http.MethodPost, path, append([]hpack.HeaderField{{Name: "content-type", Value: contentType}}, browserHeaders...))
	b.decoder = hpack.NewDecoder(headerTableSize, func(f hpack.HeaderField) {
		switch f.Name {
		case ":status":
			b.response.Status, _ = strconv.Atoi(f.Value) // 0 is no status of an answer
		case "content-type":
			b.response.ContentType = f.Value
		}
	})
	b.frames = greet(&b.out, conn, receiveWindow)
	_ = b.frames.WriteWindowUpdate(0, receiveWindow) // a buffer takes every frame
	return b
}

// greet writes how a client's connection begins, with that window for each stream.
func greet(out *bytes.Buffer, in io.Reader, window uint32) *http2.Framer {
	out.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(out, in)
	_ = frames.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	return frames
}

// headerBlocks returns the block of a connection's first request, and that of each which repeats it.
func headerBlocks(u *url.URL, method, path string, more []hpack.HeaderField) (first, later []byte) {
	fields := append([]hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":authority", Value: u.Host}, {Name: ":scheme", Value: u.Scheme}, {Name: ":path", Value: cmp.Or(u.Path+path, "/")},
	}, more...)
	var blocks bytes.Buffer
	encoder := hpack.NewEncoder(&blocks)
	encode := func() []byte {
		for _, f := range fields {
			_ = encoder.WriteField(f)
		}
		return bytes.Clone(blocks.Next(blocks.Len()))
	}
	return encode(), encode()
}

// unindexedBlock returns the header block of a POST to another path, which leaves the server's table as it is.
func unindexedBlock(u *url.URL, path string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", http.MethodPost}, {":authority", u.Host}, {":scheme", u.Scheme}, {":path", u.Path + path}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	return block.Bytes()
}

func (b *browser) post(x *exchange, body []byte) (_ ohttp.Response, last bool, err error) {
	block := b.later
	if b.stream += 2; b.first != nil {
		block, b.first, b.stream = b.first, nil, 1
	} else if x.path != "" {
		block = unindexedBlock(b.url, x.path)
	}
	// This is content-length, entry 28 of the static table, with a value that is not to be indexed.
	length := strconv.Itoa(len(body))
	x.request = append(append(append(x.request[:0], block...), 0x0f, 28-0x0f, byte(len(length))), length...)
	if b.received > receiveWindow/2 {
		_ = b.frames.WriteWindowUpdate(0, b.received)
		b.received = 0
	}
	_ = b.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: b.stream, BlockFragment: x.request, EndHeaders: true})
	_ = b.frames.WriteData(b.stream, true, body)
	_, err = b.out.WriteTo(b.conn)
	b.response, x.body = ohttp.Response{}, x.body[:0]
	for ended := false; !ended && err == nil; {
		var closing bool
		ended, closing, err = b.readFrame(x)
		last = last || closing
	}
	b.response.Body = x.body
	response := b.response
	b.response = ohttp.Response{}
	return response, last, err
}

// readFrame reads into x, since a Framer would keep a buffer as large as the largest frame for each connection.
func (b *browser) readFrame(x *exchange) (ended, closing bool, err error) {
	h, err := http2.ReadFrameHeader(b.conn)
	if err != nil {
		return false, false, err
	}
	had := len(x.body)
	if had+int(h.Length) > maxResponse {
		return false, false, errors.New("the response is too large")
	}
	x.body = append(x.body, make([]byte, h.Length)...)
	payload := x.body[had:]
	if _, err := io.ReadFull(b.conn, payload); err != nil {
		return false, false, err
	}
	ours := h.StreamID == b.stream
	if h.Type != http2.FrameData || !ours {
		x.body = x.body[:had]
	}
	switch h.Type {
	case http2.FrameData, http2.FrameHeaders, http2.FrameContinuation:
		if h.Flags.Has(http2.FlagDataPadded) || h.Flags.Has(http2.FlagHeadersPriority) {
			return false, false, fmt.Errorf("the lab's browsers read no padding or priority: %v", h)
		}
		if h.Type == http2.FrameData {
			b.received += h.Length
		} else if _, err = b.decoder.Write(payload); err == nil && h.Flags.Has(http2.FlagHeadersEndHeaders) {
			err = b.decoder.Close()
		}
		return ours && h.Flags.Has(http2.FlagDataEndStream), false, err
	case http2.FrameSettings, http2.FramePing:
		if h.Flags.Has(http2.FlagSettingsAck) {
			break
		}
		if h.Type == http2.FrameSettings {
			payload = nil
		}
		_ = b.frames.WriteRawFrame(h.Type, http2.FlagSettingsAck, 0, payload)
		_, err = b.out.WriteTo(b.conn)
	case http2.FrameRSTStream:
		if ours && len(payload) == 4 && http2.ErrCode(binary.BigEndian.Uint32(payload)) == http2.ErrCodeRefusedStream {
			b.response.Status = http.StatusServiceUnavailable
		} else if ours {
			err = fmt.Errorf("the server reset the stream with code %x", payload)
		}
		return ours, false, err
	case http2.FrameGoAway:
		if len(payload) < 4 || binary.BigEndian.Uint32(payload) < b.stream {
			err = errGoneAway
		}
		return false, true, err
	}
	return false, false, err
}
