package web

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A framer is lent to a connection while that reads or writes frames.
type framer struct {
	*http2.Framer
	io.Writer
	stream io.Reader
	// unread is what the Framer gets before the stream.
	unread []byte
	room   [maxRepeated]byte
}

// framers takes back none that has met an error, since that may have left it inside a header.
var framers = sync.Pool{New: func() any {
	f := new(framer)
	f.Framer = http2.NewFramer(f, f)
	f.SetReuseFrames()
	f.SetMaxReadFrameSize(maxFrame)
	f.MaxHeaderListSize = maxDecodedHeader
	return f
}}

func borrowFramer(w io.Writer, r io.Reader) *framer {
	f := framers.Get().(*framer)
	f.Writer, f.stream = w, r
	return f
}

func (f *framer) giveBack() {
	f.Writer, f.stream, f.ReadMetaHeaders = nil, nil, nil
	framers.Put(f)
}

func (f *framer) Read(p []byte) (int, error) { return readFirst(&f.unread, f.stream, p) }

const (
	// maxRepeated is twice what a browser's header takes once its fields are in the connection's table.
	maxRepeated = 80
	// A connection whose table has been unpacked maxUnpacked times more than a header was repeated keeps its decoder.
	maxUnpacked = 4
	// firstDynamic is the index of a table's newest entry (RFC 7541, section 2.3.3).
	firstDynamic = 62
)

// A headerReader decodes a connection's headers, but none that repeats the last. A page's lookups all
// have the same one, and finding and checking its fields in a cold table took a tenth of a front's time.
type headerReader struct {
	// last is nil unless the frame that gave it, with these flags and this payload, would give it again.
	last    *http2Header
	flags   http2.Flags
	size    uint8
	payload [maxRepeated]byte

	// While decoder is nil, packed is a block that fills a new one's table as it was.
	decoder  *hpack.Decoder
	packed   []byte
	unpacked int
}

// pack drops the decoder, whose table has two objects for each field and doubled what an idle connection cost the collector.
// The next one does not know if the client has shrunk the table. Entries count from the newest, so it only keeps some that are never named.
func (r *headerReader) pack() {
	if r.decoder == nil || r.unpacked >= maxUnpacked {
		return
	}
	var fields []hpack.HeaderField
	var block []byte
	r.decoder.SetEmitEnabled(true)
	r.decoder.SetEmitFunc(func(f hpack.HeaderField) { fields = append(fields, f) })
	for err, i := error(nil), firstDynamic; err == nil; i++ {
		block = appendInteger(block[:0], 0x80, i)
		_, err = r.decoder.Write(block)
	}
	block = block[:0]
	for _, f := range slices.Backward(fields) { // as literals that are to be indexed (RFC 7541, section 6.2.1)
		block = append(appendInteger(append(block, 0x40), 0, len(f.Name)), f.Name...)
		block = append(appendInteger(block, 0, len(f.Value)), f.Value...)
	}
	r.decoder, r.packed = nil, block
}

// appendInteger appends one with a prefix of seven bits (RFC 7541, section 5.1).
func appendInteger(dst []byte, firstBit byte, n int) []byte {
	if n < 0x7f {
		return append(dst, firstBit|byte(n))
	}
	return binary.AppendUvarint(append(dst, firstBit|0x7f), uint64(n-0x7f))
}

func (r *headerReader) unpack() (err error) {
	if r.decoder == nil {
		r.decoder = hpack.NewDecoder(headerTable, func(hpack.HeaderField) {})
		if _, err = r.decoder.Write(r.packed); err == nil {
			err = r.decoder.Close()
		}
		r.packed, r.unpacked = nil, r.unpacked+1
	}
	return err
}

// readHeader reads the rest of a HEADERS frame, and what continues it.
func (r *headerReader) readHeader(framer *framer, h http2.FrameHeader) (*http2Header, error) {
	var payload []byte
	if h.Length <= maxRepeated && h.Flags.Has(http2.FlagHeadersEndHeaders) && !h.Flags.Has(http2.FlagHeadersPadded) {
		payload = framer.room[:h.Length]
		if _, err := io.ReadFull(framer, payload); err != nil {
			return nil, err
		}
		if r.last != nil && h.Flags == r.flags && bytes.Equal(payload, r.payload[:r.size]) {
			r.unpacked = max(r.unpacked-1, 0)
			return r.last, nil
		}
	}
	if err := r.unpack(); err != nil {
		return nil, err
	}
	framer.unread, framer.ReadMetaHeaders, r.last = payload, r.decoder, nil
	frame, err := framer.ReadFrameForHeader(h)
	if err != nil {
		return nil, err
	}
	header, block := newHTTP2Header(frame.(*http2.MetaHeadersFrame)), payload
	if len(block) > 0 && h.Flags.Has(http2.FlagHeadersPriority) {
		block = block[5:]
	}
	if len(block) > 0 && leavesTable(block) {
		r.last, r.flags, r.size = header, h.Flags, uint8(copy(r.payload[:], payload))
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
