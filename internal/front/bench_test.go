package front

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// BenchmarkLoneLookup is for its allocations: an app's request to a node that has the bucket, with the test's own reader.
func BenchmarkLoneLookup(b *testing.B) {
	c := newTestCluster(b, index.Compact)
	conn := c.nodes[0].dial()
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
