package front

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// BenchmarkLoneLookup is for its allocations: an app's request to a node that has the bucket, with the test's own reader.
func BenchmarkLoneLookup(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // a network in memory would add its own allocations
	if err != nil {
		b.Fatal(err)
	}
	public := newQuietCluster(b, index.Compact).nodes[0].NewHTTPServer(http.NotFoundHandler(), nil)
	go public.Serve(listener) //nolint:errcheck // a failure shows as a refused connection
	defer public.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	in := bufio.NewReader(conn)
	var request bytes.Buffer
	sendRequest(&request, lookup.Query{Bits: 16})
	var response fasthttp.Response
	b.ReportAllocs()
	for b.Loop() {
		_, err := conn.Write(request.Bytes())
		if err != nil || response.Read(in) != nil || response.StatusCode() != http.StatusOK {
			b.Fatal(err, &response)
		}
	}
}
