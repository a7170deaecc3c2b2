package web

import (
	"bytes"
	"encoding/binary"
	"errors"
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
	payload := framer.room[:min(h.Length, maxRepeated)]
	if _, err := io.ReadFull(framer, payload); err != nil {
		return nil, err
	}
	repeatable := h.Length <= maxRepeated && h.Flags.Has(http2.FlagHeadersEndHeaders) && !h.Flags.Has(http2.FlagHeadersPadded)
	if repeatable && r.last != nil && h.Flags == r.flags && bytes.Equal(payload, r.payload[:r.size]) {
		r.unpacked = max(r.unpacked-1, 0)
		return r.last, nil
	}
	if err := r.unpack(); err != nil {
		return nil, err
	}
	start := min(blockStart(h.Flags), len(payload))
	if n := firstOfTwoUpdates(payload[start:]); n > 0 { // the decoder takes only one in a block
		if _, err := r.decoder.Write(payload[start:][:n]); err != nil || r.decoder.Close() != nil {
			return nil, http2.ConnectionError(http2.ErrCodeCompression)
		}
		payload, h.Length, repeatable = slices.Delete(payload, start, start+n), h.Length-uint32(n), false
	}
	framer.unread, framer.ReadMetaHeaders, r.last = payload, r.decoder, nil
	frame, err := framer.ReadFrameForHeader(h)
	if err != nil {
		return nil, err
	}
	header := newHTTP2Header(frame.(*http2.MetaHeadersFrame))
	if repeatable && len(payload) > start && leavesTable(payload[start:]) {
		r.last, r.flags, r.size = header, h.Flags, uint8(copy(r.payload[:], payload))
	}
	return header, nil
}

// readContinued is readHeader for a header of several frames. It drops the decoder, which would keep the buffer that joined them.
func (r *headerReader) readContinued(framer *framer, h http2.FrameHeader) (*http2Header, error) {
	header, err := r.readHeader(framer, h)
	if _, ofStream := errors.AsType[http2.StreamError](err); err == nil || ofStream {
		r.unpacked = 0
		r.pack()
	}
	return header, err
}

// blockStart returns where the fields begin in a HEADERS frame's payload (RFC 9113, section 6.2).
func blockStart(flags http2.Flags) (start int) {
	if flags.Has(http2.FlagHeadersPadded) {
		start++
	}
	if flags.Has(http2.FlagHeadersPriority) {
		start += 5
	}
	return start
}

// firstOfTwoUpdates returns its length if a block starts with two updates of the table's size (RFC 7541, section 4.2), or else 0.
func firstOfTwoUpdates(block []byte) int {
	isUpdate := func(i int) bool { return i < len(block) && block[i]&0xe0 == 0x20 }
	if !isUpdate(0) {
		return 0
	}
	length := 1
	if block[0] == 0x3f {
		_, more := binary.Uvarint(block[1:])
		length += max(more, 0)
	}
	if !isUpdate(length) {
		return 0
	}
	return length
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
