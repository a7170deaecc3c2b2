package fetch

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// mostHashed returns how much of an answer is hashed, and not kept, to tell a block that is too large from a wrong answer.
// That is 1 GiB, or four times the limit from a stranger.
func (r request) mostHashed() int64 {
	if r.toStranger || !r.link.Defined() {
		return 4 * int64(r.limit)
	}
	return 1 << 30
}

// readBody reads an answer as far as the budget has room, and checks a block against its link.
// Each wait for room is passed to waiting, which runs it.
func readBody(ctx context.Context, resp *http.Response, r request, waiting func(func() error) error) (b body, err error) {
	b.client, b.header = r.by, resp.Header
	defer func() {
		if err != nil {
			b.release()
			b = body{}
		}
	}()
	lost := func(err error) error { return failure(errLost, fmt.Errorf("reading %s: %w", resp.Request.URL, err)) }
	if resp.ContentLength > r.mostHashed() {
		return b, fmt.Errorf("%w, and of the %d that are checked against a CID", errOversize(r), r.mostHashed())
	}
	budget, buffer := r.by.network.budget, &bytes.Buffer{}
	for _, tier := range []struct {
		size            int
		strangers, pool *pool
	}{{smallBody, nil, nil}, {usualBody, &budget.strangersUsual, &budget.usualBodies}, {MaxChunkSize, &budget.strangersLarge, &budget.largeBodies}} {
		size := int64(min(tier.size, r.limit))
		for _, p := range []*pool{tier.strangers, tier.pool} {
			if p == nil || p == tier.strangers && !r.toStranger {
				continue
			}
			if err := waiting(func() error { return b.take(ctx, p) }); err != nil {
				return b, err
			}
		}
		if 0 <= resp.ContentLength && resp.ContentLength <= size {
			buffer = resized(buffer, resp.ContentLength)
		} else if tier.pool != nil {
			buffer = resized(buffer, size+1)
		}
		if _, err := buffer.ReadFrom(io.LimitReader(resp.Body, size+1-int64(buffer.Len()))); err != nil {
			return b, lost(err)
		}
		if b.data = buffer.Bytes(); int64(len(b.data)) <= size {
			if r.link.Defined() {
				err = checkBlock(r.link, b.data)
			}
			return b, err
		} else if size == int64(r.limit) {
			break
		}
	}
	// Only the block itself can be past a limit. Bytes that do not match its link could be anybody's.
	if r.link.Defined() {
		p := r.link.Prefix()
		sum, err := multihash.SumStream(io.LimitReader(io.MultiReader(buffer, resp.Body), r.mostHashed()), p.MhType, p.MhLength)
		if err == nil && cid.NewCidV1(p.Codec, sum) == r.link {
			return b, fmt.Errorf("%w: this block may have %d bytes", ErrLimit, r.limit)
		}
	}
	return b, errOversize(r)
}

// resized returns a copy of b that can read up to size bytes in all without growing, which would double it.
func resized(b *bytes.Buffer, size int64) *bytes.Buffer {
	return bytes.NewBuffer(append(make([]byte, 0, size+bytes.MinRead), b.Bytes()...))
}

func errOversize(r request) error {
	return fmt.Errorf("%w: it is past the limit of %d bytes", ErrCorrupt, r.limit)
}

// decompress makes an answer's body yield what was compressed, if it is. Nothing is read until that is.
func decompress(resp *http.Response) {
	if compressed, coding := resp.Body, strings.ToLower(resp.Header.Get("Content-Encoding")); coding == "gzip" || coding == "x-gzip" {
		resp.Body = gzipBody{compressed, sync.OnceValues(func() (*gzip.Reader, error) { return gzip.NewReader(compressed) })}
		resp.ContentLength = -1
	}
}

type gzipBody struct {
	io.Closer
	reader func() (*gzip.Reader, error)
}

func (b gzipBody) Read(into []byte) (int, error) {
	r, err := b.reader()
	if err != nil {
		return 0, err
	}
	return r.Read(into)
}
