package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipni/go-libipni/dhash"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/mr-tron/base58"
	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/lab/check"
)

const (
	// connections bounds the lookups under way, each of which has one request in flight.
	// The others wait their turn in the reader.
	connections = 1024
	// timeout bounds a whole lookup, as the native client's does.
	timeout = 5 * time.Second
	// providersLast is how long go-libipni's reader keeps a provider's addresses.
	providersLast = 2 * time.Minute
	// minSealed is an AES-GCM nonce and tag.
	minSealed = 12 + 16
)

// An ipniReader sends the requests of go-libipni's private reader, in the same order,
// at a fraction of the cost: the hash, then the metadata of each key, and a provider
// when it is not cached. Unlike that reader, it reports a follow-up that fails.
type ipniReader struct {
	finds     []*endpoint // lookups take turns
	turn      atomic.Uint32
	providers *endpoint
	known     sync.Map // peer.ID to knownProvider
	*lookupQueue
}

// A lookupQueue makes a Reader of a function that blocks.
type lookupQueue struct {
	waiting chan ipniLookup
	workers sync.WaitGroup
}

func newLookupQueue(complete func(ipniLookup) (check.Answer, error)) *lookupQueue {
	q := &lookupQueue{waiting: make(chan ipniLookup, maxInFlight)}
	for range connections {
		q.workers.Go(func() {
			for l := range q.waiting {
				l.done(complete(l))
			}
		})
	}
	return q
}

func (*lookupQueue) Ready(context.Context) error { return nil }

func (q *lookupQueue) Find(hash []byte, done func(check.Answer, error)) {
	q.waiting <- ipniLookup{bytes.Clone(hash), time.Now().Add(timeout), done}
}

func (q *lookupQueue) Close() {
	close(q.waiting)
	q.workers.Wait()
}

type ipniLookup struct {
	hash     []byte
	deadline time.Time
	done     func(check.Answer, error)
}

type knownProvider struct {
	addrs   []string
	fetched time.Time
}

func newIPNIReader(find []string, providers string) (*ipniReader, error) {
	r := new(ipniReader)
	for _, u := range append([]string{providers}, find...) {
		e, err := newEndpoint(u)
		if err != nil {
			return nil, err
		}
		r.finds = append(r.finds, e)
	}
	r.providers, r.finds = r.finds[0], r.finds[1:]
	r.lookupQueue = newLookupQueue(r.complete)
	return r, nil
}

func (r *ipniReader) complete(l ipniLookup) (answer check.Answer, err error) {
	server := r.finds[int(r.turn.Add(1))%len(r.finds)]
	var found model.FindResponse
	if _, err := server.get(l.deadline, "/encrypted/multihash/", base58.Encode(dhash.SecondMultihash(l.hash)), &found); err != nil {
		return answer, err
	}
	for _, result := range found.EncryptedMultihashResults {
		for _, sealed := range result.EncryptedValueKeys {
			record, live, err := r.follow(l, server, sealed)
			if err != nil {
				return answer, err
			}
			if live {
				answer.Records = append(answer.Records, record)
			}
		}
	}
	return answer, nil
}

// follow turns a sealed value key into its record. A context without metadata has been removed.
func (r *ipniReader) follow(l ipniLookup, server *endpoint, sealed []byte) (record check.Record, live bool, err error) {
	if len(sealed) < minSealed {
		return record, false, fmt.Errorf("%w: a value key of %d bytes", ErrWrong, len(sealed))
	}
	key, err := dhash.DecryptValueKey(sealed, l.hash)
	if err == nil {
		record.Provider, record.ContextID, err = dhash.SplitValueKey(key)
	}
	if err != nil {
		return record, false, fmt.Errorf("%w: open a value key: %w", ErrWrong, err)
	}
	var answer struct{ EncryptedMetadata []byte }
	alias := sha256.Sum256(key)
	live, err = server.get(l.deadline, "/metadata/", base58.Encode(alias[:]), &answer)
	if !live {
		return record, false, err
	}
	record.Metadata, err = dhash.DecryptMetadata(answer.EncryptedMetadata, key)
	if err != nil {
		return record, false, fmt.Errorf("%w: open metadata: %w", ErrWrong, err)
	}
	record.Addrs, err = r.addrs(l.deadline, record.Provider)
	return record, true, err
}

func (r *ipniReader) addrs(deadline time.Time, id peer.ID) ([]string, error) {
	if v, ok := r.known.Load(id); ok {
		if p := v.(knownProvider); time.Since(p.fetched) < providersLast {
			return p.addrs, nil
		}
	}
	var info model.ProviderInfo
	listed, err := r.providers.get(deadline, "/providers/", id.String(), &info)
	if err != nil {
		return nil, err
	}
	if !listed {
		return nil, fmt.Errorf("%w: provider %s has entries but is not listed", ErrWrong, id)
	}
	p := knownProvider{fetched: time.Now()}
	for _, addr := range info.AddrInfo.Addrs {
		p.addrs = append(p.addrs, addr.String())
	}
	r.known.Store(id, p)
	return p.addrs, nil
}

func (r *ipniReader) Close() {
	r.lookupQueue.Close()
	for _, e := range append(r.finds, r.providers) {
		e.client.CloseIdleConnections()
	}
}

// An endpoint is one server and the kept-alive connections to it.
type endpoint struct {
	base   *url.URL
	client *fasthttp.HostClient
}

func newEndpoint(base string) (*endpoint, error) {
	u, err := parseURL(base)
	if err != nil {
		return nil, err
	}
	tls := u.Scheme == "https"
	return &endpoint{u, &fasthttp.HostClient{
		Addr: fasthttp.AddMissingPort(u.Host, tls), IsTLS: tls, MaxConns: connections,
		DisablePathNormalizing: true, ConnPoolStrategy: fasthttp.LIFO, MaxIdleConnDuration: time.Minute,
	}}, nil
}

// get decodes a JSON answer into v. It returns false, and no error, for a 404.
func (e *endpoint) get(deadline time.Time, path, name string, v any) (bool, error) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	uri := request.URI()
	uri.SetScheme(e.base.Scheme)
	uri.SetHost(e.base.Host)
	uri.SetPath(path + name)
	request.Header.Set("Accept", "application/json")
	if err := e.client.DoDeadline(request, response, deadline); err != nil {
		return false, fmt.Errorf("GET %s: %w", path, err)
	}
	switch status := response.StatusCode(); status {
	case fasthttp.StatusNotFound:
		return false, nil
	case fasthttp.StatusTooManyRequests, fasthttp.StatusServiceUnavailable:
		return false, fmt.Errorf("%w: GET %s: status %d", ErrRefused, path, status)
	case fasthttp.StatusOK:
		if err := json.Unmarshal(response.Body(), v); err != nil {
			return false, fmt.Errorf("%w: GET %s: %w", ErrWrong, path, err)
		}
		return true, nil
	default:
		return false, fmt.Errorf("GET %s: status %d", path, status)
	}
}
