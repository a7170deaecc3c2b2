package ipnibatch

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"path"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/proto/batch"
)

// A handlerSource gets the blocks for one request by calling the publisher's own handler.
type handlerSource struct {
	publisher http.Handler
	request   *http.Request
}

func (s handlerSource) Advertisements(ctx context.Context, newest cid.Cid) iter.Seq2[cid.Cid, []byte] {
	return func(yield func(cid.Cid, []byte) bool) {
		for id := newest; id.Defined(); {
			block := s.get(ctx, id, ipnisync.CidSchemaAdvertisement)
			if len(block) == 0 || !yield(id, block) {
				return
			}
			ad, err := schema.BytesToAdvertisement(id, block)
			if err != nil {
				return
			}
			id = ad.PreviousCid()
		}
	}
}

func (s handlerSource) Entries(ctx context.Context, id cid.Cid) []byte {
	return s.get(ctx, id, ipnisync.CidSchemaEntryChunk)
}

// get returns nil unless the publisher serves the block. It may cut short one that no batch has room for.
func (s handlerSource) get(ctx context.Context, id cid.Cid, schemaType string) []byte {
	r := s.request.Clone(ctx)
	dir, _ := path.Split(r.URL.Path)
	r.URL.Path, r.URL.RawPath, r.URL.RawQuery = dir+id.String(), "", ""
	r.RequestURI = r.URL.RequestURI()
	r.Header.Set(ipnisync.CidSchemaHeader, schemaType)
	r.Header.Del("Accept-Encoding")
	w := &recorder{header: http.Header{}}
	if s.publisher.ServeHTTP(w, r); w.status != http.StatusOK {
		return nil
	}
	return w.body
}

// A recorder keeps an answer, and takes no more once that is too large for a batch.
type recorder struct {
	header http.Header
	status int
	body   []byte
}

func (r *recorder) Header() http.Header { return r.header }

func (r *recorder) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

func (r *recorder) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if len(r.body) <= batch.MaxSize {
		r.body = append(r.body, data...)
	}
	return len(data), nil
}
