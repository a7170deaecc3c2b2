package test

import (
	"net/http"
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// BenchmarkFarProvider times one provider 20 ms away, from announce to acknowledgement, with
// 16 advertisements of half a million new hashes. Run it with -benchtime 1x.
func BenchmarkFarProvider(b *testing.B) {
	const ads, chunks, perChunk, roundTrip = 16, 32, 16384, 20 * time.Millisecond
	c := localtest.Start(b, local.Options{Nodes: 3})
	p := newProvider(b, "", c.URLs(auth.Ingest)[0])
	at := p.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		time.Sleep(roundTrip)
		link, err := cid.Decode(path.Base(r.URL.Path))
		block, found := p.blocks.Load(linkTo(link))
		if err != nil || !found {
			return false
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(block.([]byte))))
		_, _ = w.Write(block.([]byte))
		return true
	})
	for b.Loop() {
		b.StopTimer()
		for n := range ads {
			var next ipld.Link
			for range chunks {
				next = must(p.links.Store(ipld.LinkContext{}, schema.Linkproto, must(schema.EntryChunk{Entries: p.hashes(perChunk), Next: next}.ToNode())))
			}
			p.extend(p.draft(strconv.Itoa(n), "m", next, false))
		}
		b.StartTimer()
		p.announceAt(at)
		p.await(p.head, "acknowledged")
	}
	b.ReportMetric(float64(b.N*ads*chunks*perChunk)/b.Elapsed().Seconds(), "hashes/s")
}
