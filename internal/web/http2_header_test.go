package web

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

func TestARepeatedHeaderOrAPackedTableMeansWhatDecodingWould(t *testing.T) {
	// These name the newest entries of the table, add to it, leave it alone, and look like all that inside a value.
	pieces := []string{"\xbe", "\xbf", "\x40\x01a\x01b", "\x7e\x01c", "\x0f\x0d\x011", "\x00\x01d\x02\x40e", "\x10\x01e\x00", "\x1f\x2f\x01f", "\x00\x01g\x28" + strings.Repeat("\xbe", 40)}
	// These give it indexes past 127, and a value of 227 bytes.
	pieces = append(pieces, strings.Repeat("\x40\x01h\x00", 70)+"\xff\x02", "\x40\x01i\x7f\x64"+strings.Repeat("j", 227))
	rapid.Check(t, func(t *rapid.T) {
		var wire, plainWire bytes.Buffer
		var in headerReader
		framer, plain := borrowFramer(&wire, &wire), http2.NewFramer(&plainWire, &plainWire)
		plain.ReadMetaHeaders = hpack.NewDecoder(headerTable, nil)
		sent := http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x40\x01x\x01y\x40\x01y\x01z"), EndHeaders: true}
		for range 20 {
			must(0, framer.WriteHeaders(sent))
			must(0, plain.WriteHeaders(sent))
			got, want := must(in.readHeader(framer, must(framer.ReadFrameHeader()))), newHTTP2Header(must(plain.ReadFrame()).(*http2.MetaHeadersFrame))
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%q gave %v, want %v", sent.BlockFragment, got, want)
			}
			if sent.StreamID == 1 || rapid.Bool().Draw(t, "changes") {
				sent.BlockFragment = []byte(strings.Join(rapid.SliceOfN(rapid.SampledFrom(pieces), 0, 4).Draw(t, "block"), ""))
				sent.Priority.StreamDep, sent.PadLength = rapid.Uint32Range(0, 2).Draw(t, "priority"), rapid.Uint8Range(0, 3).Draw(t, "padding")/3
			}
			if sent.StreamID += 2; rapid.Bool().Draw(t, "packs") {
				in.unpacked = 0
				in.pack()
			}
		}
	})
}

func TestABrowsersHeaderIsDecodedOnce(t *testing.T) {
	var wire, block bytes.Buffer
	var in headerReader
	framer, encoder := borrowFramer(&wire, &wire), hpack.NewEncoder(&block)
	var headers []*http2Header
	for i := range uint32(3) {
		for _, f := range []hpack.HeaderField{{Name: ":path", Value: "/hushdex/lookup", Sensitive: true}, {Name: "user-agent", Value: strings.Repeat("a", 120)}} {
			must(0, encoder.WriteField(f))
		}
		must(0, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Next(block.Len()), EndHeaders: true, Priority: http2.PriorityParam{Weight: 219, Exclusive: true}}))
		headers = append(headers, must(in.readHeader(framer, must(framer.ReadFrameHeader()))))
	}
	if headers[2] != headers[1] {
		t.Error("the third header was decoded, although it repeats the second")
	}
}
