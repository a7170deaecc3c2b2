package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/client"
)

var (
	seed     = flag.Int64("seed", 1, "")
	listen   = flag.String("listen", "", "where the chains are served")
	ingest   = flag.String("ingest", "", "ingest URLs")
	out      = flag.String("record", "", "file")
	count    = flag.Int("providers", 8, "")
	ads      = flag.Float64("ads", 3, "advertisements a second for each provider")
	small    = flag.Int("small", 200, "most hashes of a usual block")
	large    = flag.Int("large", 20000, "most hashes of a large block")
	moves    = flag.Int("moves", 3, "every fourth provider changes its address once in so many advertisements")
	extended = flag.Bool("extended", true, "")

	providers []*provider
	numberOf  = map[string]int{}
	workers   []string
	rate      atomic.Int64
	crowdPct  atomic.Int64
	quiet     atomic.Bool
	offline   atomic.Bool
	unwatched atomic.Bool
	underWay  sync.WaitGroup

	shared struct {
		sync.Mutex
		blocks  [][2]int64
		readers []*reader
	}
)

// A reader is a Go client, a new Go client for each lookup, a gateway, `hushdex find`, or a probe.
type reader struct {
	Name, Kind string
	Copy, Key  string // as in an Event
	URLs, Argv []string
	Options    client.Options
	Weight     int
	Most       int64
	// TimeOnly records how long a Go client's lookup took, and not its answer.
	TimeOnly bool
	client   *client.Client
	pending  atomic.Int64
}

func remember(list [][2]int64) {
	shared.Lock()
	shared.blocks = append(shared.blocks, list...)
	shared.Unlock()
}

func anyReader() *reader {
	shared.Lock()
	defer shared.Unlock()
	if len(shared.readers) == 0 {
		return nil
	}
	return shared.readers[rand.IntN(len(shared.readers))]
}

func within(b [2]int64) int64 {
	if rand.IntN(2) == 0 {
		return b[0]<<blockShift + (b[1]-1)*rand.Int64N(4)/3
	}
	return b[0]<<blockShift + rand.Int64N(b[1])
}

func anyHash() int64 {
	switch r := rand.IntN(100); {
	case rand.Int64N(1000) < crowdPct.Load():
		return crowdedBlock
	case r < 5:
		return absentBlock<<blockShift + rand.Int64N(1<<blockShift)
	case r < 10:
		return within([2]int64{deniedBlock, 8})
	case r < 15:
		return within([2]int64{stableBlock, 50})
	case r < 60:
		p := providers[rand.IntN(len(providers))]
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.about) > 0 {
			about := p.about[max(0, min(len(p.about)-1, p.acked-3+rand.IntN(6)))]
			return within(about[rand.IntN(len(about))])
		}
	}
	shared.Lock()
	defer shared.Unlock()
	return within(shared.blocks[rand.IntN(len(shared.blocks))])
}

func decode(id string, addrs []string, context, meta []byte, more bool) Rec {
	r := Rec{P: -1, Who: -1, Meta: -1, Addr: -1, More: more}
	if n, known := numberOf[id]; known {
		r.Who = n
	}
	_, _ = fmt.Sscanf(string(context), "p%dc%d", &r.P, &r.C) // the checker flags a record that is left unnamed
	if len(meta) > 8 {
		if seq, _ := strconv.Atoi(string(meta[len(meta)-8:])); bytes.Equal(meta, metadata(r.P, seq)) {
			r.Meta = seq
		}
	}
	var kind rune
	var p, seq int
	if len(addrs) == 1 {
		if _, err := fmt.Sscanf(addrs[0], "/dns4/%c%d-%d.example.org/tcp/4001", &kind, &p, &seq); err == nil && p == r.P {
			r.Addr, r.Ext = seq, kind == 'x'
		}
	}
	return r
}

func errorKind(err error) string {
	if errors.Is(err, client.ErrUnauthorized) { // It matches ErrUnavailable too.
		return "unauthorized"
	}
	for name, kind := range map[string]error{"overloaded": client.ErrOverloaded, "unavailable": client.ErrUnavailable, "denied": client.ErrDenied,
		"too-large": client.ErrTooLarge, "bad-answer": client.ErrBadAnswer, "mixed": client.ErrMixedIndexes, "stale-pin": client.ErrStalePin, "closed": client.ErrClosed} {
		if errors.Is(err, kind) {
			return name
		}
	}
	return "other"
}

func ask(r *reader, h int64) {
	if r == nil {
		return
	}
	if r.pending.Add(1) > r.Most {
		r.pending.Add(-1)
		return
	}
	underWay.Add(1)
	go func() {
		defer underWay.Done()
		defer r.pending.Add(-1)
		mh := multihashOf(*seed, h)
		e := Event{K: "get", Via: r.Name, Copy: r.Copy, Key: r.Key, H: h, All: r.Options.AllContexts, T0: now()}
		switch r.Kind {
		case "gateway":
			r.viaGateway(&e, mh)
		case "stock":
			r.viaStock(&e, mh)
		case "probe":
			r.viaProbe(&e, mh)
		case "find":
			r.viaCommand(&e, mh)
		default:
			c := r.client
			if c == nil {
				c = must(client.New(r.URLs, r.Options))
				defer c.Close()
			}
			records, err := c.Find(context.Background(), mh)
			e.T1 = now()
			if err != nil {
				e.Err, e.Text = errorKind(err), err.Error()
			}
			if r.TimeOnly {
				e.K, e.C, records = "timing", len(records), nil
			}
			for _, x := range records {
				rec := decode(x.Provider.String(), x.Addrs, x.ContextID, x.Metadata, x.MoreContexts)
				if rec.Ext != x.Extended || rec.P < 0 || rec.P >= len(providers) || x.Advertiser != providers[rec.P].id {
					rec.Who = -1
				}
				e.Recs = append(e.Recs, rec)
			}
		}
		if e.T1 == 0 {
			e.T1 = now()
		}
		write(e)
	}()
}

func (r *reader) viaGateway(e *Event, mh []byte) {
	response, err := web.Get(r.URLs[0] + "/multihash/" + hex.EncodeToString(mh))
	if err != nil {
		e.Err, e.Text = "no-gateway", err.Error()
		return
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	e.T1 = now()
	var answer struct {
		MultihashResults []struct {
			Multihash       []byte
			ProviderResults []struct {
				ContextID, Metadata []byte
				Provider            struct {
					ID    string
					Addrs []string
				}
			}
		}
	}
	switch code := response.StatusCode; {
	case err != nil:
		e.Err = "no-gateway"
	case code == 404:
	case code != 200:
		e.Err, e.Text = map[int]string{410: "denied", 429: "overloaded", 503: "unavailable"}[code], fmt.Sprint(code, " ", string(body))
		if e.Err == "" || code != 410 && response.Header.Get("Retry-After") == "" {
			e.Err = "other"
		}
	case json.Unmarshal(body, &answer) != nil || len(answer.MultihashResults) != 1 || !bytes.Equal(answer.MultihashResults[0].Multihash, mh):
		e.Err, e.Text = "bad-answer", string(body)
	default:
		for _, x := range answer.MultihashResults[0].ProviderResults {
			e.Recs = append(e.Recs, decode(x.Provider.ID, x.Provider.Addrs, x.ContextID, x.Metadata, false))
		}
	}
}

func (r *reader) viaCommand(e *Event, mh []byte) {
	command := exec.Command(r.Argv[0], append(slices.Clone(r.Argv[1:]), "--json", cid.NewCidV1(cid.Raw, mh).String())...)
	text, _ := command.Output()
	e.T1 = now()
	var line struct {
		Error, Reason string
		Records       []struct {
			Provider  string
			Addrs     []string
			ContextID []byte `json:"context_id"`
			Metadata  []byte
			More      bool `json:"more_contexts"`
		}
	}
	err, want := json.Unmarshal(text, &line), 0
	if line.Error != "" {
		want = 2
	} else if len(line.Records) == 0 {
		want = 1
	}
	if e.Err, e.Text = line.Reason, line.Error; err != nil || command.ProcessState.ExitCode() != want {
		e.Err, e.Text = "other", fmt.Sprint("exit ", command.ProcessState.ExitCode(), " ", string(text))
	}
	for _, x := range line.Records {
		e.Recs = append(e.Recs, decode(x.Provider, x.Addrs, x.ContextID, x.Metadata, x.More))
	}
}

// sweep looks up one hash of every block that was ever advertised. Unlike the audit, it opens the records.
func sweep(url, copy string) {
	r := &reader{Name: "only-sweep-" + url, Copy: copy, Most: 64, client: must(client.New([]string{url}, client.Options{OnlyGivenURLs: true, Exact: true}))}
	defer r.client.Close()
	await := func(most int64) {
		for r.pending.Load() > most {
			time.Sleep(time.Millisecond)
		}
	}
	shared.Lock()
	all, asked := shared.blocks, map[[2]int64]bool{}
	shared.Unlock()
	for _, b := range all {
		if !asked[b] {
			asked[b] = true
			await(r.Most - 1)
			ask(r, within(b))
		}
	}
	await(0)
}

// audit reads every entry from one find URL, with its own reading of protocol 1.
func audit(url string, bits int) {
	e := Event{K: "audit", Via: url, T0: now(), Sums: make([][2]int64, 256)}
	for prefix, tries := 0, 0; prefix < 1<<bits && e.Err == ""; {
		query := binary.BigEndian.AppendUint16([]byte{1, 1, 0x80 | byte(bits)}, uint16(prefix<<(16-bits)))[:3+(bits+7)/8]
		response, err := web.Post(url+"/hushdex/v1/lookup", "", bytes.NewReader(query))
		var b []byte
		if err == nil {
			b, err = io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				err = errors.New(response.Status)
			}
		}
		if err != nil {
			if tries++; tries > 20 {
				e.Err = err.Error()
			}
			time.Sleep(200 * time.Millisecond)
			continue
		}
		number := func() int { v, n := binary.Uvarint(b); b = b[n:]; return int(v) }
		skip := func() { n := number(); b = b[n:] }
		b = b[5:]
		skip()
		number()
		number()
		skip()
		number()
		b = b[1:]
		for range number() {
			e.Sums[b[0]][0]++
			e.Sums[b[0]][1] += int64(binary.BigEndian.Uint32(b[8:]))
			b = b[22+int(b[21]):]
		}
		prefix++
	}
	e.T1 = now()
	write(e)
}

// load obeys lines of JSON from standard input, and answers each with a line.
func load() {
	flag.Parse()
	journal.Writer = bufio.NewWriterSize(must(os.Create(*out)), 1<<20)
	write(Event{K: "seed", H: *seed, T0: now()})
	workers = strings.Split(*ingest, ",")
	nextBlock.Store(firstShared + sharedBlocks)
	var ids []peer.ID
	for n := range *count {
		p := newProvider(n)
		providers, ids, numberOf[p.id.String()] = append(providers, p), append(ids, p.id), n
	}
	go func() { panic(http.Serve(must(net.Listen("tcp", *listen)), http.HandlerFunc(serveChains))) }()
	quiet.Store(true)
	for _, p := range providers {
		p.publish(Event{C: 7, Blocks: [][2]int64{{stableBlock, 50}}})
		go p.watch()
		go func() {
			for ; ; time.Sleep(time.Duration(rand.ExpFloat64() / *ads * 1e9)) {
				if !quiet.Load() {
					p.step()
				}
			}
		}()
		go func() { // one 204 for a head is enough
			for ; ; time.Sleep(30 * time.Millisecond) {
				p.mu.Lock()
				last := len(p.cids)
				p.mu.Unlock()
				if announced[p.n].Load() < int64(last) {
					p.announce()
				}
			}
		}()
	}
	go func() {
		for owed := int64(0); ; time.Sleep(4 * time.Millisecond) {
			for owed += rate.Load(); owed >= 250; owed -= 250 {
				ask(anyReader(), anyHash())
			}
		}
	}()
	var denied []string
	for i := range int64(8) {
		denied = append(denied, cid.NewCidV1(cid.Raw, multihashOf(*seed, deniedBlock<<blockShift+i)).String())
	}
	reply := json.NewEncoder(os.Stdout)
	must(0, reply.Encode(map[string]any{"providers": ids, "denied": denied}))
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var c struct {
			Do, Dir string
			N, P, C int
			Reader  *reader
			URLs    []string
			Copies  map[string]string // by URL
			Event   Event
		}
		must(0, json.Unmarshal(in.Bytes(), &c))
		var result any
		p := providers[c.P]
		switch c.Do {
		case "reader": // replaces any of that name
			r := c.Reader
			if r.Kind == "client" {
				r.client = must(client.New(r.URLs, r.Options))
			}
			shared.Lock()
			shared.readers = append(slices.DeleteFunc(shared.readers, func(o *reader) bool { return o.Name == r.Name }), slices.Repeat([]*reader{r}, r.Weight)...)
			shared.Unlock()
		case "bases":
			go watchBases(c.Dir)
		case "mirror-id":
			result = must(peer.IDFromPrivateKey(p.mirrorKey()))
		case "mirror":
			go p.mirror()
		case "rate":
			rate.Store(int64(c.N))
		case "crowd-share":
			crowdPct.Store(int64(c.N))
		case "quiet":
			quiet.Store(c.N != 0)
		case "unwatched": // nobody asks for statuses
			unwatched.Store(c.N != 0)
		case "offline":
			offline.Store(c.N != 0)
		case "due": // all that is published must show from now on, though it cannot be acknowledged
			for _, p := range providers {
				p.mu.Lock()
				write(Event{K: "due", P: p.n, Seq: len(p.cids), T0: now(), T1: now()})
				p.mu.Unlock()
			}
		case "sweep":
			var all sync.WaitGroup
			for _, url := range c.URLs {
				all.Go(func() { sweep(url, c.Copies[url]) })
			}
			all.Wait()
		case "announce":
			for _, p := range providers {
				announced[p.n].Store(0)
			}
		case "lag":
			var lag []int
			for _, p := range providers {
				p.mu.Lock()
				lag = append(lag, len(p.cids)-p.acked)
				p.mu.Unlock()
			}
			result = lag
		case "add", "again", "remove", "crowd", "touch", "move", "contexts", "renew", "drop", "revive":
			p.edit.Lock()
			switch c.Do {
			case "add":
				p.publish(Event{C: c.C, Blocks: [][2]int64{fresh(c.N)}})
			case "again":
				p.publish(Event{C: c.C, Blocks: map[bool][][2]int64{true: p.live[c.C], false: p.gone[c.C]}[p.live[c.C] != nil]})
			case "remove":
				p.publish(Event{C: c.C, Rm: true})
			case "touch":
				p.publish(Event{C: 7, Meta: true})
			case "move":
				p.publish(Event{C: 7, Meta: true, Addr: 1})
			case "renew": // new metadata for every context that mostly stays
				for context := 100; context < p.next; context++ {
					p.publish(Event{C: context, Meta: true})
				}
			case "drop": // removes N of those, and replies with the chain's length
				for _, context := range p.rng.Perm(p.next - 100)[:c.N] {
					p.publish(Event{C: 100 + context, Rm: true})
				}
				result = len(p.cids)
			case "revive": // uses up to N of the removed ones again, with other hashes
				for _, context := range p.rng.Perm(p.next - 100)[:c.N] {
					if p.live[100+context] == nil {
						p.publish(Event{C: 100 + context, Blocks: [][2]int64{fresh(2)}})
					}
				}
			case "contexts":
				for range c.N {
					p.publish(Event{C: p.next, Blocks: [][2]int64{fresh(4)}})
					p.next++
				}
			case "crowd":
				for range c.N {
					p.publish(Event{C: p.next, Blocks: [][2]int64{{crowdedBlock, 1}}})
					p.next++
				}
			}
			p.edit.Unlock()
		case "state":
			result = p.askStatus(c.N)
		case "steps":
			for range c.N {
				p.step()
			}
		case "audit":
			var all sync.WaitGroup
			for _, url := range c.URLs {
				all.Go(func() { audit(url, c.N) })
			}
			all.Wait()
		case "statuses":
			var all sync.WaitGroup
			for _, p := range providers {
				all.Go(p.askEveryStatus)
			}
			all.Wait()
		case "write":
			write(c.Event)
		}
		journal.Lock()
		journal.Flush()
		journal.Unlock()
		must(0, reply.Encode(result))
	}
	rate.Store(0)
	shared.Lock()
	shared.readers = nil
	shared.Unlock()
	done := make(chan bool)
	go func() { underWay.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(12 * time.Second):
		write(Event{K: "get", Err: "never-ended", T0: now(), T1: now()})
	}
	journal.Lock()
	journal.Flush()
}
