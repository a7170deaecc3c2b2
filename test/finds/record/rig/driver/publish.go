package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/sync/errgroup"
)

var (
	blocks    sync.Map // CID as text, to bytes
	nextBlock atomic.Int64
	web       = &http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	quick     = &http.Client{Timeout: 1500 * time.Millisecond, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
)

type provider struct {
	n    int
	key  crypto.PrivKey
	id   peer.ID
	rng  *rand.Rand
	edit sync.Mutex // held while an advertisement is made
	live map[int][][2]int64
	gone map[int][][2]int64
	addr int
	next int // context

	mu    sync.Mutex
	cids  []cid.Cid
	seqOf map[string]int
	about [][][2]int64 // the blocks that each advertisement touches
	head  []byte
	acked int
}

func newProvider(n int) *provider {
	seed := sha256.Sum256(fmt.Appendf(nil, "provider %d %d", *seed, n))
	key := must(crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:])))
	return &provider{n: n, key: key, id: must(peer.IDFromPrivateKey(key)), rng: rand.New(rand.NewChaCha8(seed)),
		live: map[int][][2]int64{}, gone: map[int][][2]int64{}, seqOf: map[string]int{}, addr: 1, next: 100}
}

func store(data []byte) cid.Cid {
	sum := sha256.Sum256(data)
	c := cid.NewCidV1(cid.DagCBOR, append([]byte{0x12, 0x20}, sum[:]...))
	blocks.Store(c.String(), data)
	return c
}

func cborHead(b []byte, major byte, n int) []byte {
	switch {
	case n < 24:
		return append(b, major<<5|byte(n))
	case n < 256:
		return append(b, major<<5|24, byte(n))
	}
	return binary.BigEndian.AppendUint16(append(b, major<<5|25), uint16(n))
}

func chunks(list [][2]int64, size int) ipld.Link {
	var next cid.Cid
	var body []byte
	n := 0
	flush := func() {
		b := []byte{0xa1}
		if next.Defined() {
			b = append(append(cborHead(append([]byte{0xa2, 0x64}, "Next\xd8\x2a"...), 2, next.ByteLen()+1), 0), next.Bytes()...)
		}
		next, body, n = store(append(cborHead(append(b, "\x67Entries"...), 4, n), body...)), body[:0], 0
	}
	for _, block := range list {
		for i := range block[1] {
			body = append(append(body, 0x58, 34), multihashOf(*seed, block[0]<<blockShift+i)...)
			if n++; n == size {
				flush()
			}
		}
	}
	if n > 0 {
		flush()
	}
	return cidlink.Link{Cid: next}
}

func metadata(p, seq int) []byte {
	return fmt.Appendf([]byte{0x80, 0x12, 0x81, 0x80, 0xc0, 0x01, 12}, "%03d-%08d", p, seq)
}

// publish adds an advertisement to the chain. The caller holds p.edit.
func (p *provider) publish(e Event) {
	e.K, e.P, e.Seq = "ad", p.n, len(p.cids)+1
	if e.Addr != 0 {
		p.addr = e.Seq
	}
	e.Addr = p.addr
	ad := schema.Advertisement{Provider: p.id.String(), Addresses: []string{fmt.Sprintf("/dns4/p%d-%d.example.org/tcp/4001", p.n, p.addr)}, Entries: schema.NoEntries, IsRm: e.Rm}
	if e.C != 0 {
		ad.ContextID = fmt.Appendf(nil, "p%dc%d", p.n, e.C)
	}
	if len(e.Blocks) > 0 {
		size := 16384 - p.rng.IntN(3) // mostly other chunks than last time, so that repeats are fetched
		if e.Blocks[0][1] < 3000 {
			size = 50 + p.rng.IntN(2000)
		}
		ad.Entries, e.Meta = chunks(e.Blocks, size), true
		for _, b := range e.Blocks {
			if !slices.Contains(p.live[e.C], b) {
				p.live[e.C] = append(p.live[e.C], b)
			}
		}
	}
	if e.Meta {
		ad.Metadata = metadata(p.n, e.Seq)
	}
	about := slices.Concat(e.Blocks, e.Blocks, p.live[e.C])
	if e.Rm && p.live[e.C] != nil {
		p.gone[e.C] = p.live[e.C]
		delete(p.live, e.C)
	}
	if len(about) == 0 {
		about = [][2]int64{{stableBlock, 50}}
	}
	if len(p.cids) > 0 {
		ad.PreviousID = cidlink.Link{Cid: p.cids[len(p.cids)-1]}
	}
	if e.Ext != nil {
		ad.ExtendedProvider = &schema.ExtendedProvider{Override: e.Ext.Override}
		if e.Ext.Who >= 0 {
			other := schema.Provider{ID: providers[e.Ext.Who].id.String(), Addresses: []string{fmt.Sprintf("/dns4/x%d-%d.example.org/tcp/4001", p.n, e.Seq)}}
			if e.Ext.OwnMeta {
				other.Metadata = metadata(p.n, e.Seq)
			}
			ad.ExtendedProvider.Providers = []schema.Provider{{ID: ad.Provider}, other}
		}
	}
	must(0, ad.SignWithExtendedProviders(p.key, func(id string) (crypto.PrivKey, error) { return providers[numberOf[id]].key, nil }))
	c := store(must(ipld.Encode(must(ad.ToNode()), dagcbor.Encode)))
	signed := must(must(head.NewSignedHead(c, "", p.key)).Encode())
	e.T0 = now()
	write(e)
	p.mu.Lock()
	p.cids, p.head, p.seqOf[c.String()], p.about = append(p.cids, c), signed, e.Seq, append(p.about, about)
	p.mu.Unlock()
	remember(e.Blocks)
}

func fresh(size int) [2]int64 { return [2]int64{nextBlock.Add(1), int64(size)} }

// usualBlock is mostly one that leaves a context small, until it has had several.
func (p *provider) usualBlock() [2]int64 {
	return fresh(1 + p.rng.IntN([]int{3, 8, 20, *small}[p.rng.IntN(4)]))
}

func (p *provider) someBlock() [2]int64 {
	switch r := p.rng.IntN(100); {
	case r < 35:
		b := int64(p.rng.IntN(sharedBlocks))
		return [2]int64{firstShared + b, 1 + b*b/2}
	case r < 38:
		return [2]int64{deniedBlock, 8}
	case r < 40:
		return fresh(1 + p.rng.IntN(*large))
	}
	return p.usualBlock()
}

// step publishes one advertisement of a random kind. Contexts 1 to 6 come and go, 7 stays, and those from 100 on mostly stay.
func (p *provider) step() {
	p.edit.Lock()
	defer p.edit.Unlock()
	c := 1 + p.rng.IntN(6)
	if p.next > 100 && p.rng.IntN(2) == 0 {
		c = 100 + p.rng.IntN(p.next-100)
	}
	e := Event{C: c}
	switch r := p.rng.IntN(100); {
	case r < 12:
		e.C, e.Blocks = p.next, [][2]int64{p.usualBlock()}
		p.next++
	case r < 40:
		e.Blocks = [][2]int64{p.someBlock(), p.someBlock()}[:1+p.rng.IntN(2)]
	case r < 50 && p.live[c] != nil: // repeats
		e.Blocks = [][2]int64{p.live[c][p.rng.IntN(len(p.live[c]))], p.someBlock()}[:1+p.rng.IntN(2)]
	case r < 60 && p.gone[c] != nil: // a part of what was removed
		e.Blocks = [][2]int64{p.gone[c][p.rng.IntN(len(p.gone[c]))]}
	case r < 72:
		e.Meta = true
	case r < 82 && *extended && p.n%2 == 1:
		e.Ext, e.Meta = &Ext{Who: []int{-1, 0, 2, 4}[p.rng.IntN(4)], OwnMeta: p.rng.IntN(2) == 0}, p.rng.IntN(2) == 0
		if p.live[c] == nil || p.rng.IntN(6) == 0 {
			e.C, e.Meta = 0, false
		} else {
			e.Ext.Override = e.Ext.Who >= 0 && p.rng.IntN(2) == 0
		}
	default:
		e.Rm = true
	}
	if p.n%4 == 3 && p.rng.IntN(*moves) == 0 || p.rng.IntN(100**moves) == 0 {
		e.Addr = 1
	}
	p.publish(e)
}

func (p *provider) announce() {
	p.mu.Lock()
	if len(p.cids) == 0 {
		p.mu.Unlock()
		return
	}
	c := p.cids[len(p.cids)-1]
	seq := p.seqOf[c.String()]
	p.mu.Unlock()
	if announce(c, p.n, p.id) {
		announced[p.n].Store(int64(seq))
	}
}

// announce reports whether some worker has taken the announce of the publisher whose path has number n.
func announce(c cid.Cid, n int, publisher peer.ID) bool {
	host, port, _ := strings.Cut(*listen, ":")
	addr := multiaddr.StringCast(fmt.Sprintf("/ip4/%s/tcp/%s/http/http-path/%d/p2p/%s", host, port, n, publisher))
	body := must(json.Marshal(map[string]any{"Cid": c, "Addrs": [][]byte{addr.Bytes()}}))
	for _, i := range rand.Perm(len(workers)) {
		request := must(http.NewRequest(http.MethodPut, workers[i]+"/announce", bytes.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		if r, err := quick.Do(request); err == nil {
			r.Body.Close()
			if r.StatusCode == http.StatusNoContent {
				return true
			}
		}
	}
	return false
}

var announced [256]atomic.Int64

func getJSON(url string, into any) int {
	r, err := quick.Get(url)
	if err != nil {
		return 0
	}
	defer r.Body.Close()
	if body, err := io.ReadAll(r.Body); err != nil || r.StatusCode == http.StatusOK && json.Unmarshal(body, into) != nil {
		return 0
	}
	return r.StatusCode
}

// watch asks any worker what is acknowledged, in both ways, and has readers look at once.
func (p *provider) watch() {
	for ; ; time.Sleep(time.Duration(20+rand.IntN(60)) * time.Millisecond) {
		p.mu.Lock()
		acked, last := p.acked, len(p.cids)
		p.mu.Unlock()
		if last == 0 || unwatched.Load() || acked == last && rand.IntN(10) > 0 {
			continue
		}
		e := Event{P: p.n, Via: workers[rand.IntN(len(workers))], T0: now()}
		if rand.IntN(2) == 0 {
			var info struct {
				LastAdvertisement     map[string]string
				LastAdvertisementTime string
			}
			if getJSON(e.Via+"/providers/"+p.id.String(), &info) != 200 {
				continue
			}
			p.mu.Lock()
			e.K, e.Seq, e.Text = "status", p.seqOf[info.LastAdvertisement["/"]], info.LastAdvertisementTime
			p.mu.Unlock()
		} else {
			var info struct {
				Indexed       bool
				State, Reason string
			}
			e.Seq = max(1, min(last, acked-1+rand.IntN(4)))
			p.mu.Lock()
			c := p.cids[e.Seq-1]
			p.mu.Unlock()
			if getJSON(e.Via+"/sync/status/ad/"+c.String(), &info) != 200 {
				continue
			}
			e.K, e.Text, e.All, e.Err = "state", info.State, info.Indexed, info.Reason
		}
		e.T1 = now()
		write(e)
		if (e.K == "status" || e.All) && e.Seq > acked {
			p.mu.Lock()
			p.acked = e.Seq
			about := p.about[e.Seq-1]
			p.mu.Unlock()
			for range 4 {
				ask(anyReader(), within(about[rand.IntN(len(about))]))
			}
		}
	}
}

// askStatus records an advertisement's state and returns it, or "" if the worker does not say.
func (p *provider) askStatus(seq int) string {
	p.mu.Lock()
	c := p.cids[seq-1]
	p.mu.Unlock()
	var info struct {
		Indexed       bool
		State, Reason string
	}
	e := Event{K: "state", P: p.n, Seq: seq, T0: now()}
	if getJSON(workers[0]+"/sync/status/ad/"+c.String(), &info) == 200 {
		e.T1, e.Text, e.All, e.Err = now(), info.State, info.Indexed, info.Reason
		write(e)
	}
	return e.Text
}

// askEveryStatus also shows which advertisements the index gave up. The checker must allow for those.
func (p *provider) askEveryStatus() {
	p.mu.Lock()
	last := len(p.cids)
	p.mu.Unlock()
	var asking errgroup.Group
	asking.SetLimit(32) // A request may wait 0.3 s for a change.
	for i := range last {
		asking.Go(func() error { p.askStatus(i + 1); return nil })
	}
	must(0, asking.Wait())
}

func serveChains(w http.ResponseWriter, r *http.Request) {
	if offline.Load() {
		panic(http.ErrAbortHandler)
	}
	var n int
	if _, err := fmt.Sscanf(r.URL.Path, "/%d/ipni/v1/ad/", &n); err != nil || n < 0 || n%firstMirror >= len(providers) {
		http.NotFound(w, r)
	} else if signed, is := mirrorHeads.Load(n); is && path.Base(r.URL.Path) == "head" {
		w.Write(signed.([]byte))
	} else if name := path.Base(r.URL.Path); name == "head" {
		p := providers[n]
		p.mu.Lock()
		signed := p.head
		p.mu.Unlock()
		w.Write(signed)
	} else if data, found := blocks.Load(name); found {
		w.Write(data.([]byte))
	} else {
		http.NotFound(w, r)
	}
}
