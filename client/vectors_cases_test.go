package client

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/seal"
)

// A vectorBlock is the lines under one heading of docs/test-vectors.md.
type vectorBlock struct{ strings.Builder }

func (b *vectorBlock) line(name string, value []byte) { fmt.Fprintf(b, "%-16s%x\n", name, value) }

// results opens entries as the client does, and lists what it finds.
func (b *vectorBlock) results(t *testing.T, h seal.ContentHash, entries []lookup.Entry) {
	found, err := new(opener).open(index.Compact, h, h.Second().Key(), entries, time.Time{})
	storetest.Must(t, err)
	for _, r := range found {
		fmt.Fprintf(b, "%-16s%x %s %x\n", "result", []byte(r.Provider), strings.Join(r.Addrs, ","), r.Metadata)
	}
}

func sha256Of(text string) []byte {
	h, _ := multihash.Sum([]byte(text), multihash.SHA2_256, -1)
	return h
}

func TestPublishedCases(t *testing.T) {
	var secret [32]byte
	for i := range secret {
		secret[i] = byte(i)
	}
	sealer, header := seal.New(index.Compact, secret), lookup.Header{Format: index.Compact, MapVersion: 1, Keys: 50_000_000}
	hello, absent := seal.ContentHash(sha256Of("hello")), seal.ContentHash(sha256Of("absent"))
	p := seal.Provider{ID: peer.ID(sha256Of("provider")), Addrs: []string{"/dns4/a.example/tcp/4001"}}
	c := seal.Context{ID: []byte("context"), Metadata: []byte{0x80, 0x12}}
	sealEntry := func(p seal.Provider, c seal.Context) lookup.Entry {
		entries, _ := sealer.Entries(p.ID, c.ID)
		return lookup.Entry{Key: hello.Second().Key(), Value: entries.Append(nil, hello)[index.KeySize:], Context: sealer.Context(p.ID, c), Provider: sealer.Provider(p)}
	}
	query := func(h seal.ContentHash, bits uint8) lookup.Query {
		return lookup.Query{Key: h.Second().Key(), Bits: bits}
	}
	frame := func(dst []byte, answers ...lookup.Answer) []byte {
		var b lookup.Builder
		for _, a := range answers {
			b.Add(a)
		}
		return b.AppendFrame(dst, header)
	}
	plain := []lookup.Entry{sealEntry(p, c)}

	cases := map[string]func(*vectorBlock){
		"A miss": func(b *vectorBlock) {
			b.line("multihash", absent)
			b.line("request", lookup.AppendRequest(nil, []lookup.Query{query(absent, 22)}))
			b.line("response", frame(nil, lookup.Answer{}))
		},
		"A miss among candidates": func(b *vectorBlock) {
			b.line("request", lookup.AppendRequest(nil, []lookup.Query{query(absent, 0)}))
			b.line("response", frame(nil, lookup.Answer{Entries: plain}))
		},
		"An error": func(b *vectorBlock) { b.line("response", frame(nil, lookup.Answer{Status: lookup.Unavailable})) },
		"Several frames": func(b *vectorBlock) {
			b.line("request", lookup.AppendRequest(nil, []lookup.Query{query(hello, 22), query(absent, 22), query(absent, index.KeyBits)}))
			b.line("response", frame(frame(nil, lookup.Answer{ID: 2, Status: lookup.Overloaded}, lookup.Answer{ID: 1}), lookup.Answer{Entries: plain}))
		},
		"On a stream": func(b *vectorBlock) {
			request := lookup.Request{Protocol: lookup.Protocol2, Queries: []lookup.Query{query(hello, 22), query(absent, 22)}}
			b.line("request", request.Append(lookup.AppendStreamRequest(nil, 256)))
			var bucket lookup.BucketWriter
			bucket.Begin(nil, 22)
			bucket.Add(&plain[0])
			for _, replies := range [][]lookup.Reply{{{ID: 256, Status: lookup.Later}, {ID: 257}}, {{ID: 256, Bucket: bucket.End()}}} {
				frame := lookup.BeginFrame(nil, header)
				for _, r := range replies {
					frame = r.Append(frame)
				}
				lookup.EndFrame(frame)
				b.line("response", append(lookup.Grant{Room: 4}.Append(nil), frame...))
			}
		},
		"Extended providers": func(b *vectorBlock) {
			p, c := p, c
			p.Extended = []seal.Extended{{ID: p.ID, Addrs: p.Addrs}, {ID: peer.ID(sha256Of("mirror")), Addrs: []string{"/dns4/b.example/tcp/443/https"}, Metadata: []byte{0xa0, 0x12, 0}}}
			c.Extended = []seal.Extended{{ID: peer.ID(sha256Of("cache")), Addrs: []string{"/dns4/c.example/tcp/4001"}}}
			overriding := c
			overriding.ID, overriding.Override = []byte("overriding"), true
			entries := []lookup.Entry{sealEntry(p, c), sealEntry(p, overriding)}
			b.line("response", frame(nil, lookup.Answer{Entries: entries}))
			b.results(t, hello, entries)
		},
		"A provider in its own list": func(b *vectorBlock) {
			p := p
			p.Extended = []seal.Extended{
				{ID: p.ID},
				{ID: p.ID, Metadata: []byte{0xa0, 0x12, 0}},
				{ID: p.ID, Addrs: []string{"/dns4/b.example/tcp/443/wss"}},
				{ID: peer.ID(sha256Of("no address"))},
			}
			entries := []lookup.Entry{sealEntry(p, c)}
			b.line("response", frame(nil, lookup.Answer{Entries: entries}))
			b.results(t, hello, entries)
		},
		"Record references": func(b *vectorBlock) {
			change := func(g index.Generation, e lookup.Entry) index.Change {
				return index.Change{
					Contexts: []index.Context{{Generation: g, Provider: 1, Class: 1, Sealed: e.Context}},
					Runs:     []index.Run{{Generation: g, ValueSize: uint8(len(e.Value)), Data: append(e.Key[:], e.Value...)}},
				}
			}
			catalog := replicatest.New(t, index.Compact)
			node, held := catalog.Start(replicatest.Owner), records.NewCopy(1<<20)
			update := func(name string) {
				source := node.Records()
				defer source.Release()
				response, err := records.Respond(nil, source, held.Request())
				storetest.Must(t, err)
				b.line(name+" request", held.Request())
				b.line(name+" update", response)
				_, err = held.Update(response)
				storetest.Must(t, err)
			}
			catalog.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: plain[0].Provider}}}, change(1, plain[0]))
			update("first")
			catalog.Publish(change(2, sealEntry(p, seal.Context{ID: []byte("newer"), Metadata: []byte{0xa0, 0x12, 0}})))

			request := lookup.Request{Protocol: lookup.Protocol2, Held: held.Current().Held(), Queries: []lookup.Query{query(hello, 22)}}
			reading, err := node.Begin()
			storetest.Must(t, err)
			defer reading.Release()
			bucket, err := new(scan.Scanner).Append(nil, reading, request.Queries[0], &request.Held, scan.MaxBudget)
			storetest.Must(t, err)
			response := lookup.Reply{Bucket: bucket}.Append(lookup.BeginFrame(nil, header))
			lookup.EndFrame(response)
			b.line("request", request.Append(nil))
			b.line("response", response)
			entries, err := lookup.Bucket(bucket).AppendEntries(nil)
			storetest.Must(t, err)
			storetest.Must(t, held.Current().Resolve(entries))
			b.results(t, hello, entries)

			catalog.Publish(index.Change{Removed: []index.Generation{1}})
			update("second")
		},
	}
	page, err := os.ReadFile("../docs/test-vectors.md")
	storetest.Must(t, err)
	cases["Record references through a relay"] = func(b *vectorBlock) {
		var bucket lookup.BucketWriter
		bucket.Begin(nil, 22)
		bucket.AddNamed(&plain[0].Key, 1, plain[0].Value)
		frame := lookup.Reply{Bucket: bucket.End()}.Append(lookup.BeginFrame(nil, header))
		lookup.EndFrame(frame)
		span := lookup.Span{Cluster: 1, First: 3, Ends: []lookup.EpochEnd{{Epoch: 1, Last: 4}, {Epoch: 2, Last: 9}}}
		b.line("request", lookup.AppendEncapsulatedRequest(nil, lookup.Protocol5, query(hello, 22)))
		b.line("response", append(span.Append(nil), frame...))
		b.results(t, hello, plain)
	}
	cases["Holding the providers"] = func(b *vectorBlock) {
		catalog, start := replicatest.New(t, index.Compact), time.Unix(1, 0)
		node, mirror := catalog.Start(replicatest.Owner), seal.Provider{ID: peer.ID(sha256Of("mirror")), Addrs: []string{"/dns4/b.example/tcp/4001"}}
		var held records.ProviderCopy
		var horizon records.Horizon
		advance := func(second int) records.Terms {
			own := node.Records()
			defer own.Release()
			terms, _ := horizon.Advance(own, start.Add(time.Duration(second)*time.Second))
			return terms
		}
		entries := []lookup.Entry{plain[0], sealEntry(mirror, c), sealEntry(mirror, seal.Context{ID: []byte("newer"), Metadata: []byte{0xa0, 0x12, 0}})}
		catalog.Publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: entries[0].Provider}}})
		advance(-20)
		own := node.Records()
		defer own.Release()
		update, err := records.RespondWithProviders(nil, own, records.ProvidersRequest(256<<10))
		storetest.Must(t, errors.Join(err, held.Downloaded(update, start, start)))
		b.line("download", records.ProvidersRequest(256<<10))
		b.line("update", update)
		catalog.Publish(index.Change{Providers: []index.Provider{{Number: 2, Sealed: entries[1].Provider}}})

		var found []lookup.Entry
		for i, terms := range []records.Terms{advance(1), advance(21)} {
			now := start.Add(time.Duration(8+3*i) * time.Second)
			h, _ := held.Ask(now, 1)
			var w lookup.BucketWriter
			w.BeginFor(nil, 22, &terms.Held)
			other := entries[0] // another candidate, in the same context
			other.Key[index.KeySize-1]++
			other.More = true
			for place, e := range append(entries, other, lookup.Denied(index.Key{0x27, 0xca, 0x07, 0xff})) {
				if number := []index.ProviderNumber{1, 2, 2, 1, 3}[place]; number <= terms.Held.Providers {
					e.Provider, e.ProviderNumber = nil, number
				}
				w.Add(&e)
			}
			preamble, bucket := [][]byte{terms.Renewing, terms.Preamble}[i], w.End()
			frame := lookup.Reply{Bucket: bucket}.AppendWith(lookup.BeginFrame4(nil, header), preamble)
			lookup.EndFrame(frame)
			b.line("request", (&lookup.Request{Protocol: lookup.Protocol6, Claim: h.Claim, Queries: []lookup.Query{query(hello, 22)}}).Append(nil))
			b.line("response", frame)
			flat, version, err := held.Read(h, append(preamble, bucket...), now)
			storetest.Must(t, err)
			found, err = flat.AppendEntries(nil)
			storetest.Must(t, errors.Join(err, version.Resolve(found)))
		}
		b.results(t, hello, found)
	}
	for heading, fill := range cases {
		var b vectorBlock
		fill(&b)
		_, section, _ := strings.Cut(string(page), "## "+heading+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
		if want := "```\n" + b.String() + "```\n"; !strings.Contains(section, want) {
			t.Errorf("the section %q lacks:\n%s", heading, want)
		}
	}
}
