package synth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/ipni/go-libipni/maurl"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/ipnibatch"
)

// Options say where publishers listen and whom they tell.
type Options struct {
	// Listen is the host:port of all chains. The default is a free port on loopback.
	Listen string
	// Advertise is the host that the index fetches from, if not that of Listen.
	Advertise string
	// Ingest is the URLs that take announces. When one fails, the next is tried.
	Ingest []string
	// Status is the URLs that serve /sync/status/ad, if not Ingest.
	Status []string
	// Providers is the URLs that serve /providers, if not Status.
	Providers []string
	// Part is the share of the providers that this process runs. The zero value is all.
	Part Part
	// Witness, if set, hears of each release before it and each acknowledgement after it.
	Witness Witness
}

// A Witness is told how far chains have come. An advertisement stands for all before it too.
type Witness interface {
	Released(*Ad)
	Acknowledged(*Ad)
}

// A Part is share Index, from 0, of Count.
type Part struct{ Index, Count int }

func (p Part) has(provider *Provider) bool { return p.Count == 0 || provider.Number%p.Count == p.Index }

// Of returns this part's share of so many.
func (p Part) Of(all int) int {
	n := max(p.Count, 1)
	return all*(p.Index+1)/n - all*p.Index/n
}

func (p *Part) String() string { return fmt.Sprintf("%d/%d", p.Index, max(p.Count, 1)) }

// Type names the form of the flag's value.
func (p *Part) Type() string { return "i/n" }

// Set parses a flag's value.
func (p *Part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.Index, &p.Count); err != nil || p.Index < 0 || p.Index >= p.Count {
		return errors.New("want i/n, with i from 0 to n-1")
	}
	return nil
}

// Publishers serve a world's chains over HTTP, announce them, and follow their
// acknowledgements. All methods may be called at the same time.
type Publishers struct {
	options    Options
	progress   *Progress
	url        url.URL
	publishers []*publisher // by Provider.Number; nil outside the part
	server     *http.Server
	client     *http.Client
	// These let a publisher with its own host poll. extraTurns has room for one from each.
	turns      <-chan time.Time
	extraTurns chan struct{}

	// conns has a token for each connection that the index has open.
	conns chan struct{}

	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	stats   Stats
	lastErr error         // of a request to the index
	changed chan struct{} // closed and replaced at each acknowledgement
}

// A publisher is one provider's side of ingestion.
type publisher struct {
	*chain
	home     url.URL
	addr     multiaddr.Multiaddr
	client   *http.Client  // for announces
	wake     chan struct{} // signalled at each release
	via      int           // which URL follow asks first
	requests atomic.Int64  // if it is flaky
	withheld sync.RWMutex  // locked while blocks are not to be served
	// pending holds the timed advertisements that are not yet acknowledged. Publishers.mu covers both fields.
	pending      []timed
	acknowledged int
}

// A timed advertisement is one whose status is polled. All are, but of an uploader's only the last of each release and one in timedEvery.
type timed struct {
	seq int
	// hashes counts its own, and those of the ones before it that are not timed.
	hashes   uint64
	released time.Time
}

const timedEvery = 1024

// released returns how many advertisements are. The caller holds Publishers.mu.
func (p *publisher) released() int {
	if n := len(p.pending); n > 0 {
		return p.pending[n-1].seq + 1
	}
	return p.acknowledged
}

// Start serves w's chains, which are empty until scripts are played.
func Start(w *World, o Options) (*Publishers, error) {
	if len(o.Status) == 0 {
		o.Status = o.Ingest
	}
	if len(o.Providers) == 0 {
		o.Providers = o.Status
	}
	if len(o.Ingest) == 0 {
		return nil, errors.New("publishers need an ingest URL")
	}
	listener, err := net.Listen("tcp", cmp.Or(o.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, fmt.Errorf("serve chains: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() && o.Advertise == "" {
		return nil, errors.Join(errors.New("publishers that listen on every address need a host to advertise"), listener.Close())
	}
	s := &Publishers{
		options:    o,
		progress:   NewProgress(w),
		url:        url.URL{Scheme: "http", Host: net.JoinHostPort(cmp.Or(o.Advertise, bound.IP.String()), strconv.Itoa(bound.Port))},
		publishers: make([]*publisher, len(w.Providers)),
		client:     &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		turns:      time.Tick(pollTurn),
		extraTurns: make(chan struct{}, w.Config.Many),
		conns:      make(chan struct{}, mostConns),
		changed:    make(chan struct{}),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{provider}/ipni/v1/ad/{block}", s.serveBlock)
	mux.HandleFunc("POST "+exchangePath, s.serveExchange)
	mux.HandleFunc("POST "+cuePath, s.serveCue)
	s.server = &http.Server{Handler: mux, ConnContext: trackUse, ConnState: s.countConn, ReadHeaderTimeout: requestTimeout}
	listeners := []net.Listener{listener}
	for _, p := range w.Providers {
		if !o.Part.has(p) {
			continue
		}
		if listeners, err = s.addPublisher(p, listeners); err != nil {
			for _, l := range listeners {
				l.Close()
			}
			return nil, err
		}
	}
	for _, l := range listeners {
		s.running.Go(func() {
			if err := s.server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
				slog.Error("publishers stopped serving", "error", err)
			}
		})
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	for _, p := range s.publishers {
		switch {
		case p == nil:
		case p.provider.announcer:
			s.running.Go(func() { s.keepAnnouncing(ctx, p) })
		default:
			s.running.Go(func() { s.follow(ctx, p) })
		}
	}
	s.watchAnnouncers(ctx)
	return s, nil
}

// addPublisher adds to listeners that of p's own host, if it has one.
func (s *Publishers) addPublisher(p *Provider, listeners []net.Listener) ([]net.Listener, error) {
	home, client := s.url, s.client
	if before := s.publishers[max(p.Number-1, 0)]; p.announcer && before != nil && before.provider.announcer && before.provider.host().IP.Equal(p.host().IP) {
		home, client = before.home, before.client
	} else if p.ownHost || p.announcer {
		own, err := net.ListenTCP("tcp", p.host())
		if err != nil {
			return listeners, fmt.Errorf("serve a chain on a host of its own: %w", err)
		}
		listeners, home.Host = append(listeners, own), own.Addr().String()
		dialer := &net.Dialer{LocalAddr: p.host()}
		transport := &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: p.ownHost, MaxIdleConnsPerHost: announcersPerHost}
		client = &http.Client{Timeout: requestTimeout, Transport: transport}
	}
	addr, err := maurl.FromURL(home.JoinPath(strconv.Itoa(p.Number)))
	if err != nil {
		return listeners, fmt.Errorf("advertise %s: %w", home.Host, err)
	}
	addr = addr.Encapsulate(multiaddr.StringCast("/p2p/" + p.ID.String()))
	s.publishers[p.Number] = &publisher{chain: newChain(s.progress.world, p), home: home, addr: addr, client: client, via: p.Number, wake: make(chan struct{}, 1)}
	return listeners, nil
}

// Close stops serving and announcing.
func (s *Publishers) Close() error {
	s.stop()
	err := s.server.Close()
	s.running.Wait()
	s.client.CloseIdleConnections()
	for _, p := range s.publishers {
		if p != nil {
			p.client.CloseIdleConnections()
		}
	}
	return err
}

// Progress returns what has been released and acknowledged, for a checker or a mix.
func (s *Publishers) Progress() *Progress { return s.progress }

// URL returns where readers in other processes follow these publishers.
func (s *Publishers) URL() string { return s.url.String() }

// CID returns the CID of an advertisement of this part, building its chain that far.
func (s *Publishers) CID(ad *Ad) cid.Cid { return s.publishers[ad.Provider.Number].cid(ad.Seq) }

// Withhold makes requests for a provider's blocks wait until serve is called.
func (s *Publishers) Withhold(p *Provider) (serve func()) {
	withheld := &s.publishers[p.Number].withheld
	withheld.Lock()
	return withheld.Unlock
}

// head returns the last advertisement that p has released, or nil.
func (s *Publishers) head(p *publisher) *Ad {
	if n := s.releasedOf(p.provider); n > 0 {
		return p.provider.Ad(n - 1)
	}
	return nil
}

// These leave the lab enough of its 20,000 files. Beyond mostKeptConns a connection is closed after its answer, and beyond mostConns none is accepted.
const mostKeptConns, mostConns = 7000, 9000

func (s *Publishers) countConn(_ net.Conn, state http.ConnState) {
	switch state { //nolint:exhaustive // the others change no count
	case http.StateNew:
		s.conns <- struct{}{}
	case http.StateClosed:
		<-s.conns
	}
}

func (s *Publishers) serveBlock(w http.ResponseWriter, r *http.Request) {
	n, err := strconv.ParseUint(r.PathValue("provider"), 10, 31)
	if err != nil || int(n) >= len(s.publishers) || s.publishers[n] == nil {
		http.NotFound(w, r)
		return
	}
	if len(s.conns) > mostKeptConns {
		w.Header().Set("Connection", "close")
	}
	p := s.publishers[n]
	if !p.travel(w, r) {
		return
	}
	var chain http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveChain(w, r, p) })
	if p.provider.batches {
		chain = ipnibatch.WrapSource(chain, p.chain)
	}
	chain.ServeHTTP(w, r)
}

// serveChain answers the requests of IPNI.
func (s *Publishers) serveChain(w http.ResponseWriter, r *http.Request, p *publisher) {
	send := func(block []byte) {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(len(block)))
		_, _ = w.Write(block) // a fetcher that left will ask again
	}
	switch name, newest := r.PathValue("block"), s.head(p); {
	case p.provider.hangs:
		<-r.Context().Done()
	case name != "head":
		p.withheld.RLock()
		defer p.withheld.RUnlock()
		if id, err := cid.Decode(name); err != nil || !p.withBlock(id, send) {
			http.NotFound(w, r)
		}
	case newest == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		send(must(must(head.NewSignedHead(s.CID(newest), "", p.provider.key)).Encode()))
	}
}
