package test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestSmallContextsStayOutOfCopiesAndInAnswers(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, c *local.Cluster) {
		const uploads = 60
		nodes, ingest := c.URLs(auth.Node), c.URLs(auth.Ingest)[0]
		p, reader := newProvider(t, "p", ingest), newReader(t, slices.Concat(nodes, c.URLs(local.Front)))
		reader.add(nodes, client.Options{RecordsBytes: 1 << 20})
		gateway := reader.clients[len(reader.clients)-1]
		var hashes [uploads][]multihash.Multihash
		var want [uploads][]string
		advertise := func(i int, metadata string, more int) {
			added := p.hashes(more)
			p.add(fmt.Sprint(i), metadata, added)
			hashes[i], want[i] = append(hashes[i], added...), []string{p.record(fmt.Sprint(i), metadata)}
		}
		expect := func(large int) {
			t.Helper()
			localtest.Eventually(t, func() error {
				const provider, context = 200, 150 // at most
				if bytes, whole := gateway.RecordsHeld(); !whole || bytes < large*context/2 || bytes > provider+large*context {
					return fmt.Errorf("a gateway holds %d bytes of records, for %d large contexts", bytes, large)
				}
				return nil
			})
			stock := stockReader(nodes[large%len(nodes)], ingest)
			for i := range uploads {
				reader.clients = append(reader.clients[1:], reader.clients[0])
				if reader.expect(hashes[i], want[i]...); c.Format() != index.IPNI || len(hashes[i]) == 0 {
					continue
				}
				if got := stockFind(t, stock, hashes[i][0]); !slices.Equal(got, want[i]) {
					t.Fatalf("the stock reader finds %q, want %q", got, want[i])
				}
			}
		}
		setLimit := func(limit string) {
			if o := hushdex(t, "catalog", "small-contexts", limit, "--dir", c.Dir); o.code != 0 {
				t.Fatalf("%+v", o)
			}
			localtest.Eventually(t, func() error {
				if o := hushdex(t, "catalog", "small-contexts", "--dir", c.Dir); o.code != 0 || strings.Contains(o.stdout, "Converting") {
					return errors.New(o.stdout + o.stderr)
				}
				return nil
			})
		}

		setLimit("0")
		for i := range uploads / 2 {
			advertise(i, "first", 1+i%5)
		}
		p.publish()
		expect(uploads / 2)

		setLimit("auto")
		for i := uploads / 2; i < uploads; i++ {
			advertise(i, "first", 1+i%5)
		}
		p.publish()
		expect(0)

		for i := 0; i < uploads; i += 3 {
			advertise(i, "renewed", i%2)
			p.remove(fmt.Sprint(i + 1))
			want[i+1] = nil
		}
		advertise(2, "grown", 50)
		removed := time.Now()
		p.publish()
		// The stock reader may have found a context just before its removal.
		for i := 1; i < uploads && c.Format() == index.IPNI; i += 3 {
			alias := sha256.Sum256(fmt.Append([]byte(p.id), i))
			r := getAnswer(t, nodes[i%len(nodes)]+"/metadata/"+base58.Encode(alias[:]))
			if r.StatusCode != http.StatusOK && time.Since(removed) < 10*time.Second {
				t.Fatalf("the metadata of a context that was just removed: %+v", r)
			}
		}
		expect(1)

	})
}
