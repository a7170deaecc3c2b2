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
	atOnce = 64
	// maxRefusals bounds how often a lookup is made again, on a machine that is too busy for it.
	maxRefusals = 20
	// gatewayCount is small, since each holds a copy of the records.
	gatewayCount = 3
	// settling is longer than a record comes whole after it has changed, and than a server keeps its padding.
	settling = 12 * time.Second
)

type responseSizes struct{ padded, unpadded int }

// unpaddedSize leaves out the span and the estimate of the index's size, whose lengths may change.
func (r *recorder) unpaddedSize(response ohttp.Response) int {
	if r.protocol == lookup.Protocol5 {
		_, frame, _ := lookup.CutSpan(response.Body) // the reader fails if it is malformed
		var replies lookup.Replies
		replies.Reset(frame)
		reply, _ := replies.Next()
		return len(reply.Bucket)
	}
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

// A recorder stands between the relay and the index, with the operator's keys. It is for the readers of one protocol.
type recorder struct {
	Options
	table    *table
	pin      ohttp.Pin
	protocol lookup.Protocol
	// exchanges holds the lookups that were answered, by encapsulated request.
	exchanges sync.Map
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost { // the relay's own probe
		return r.Transport.RoundTrip(request)
	}
	encapsulated, err := peek(&request.Body)
	if err != nil {
		return nil, err
	}
	response, err := r.Transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	encapsulatedResponse, err := peek(&response.Body)
	if err != nil {
		return nil, err
	}
	x, err := r.read(request.Header, encapsulated, bytes.Clone(encapsulatedResponse))
	if err == nil {
		r.exchanges.Store(string(encapsulated), x)
	} else if !errors.Is(err, errNoAnswer) {
		return nil, err
	}
	return response, nil
}

var errNoAnswer = errors.New("it is a refusal, or an update of the records")

func (r *recorder) read(header http.Header, encapsulated, encapsulatedResponse []byte) (exchange, error) {
	message, secret, err := r.Keys.Open(encapsulated)
	if err != nil {
		return exchange{}, err
	}
	request, err := ohttp.ParseRequest(message)
	if err != nil {
		return exchange{}, err
	}
	if request.Path != lookup.LookupPath {
		return exchange{}, errNoAnswer
	}
	_, q, err := lookup.ParseEncapsulatedRequest(request.Body)
	if err != nil {
		return exchange{}, err
	}
	clear(request.Body[len(request.Body)-int(q.Bits+7)/8:]) // the prefix, in message
	response, err := secret.OpenResponse(encapsulatedResponse)
	if err == nil && response.Status != http.StatusOK {
		err = errNoAnswer
	}
	unpadded := r.unpaddedSize(response)
	return exchange{responseSizes{len(encapsulatedResponse), unpadded}, bucketOf(q.Key, q.Bits), fmt.Sprint(header, encapsulated[0], string(message))}, err
}

// record plays each session through a relay, and fills in its exchanges. An app has one session, and the gateways share them.
func (r *recorder) record(ctx context.Context, sessions [][]*session) error {
	handler, err := relay.New([]string{r.Find}, "", r, nil)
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
	options := client.Options{Relay: "http://" + listener.Addr().String(), Pin: r.pin.String(), Transport: toRelay}
	var gateways []*reader
	for r.protocol == lookup.Protocol5 && len(gateways) < gatewayCount {
		options.RecordsBytes = (len(gateways) + 1) << 30 // so that they would stand apart if their lookups showed it
		gateway, err := r.newReader(options)
		if err != nil {
			return err
		}
		defer gateway.Close()
		gateways = append(gateways, gateway)
	}
	if err := r.settle(ctx, gateways); err != nil {
		return err
	}
	readers, playing := errgroup.WithContext(ctx)
	readers.SetLimit(atOnce)
	for i, s := range slices.Concat(sessions...) {
		readers.Go(func() error {
			if len(gateways) > 0 {
				return r.play(playing, s, gateways[i%len(gateways)])
			}
			app, err := r.newReader(options)
			if err != nil {
				return err
			}
			defer app.Close()
			return r.play(playing, s, app)
		})
	}
	return readers.Wait()
}

// settle returns once any gateways hold the records, and the sizes of the index's answers have settled after its last change.
func (r *recorder) settle(ctx context.Context, gateways []*reader) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	lacks := func(g *reader) bool { _, holds := g.RecordsHeld(); return !holds }
	for began := time.Now(); time.Since(began) < settling || slices.ContainsFunc(gateways, lacks); time.Sleep(100 * time.Millisecond) {
		if _, err := r.measureBucket(ctx, 0); ctx.Err() != nil {
			return fmt.Errorf("wait for the gateways' records: %w", err)
		}
	}
	return nil
}

// A reader is a client, with the last exchange that it has had for each bucket.
type reader struct {
	*client.Client
	last sync.Map
}

func (r *recorder) newReader(o client.Options) (_ *reader, err error) {
	own, toRelay := new(reader), o.Transport
	o.Transport = roundTripper(func(request *http.Request) (*http.Response, error) {
		encapsulated, err := peek(&request.Body)
		if err != nil {
			return nil, err
		}
		response, err := toRelay.RoundTrip(request)
		if x, answered := r.exchanges.LoadAndDelete(string(encapsulated)); answered {
			own.last.Store(x.(exchange).bucket, x)
		}
		return response, err
	})
	own.Client, err = client.New(nil, o)
	return own, err
}

func (r *recorder) play(ctx context.Context, s *session, reader *reader) error {
	s.exchanges = nil
	for _, h := range s.hashes {
		var records []client.Record
		if err := despiteRefusals(func() (err error) {
			records, err = reader.Find(ctx, r.Progress.World().Multihash(r.table.inWorld(h)))
			return err
		}); err != nil {
			return err
		}
		if !slices.ContainsFunc(records, func(r client.Record) bool { return r.Provider == s.context.Provider.ID }) {
			return fmt.Errorf("the answer for hash %d lacks provider %s", h, s.context.Provider.ID)
		}
		x, seen := reader.last.Load(r.table.buckets[h])
		if !seen {
			return fmt.Errorf("hash %d was found without a request for its bucket", h)
		}
		s.exchanges = append(s.exchanges, x.(exchange))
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
func (r *recorder) measureBuckets(ctx context.Context) ([]responseSizes, error) {
	sizes := make([]responseSizes, 1<<r.pin.PrefixBits)
	askers, ctx := errgroup.WithContext(ctx)
	for first := range atOnce {
		askers.Go(func() error {
			for b := first; b < len(sizes); b += atOnce {
				if err := despiteRefusals(func() (err error) {
					sizes[b], err = r.measureBucket(ctx, bucket(b))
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

func (r *recorder) measureBucket(ctx context.Context, b bucket) (sizes responseSizes, err error) {
	q := lookup.Query{Bits: r.pin.PrefixBits}
	binary.BigEndian.PutUint64(q.Key[:], uint64(b)<<(64-q.Bits))
	measuring := roundTripper(func(request *http.Request) (*http.Response, error) {
		response, err := r.Transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		encapsulated, err := peek(&response.Body)
		sizes.padded = len(encapsulated)
		return response, err
	})
	request := ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendEncapsulatedRequest(nil, r.protocol, q)}
	response, err := ohttp.RoundTrip(ctx, measuring, r.Find+ohttp.GatewayPath, r.pin.Key, request)
	if err == nil && response.Status != http.StatusOK {
		err = ohttp.StatusError(response.Status)
	}
	if status, refused := errors.AsType[ohttp.StatusError](err); refused {
		return sizes, fmt.Errorf("%w: bucket %d: %w", client.ErrUnavailable, b, status)
	}
	sizes.unpadded = r.unpaddedSize(response)
	return sizes, err
}
