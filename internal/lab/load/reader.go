package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/synth"
)

// A Reader makes complete lookups.
type Reader interface {
	// Ready returns once the reader is as one that has been running for a while.
	Ready(context.Context) error
	// Find starts a lookup and calls done once, on any goroutine. It keeps no part of hash.
	// An error wraps ErrRefused or ErrWrong, or is any other failure.
	Find(hash []byte, done func(check.Answer, error))
	// Close may fail the lookups under way.
	Close()
}

// A findFunc is a Reader's Find.
type findFunc func(hash []byte, done func(check.Answer, error))

// A laneReader is a Reader that is cheaper for knowing its caller.
type laneReader interface {
	// inLane returns a Find for one lane alone, which gives the reader that share of its lookups.
	inLane(lane *Lane, share float64) findFunc
}

func findInLane(r Reader, lane *Lane, share float64) findFunc {
	if r, ok := r.(laneReader); ok {
		return r.inLane(lane, share)
	}
	return r.Find
}

// A Protocol is a way to look up.
type Protocol string

const (
	// Prefix is the Hushdex client as it comes.
	Prefix Protocol = "prefix"
	// Exact is the Hushdex client, sending whole keys.
	Exact Protocol = "exact"
	// IPNI is the requests of go-libipni's private reader. Its answers are put together
	// from several requests and a cache, so they need a lenient checker.
	IPNI Protocol = "ipni"
)

// StandardGateways is how many gateways the standard workload has. Each is a
// Hushdex client with state and connections of its own.
const StandardGateways = 32

// ReaderOptions say whom a Reader asks, and how.
type ReaderOptions struct {
	Protocol Protocol
	Find     []string
	// Providers is the URL that serves /providers, for protocol IPNI.
	Providers string
	// Candidates and Gateways, if zero, are the client's default and StandardGateways.
	Candidates, Gateways int
	// AppShare of the lookups come from Apps apps, or StandardApps, instead of gateways.
	AppShare float64
	Apps     int
	// Browsers makes the apps speak HTTP/2.
	Browsers bool
	// Redial has an app whose kept connection is closed send that lookup once more on a new one, as a browser does. The delay counts.
	Redial bool
	// SeasonFor, unless it is 0, has Ready give the apps the providers' records. It bounds the wait for an index that has just been loaded.
	SeasonFor time.Duration
	// AppFind, if set, is where the apps go instead of Find.
	AppFind []string
	// RecordsBytes is the client's option of that name, for each gateway.
	RecordsBytes int
	// SharedRecords makes it the option SharedRecordsBytes for gateways that go through a relay.
	SharedRecords bool
	// Relay, if set, is the URL of the Oblivious HTTP relay that the apps go through, and with RelayGateways the gateways too.
	Relay         string
	RelayGateways bool
	// From, if set, is the address from which the gateways connect.
	From net.IP
	// AppAddresses, unless it is 0, spreads the apps over so many addresses of loopback, up to 65,000.
	AppAddresses int
	// Token is the gateways' key, if they have one.
	Token string
	// Posts makes the gateways send a request for each batch.
	Posts bool
	// OnlyGivenURLs is the client's option of that name.
	OnlyGivenURLs bool
}

// NewReader returns a reader, which may start to connect.
func NewReader(o ReaderOptions) (Reader, error) {
	if len(o.Find) == 0 {
		return nil, errors.New("a reader needs a find URL")
	}
	if !(o.AppShare >= 0 && o.AppShare <= 1) || o.Apps < 0 || o.Gateways < 0 {
		return nil, errors.New("the apps' share must be from 0 to 1, and no number of readers negative")
	}
	if o.AppShare > 0 {
		return newMixedReader(o)
	}
	switch o.Protocol {
	case IPNI:
		r, err := newIPNIReader(o.Find, o.Providers)
		if err != nil {
			return nil, err
		}
		return r, nil
	case Prefix, Exact:
		r := nativeReader{holding: o.RecordsBytes > 0}
		for range cmp.Or(o.Gateways, StandardGateways) {
			options := client.Options{Exact: o.Protocol == Exact, Candidates: o.Candidates, OnlyGivenURLs: o.OnlyGivenURLs, RecordsBytes: o.RecordsBytes, Token: o.Token}
			if o.Posts {
				options.Transport = struct{ http.RoundTripper }{newPool(o.From)} // in which the client cannot look for a way to dial
			} else if o.From != nil {
				options.Transport = newPool(o.From)
			}
			urls := o.Find
			if o.RelayGateways && o.Relay != "" {
				urls, options.Relay = nil, o.Relay
			}
			if options.Relay != "" && o.SharedRecords {
				options.RecordsBytes, options.SharedRecordsBytes, r.shared = 0, o.RecordsBytes, true
			}
			c, err := client.New(urls, options)
			if err != nil {
				r.Close()
				return nil, err
			}
			r.clients = append(r.clients, c)
		}
		return r, nil
	}
	return nil, fmt.Errorf("unknown protocol %q: use %s, %s or %s", o.Protocol, Prefix, Exact, IPNI)
}

// newPool returns one like the client's own, which connects from an address unless that is nil.
func newPool(from net.IP) *http.Transport {
	pool := &http.Transport{DisableCompression: true, Protocols: new(http.Protocols), MaxIdleConnsPerHost: 32, MaxConnsPerHost: 64, IdleConnTimeout: time.Minute}
	pool.Protocols.SetHTTP1(true)
	if from != nil {
		pool.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext
	}
	return pool
}

// A mixedReader is gateways and apps together.
type mixedReader struct {
	gateways, apps Reader
	appShare       float64
}

func newMixedReader(o ReaderOptions) (Reader, error) {
	if o.Protocol != Prefix {
		return nil, fmt.Errorf("apps look up only by protocol %s", Prefix)
	}
	apps, err := NewApps(o)
	if err != nil {
		return nil, err
	}
	share := o.AppShare
	if share == 1 {
		return apps, nil
	}
	o.AppShare = 0
	gateways, err := NewReader(o)
	if err != nil {
		apps.Close()
		return nil, err
	}
	return &mixedReader{gateways, apps, share}, nil
}

func (m *mixedReader) Ready(ctx context.Context) error {
	return errors.Join(m.gateways.Ready(ctx), m.apps.Ready(ctx))
}

func (m *mixedReader) Find(hash []byte, done func(check.Answer, error)) {
	m.pick(m.gateways.Find)(hash, done)
}

func (m *mixedReader) inLane(lane *Lane, share float64) findFunc {
	return m.pick(findInLane(m.gateways, lane, share*(1-m.appShare)))
}

// pick returns a Find that leaves to gateways what is not the apps' share.
func (m *mixedReader) pick(gateways findFunc) findFunc {
	return func(hash []byte, done func(check.Answer, error)) {
		if rand.Float64() < m.appShare {
			m.apps.Find(hash, done)
		} else {
			gateways(hash, done)
		}
	}
}

func (m *mixedReader) Close() {
	m.gateways.Close()
	m.apps.Close()
}

// A refusal matches ErrRefused. Overload makes millions, so it formats nothing.
type refusal struct{ error }

func (refusal) Is(target error) bool { return target == ErrRefused }
func (r refusal) Unwrap() error      { return r.error }

// Checked returns a source that draws hashes from the mix, looks them up and checks each
// answer. Sources of different streams draw independently, and so do the runs of one source.
func Checked(r Reader, c *check.Checker, g *synth.Progress, mix synth.MixOptions, stream uint32) Source {
	began := time.Now()
	var made atomic.Uint32
	return func(lane *Lane) Lookup {
		find := findInLane(r, lane, 1)
		draws := synth.NewMix(g, uint64(stream)<<32|uint64(made.Add(1)), mix)
		var multihash []byte
		return func(due time.Time, done func(error)) {
			h := draws.Next(due.Sub(began))
			multihash = g.World().AppendMultihash(multihash[:0], h)
			moment := c.Begin()
			find(multihash, func(answer check.Answer, err error) {
				if err != nil || c.Passes(moment, h, answer) {
					done(err)
					return
				}
				// A second look may wait for the providers, and the reader's other answers must not wait with it.
				go func() { done(Judge(c, moment, h, answer)) }()
			})
		}
	}
}

// Judge checks an answer, and marks a fault with ErrWrong.
func Judge(c *check.Checker, began synth.Moment, h synth.Hash, answer check.Answer) error {
	err := c.Check(began, h, answer)
	if fault, ok := errors.AsType[*check.Fault](err); ok {
		return fmt.Errorf("%w: %w", ErrWrong, fault)
	}
	return err
}

// LastingHash returns a hash of the base data that is never removed, and is not a crowded one.
func LastingHash(w *synth.World) synth.Hash {
	for _, ad := range slices.Backward(w.Base) {
		if n := ad.New.Len(); n > 0 && ad.Generation.Removal == nil {
			return ad.New.At(n - 1)
		}
	}
	return synth.Hash(w.Config.Hashes - 1)
}
