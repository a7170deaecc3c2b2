package web

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hushdex/hushdex/internal/platform/race"
)

// asker connects as an app or a browser would. Its function makes a request, and allocates nothing: it does not decrypt the answer.
func (s *socketServer) asker(protocol string) (ask func(), raw *net.TCPConn) {
	conn, raw := s.dial(protocol, nil)
	var out, block bytes.Buffer
	frames, encoder, id := http2.NewFramer(&out, nil), hpack.NewEncoder(&block), uint32(1)
	if must(0, conn.(*tls.Conn).Handshake()); protocol == http2Name {
		out.WriteString(http2.ClientPreface)
		must(0, frames.WriteSettings())
		must(0, frames.WriteWindowUpdate(0, 1<<30))
	}
	record := make([]byte, maxRecord)
	return func() {
		if id <= 3 { // the first fills the table, and all later ones are alike
			block.Reset()
			block.Write(encodeFields(":method", "POST", ":scheme", "https", ":path", "/noise?1000"))
			for i := range 15 {
				must(0, encoder.WriteField(hpack.HeaderField{Name: fmt.Sprint("sec-fetch-something-", i), Value: "a value of a usual length"}))
			}
		}
		if protocol == http2Name {
			must(0, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
			must(0, frames.WriteData(id, true, noise[:10]))
		} else {
			out.WriteString("POST /noise?1000 HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\na")
		}
		id += 2
		must(out.WriteTo(conn))
		for size := 0; size < 1000; {
			must(io.ReadFull(raw, record[:5]))
			size = must(io.ReadFull(raw, record[:binary.BigEndian.Uint16(record[3:])]))
		}
	}, raw
}

func TestAConnectionLeavesTheCollectorLittleButItsTLS(t *testing.T) {
	if race.Enabled {
		t.Skip("pools drop what they are given")
	}
	objects := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapObjects)
	}
	onSockets(t, func(t *testing.T, s *socketServer) {
		if s.tls == nil {
			return
		}
		const count = 100
		// crypto/tls keeps 17 objects, and allocates 24 bytes whenever it reads.
		for protocol, most := range map[string]int{"http/1.1": 25, http2Name: 28} {
			const ofClient = 7
			before := objects()
			var ask func()
			for range count {
				ask, _ = s.asker(protocol)
				ask()
				ask()
			}
			if each := (objects()-before)/count - ofClient; each > most {
				t.Errorf("an idle connection of %s has %d objects", protocol, each)
			}
			if n := testing.AllocsPerRun(200, ask); n > 2 {
				t.Errorf("a request of %s allocates %v times", protocol, n)
			}
		}
	})
}
