package curious

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/relay"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// atOnce is how many readers ask at the same time.
	atOnce = 16
	// maxRefusals bounds how often a lookup is made again, on a machine that is too busy for it.
	maxRefusals = 20
)

type responseSizes struct{ padded, unpadded int }

// unpaddedSize leaves out the estimate of the index's size, whose length may differ between nodes.
func unpaddedSize(response ohttp.Response) int {
	var p lookup.Parser
	p.Reset(response.Body)
	return len(response.Body) - len(binary.AppendUvarint(nil, p.Keys))
}

// An exchange is one lookup as it passed between the relay and the index.
type exchange struct {
	responseSizes
	bucket bucket
	// fingerprint is all that the operator reads in the request, but for the prefix and the ephemeral key.
	fingerprint string
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// peek returns a body's bytes, and leaves them to be read again.
func peek(body *io.ReadCloser) ([]byte, error) {
	defer (*body).Close()
	data, err := io.ReadAll(*body)
	*body = io.NopCloser(bytes.NewReader(data))
	return data, err
}

// A recorder stands between the relay and the index, with the operator's keys.
type recorder struct {
	Options
	// exchanges holds those that were answered, by sealed request.
	exchanges sync.Map
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost { // the relay's own probe
		return r.Transport.RoundTrip(request)
	}
	sealed, err := peek(&request.Body)
	if err != nil {
		return nil, err
	}
	response, err := r.Transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	sealedResponse, err := peek(&response.Body)
	if err != nil {
		return nil, err
	}
	x, err := r.read(request.Header, sealed, bytes.Clone(sealedResponse))
	if err != nil {
		return nil, err
	}
	r.exchanges.Store(string(sealed), x)
	return response, nil
}

func (r *recorder) read(header http.Header, sealed, sealedResponse []byte) (exchange, error) {
	message, secret, err := r.Keys.Open(sealed)
	if err != nil {
		return exchange{}, err
	}
	request, err := ohttp.ParseRequest(message)
	if err != nil {
		return exchange{}, err
	}
	var parsed lookup.Request
	if err := parsed.Parse(request.Body); err != nil {
		return exchange{}, err
	}
	q := parsed.Queries[0]
	clear(request.Body[len(request.Body)-int(q.Bits+7)/8:]) // the prefix, in message
	response, err := secret.OpenResponse(sealedResponse)
	return exchange{responseSizes{len(sealedResponse), unpaddedSize(response)}, bucketOf(q.Key, q.Bits), fmt.Sprint(header, sealed[0], string(message))}, err
}

// record plays each session with a client of its own, through a relay, and fills in its exchanges.
func record(ctx context.Context, o Options, pin ohttp.Pin, sessions [][]*session) error {
	r := &recorder{Options: o}
	handler, err := relay.New(o.Find, r, nil)
	if err != nil {
		return err
	}
	defer handler.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	serving.Go(func() { _ = web.Serve(ctx, listener, handler.Web(), 0) }) // the readers' lookups fail if it does
	toRelay := &http.Transport{MaxIdleConnsPerHost: atOnce}
	defer toRelay.CloseIdleConnections()
	readers, playing := errgroup.WithContext(ctx)
	readers.SetLimit(atOnce)
	for _, s := range slices.Concat(sessions...) {
		readers.Go(func() error {
			return r.play(playing, s, client.Options{Relay: "http://" + listener.Addr().String(), Pin: pin.String()}, toRelay)
		})
	}
	return readers.Wait()
}

func (r *recorder) play(ctx context.Context, s *session, o client.Options, toRelay http.RoundTripper) error {
	var mu sync.Mutex
	var last exchange
	o.Transport = roundTripper(func(request *http.Request) (*http.Response, error) {
		sealed, err := peek(&request.Body)
		if err != nil {
			return nil, err
		}
		response, err := toRelay.RoundTrip(request)
		if x, answered := r.exchanges.LoadAndDelete(string(sealed)); answered {
			mu.Lock()
			defer mu.Unlock()
			last = x.(exchange)
		}
		return response, err
	})
	reader, err := client.New(nil, o)
	if err != nil {
		return err
	}
	defer reader.Close()
	for _, h := range s.hashes {
		var records []client.Record
		if err := despiteRefusals(func() (err error) {
			records, err = reader.Find(ctx, r.Progress.World().Multihash(h))
			return err
		}); err != nil {
			return err
		}
		if !slices.ContainsFunc(records, func(r client.Record) bool { return r.Provider == s.context.Provider.ID }) {
			return fmt.Errorf("the answer for hash %d lacks provider %s", h, s.context.Provider.ID)
		}
		s.exchanges = append(s.exchanges, last) // no request outlasts Find
	}
	return nil
}

func despiteRefusals(try func() error) error {
	for refusals := 0; ; refusals++ {
		err := try()
		if refusals == maxRefusals || !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// measureBuckets asks for every bucket, as any relay can, and returns the sizes of the responses.
func measureBuckets(ctx context.Context, o Options, pin ohttp.Pin) ([]responseSizes, error) {
	sizes := make([]responseSizes, 1<<pin.PrefixBits)
	askers, ctx := errgroup.WithContext(ctx)
	for first := range atOnce {
		askers.Go(func() error {
			for b := first; b < len(sizes); b += atOnce {
				if err := despiteRefusals(func() (err error) {
					sizes[b], err = measureBucket(ctx, o.Transport, o.Find[b%len(o.Find)], pin, bucket(b))
					return err
				}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return sizes, askers.Wait()
}

func measureBucket(ctx context.Context, transport http.RoundTripper, findURL string, pin ohttp.Pin, b bucket) (sizes responseSizes, err error) {
	q := lookup.Query{Bits: pin.PrefixBits}
	binary.BigEndian.PutUint64(q.Key[:], uint64(b)<<(64-q.Bits))
	measuring := roundTripper(func(request *http.Request) (*http.Response, error) {
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		sealed, err := peek(&response.Body)
		sizes.padded = len(sealed)
		return response, err
	})
	request := ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendRequest(nil, []lookup.Query{q})}
	response, err := ohttp.RoundTrip(ctx, measuring, findURL+ohttp.GatewayPath, pin.Key, request)
	if err == nil && response.Status != http.StatusOK {
		err = ohttp.StatusError(response.Status)
	}
	if status, refused := errors.AsType[ohttp.StatusError](err); refused {
		return sizes, fmt.Errorf("%w: bucket %d: %w", client.ErrUnavailable, b, status)
	}
	sizes.unpadded = unpaddedSize(response)
	return sizes, err
}
