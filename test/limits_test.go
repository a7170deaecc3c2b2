package test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/metadata"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func encodeMetadata(protocol metadata.Protocol) string {
	m := metadata.Default.New(protocol)
	return string(must(m.MarshalBinary()))
}

var (
	httpMetadata      = encodeMetadata(metadata.IpfsGatewayHttp{})
	graphsyncMetadata = encodeMetadata(&metadata.GraphsyncFilecoinV1{PieceCID: cid.MustParse("bafkqaaa")})
)

// privateMetadata names protocol n of multicodec's private range.
func privateMetadata(n int) string {
	return string(append(binary.AppendUvarint(nil, 0x300000+uint64(n)), 0))
}

// longAddrs returns n addresses of nearly 1 kB each.
func longAddrs(n int) (addrs []string) {
	for i := range n {
		addrs = append(addrs, fmt.Sprintf("/dns4/store.example/tcp/%d/http/http-path/%s", 1000+i, strings.Repeat("x", 940)))
	}
	return addrs
}

// crowding returns hashes whose second hashes all start with so many zero bits.
func (p *provider) crowding(n, bits int) (hashes []multihash.Multihash) {
	for len(hashes) < n {
		hash := p.hashes(1)[0]
		if second := seal.ContentHash(hash).Second(); binary.BigEndian.Uint32(second[:])>>(32-bits) == 0 {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

func offers(records []client.Record, p *provider, metadata string) bool {
	return slices.ContainsFunc(records, func(r client.Record) bool { return r.Provider == p.id && string(r.Metadata) == metadata })
}

func (r *reader) find(hash multihash.Multihash) []client.Record {
	r.t.Helper()
	return findPatiently(r.t, r.clients[0], hash)
}

// TestOneProviderCannotSpoilAnothersLookups takes each limit from both sides: what ingestion admits, a default lookup serves.
func TestOneProviderCannotSpoilAnothersLookups(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, c *local.Cluster) {
		for name, story := range map[string]func(*testing.T, *reader, *local.Cluster){
			"oldest protocol": oldestProtocol, "too many classes": tooManyClasses, "largest records": largestRecords, "crowded bucket": crowdedBucket,
			"largest provider denied": largestDenied, "oldest address": oldestAddress,
		} {
			t.Run(name, func(t *testing.T) { story(t, readerOf(t, c), c) })
		}
	})
}

func oldestProtocol(t *testing.T, r *reader, c *local.Cluster) {
	const contexts = 200
	var providers []*provider
	hash := newProvider(t, "", "").hashes(1)
	for n, place := range []int{0, contexts / 2, contexts - 1} {
		p := newProvider(t, fmt.Sprint(n), c.URLs(auth.Ingest)[0])
		for i := range contexts {
			p.add(fmt.Sprint(i), map[bool]string{true: httpMetadata, false: graphsyncMetadata}[i == place], hash)
		}
		p.publish()
		providers = append(providers, p)
	}
	extra := newProvider(t, "extra", "")
	providers[0].extendWith("1", false, extra, httpMetadata)
	records := r.find(hash[0])
	for _, p := range providers {
		if !offers(records, p, httpMetadata) || !offers(records, p, graphsyncMetadata) {
			t.Errorf("provider %s lacks a protocol", p.id)
		}
	}
	filtered := getAnswer(t, startGateway(t, c)+"/routing/v1/providers/"+cid.NewCidV1(cid.Raw, hash[0]).String()+"?filter-protocols=transport-ipfs-gateway-http")
	for _, p := range append(providers, extra) {
		if !strings.Contains(string(filtered.body), p.id.String()) {
			t.Errorf("with a filter, the gateway leaves out %s: %s", p.id, filtered.body)
		}
	}
	if !offers(records, extra, httpMetadata) || len(records) > contexts+10 {
		t.Errorf("the extended provider is missing, or the answer was not cut: %d records", len(records))
	}
}

func oldestAddress(t *testing.T, _ *reader, c *local.Cluster) {
	const quic = "/dns4/old.example/udp/4001/quic-v1"
	p, extra := newProvider(t, "", c.URLs(auth.Ingest)[0]), newProvider(t, "extra", "")
	hash := p.hashes(1)
	for i := range 100 {
		extra.addrs = extra.newAddrs()
		if i == 10 {
			extra.addrs = []string{quic}
		}
		p.add(fmt.Sprint(i), httpMetadata, hash)
		p.extend(p.extension(fmt.Sprint(i), false, extra, httpMetadata))
	}
	p.publish()
	url := startGateway(t, c) + "/routing/v1/providers/" + cid.NewCidV1(cid.Raw, hash[0]).String() + "?filter-addrs=quic-v1"
	var found struct{ Providers []struct{ Addrs []string } }
	localtest.Eventually(t, func() (err error) {
		found, err = getJSON[struct{ Providers []struct{ Addrs []string } }](url)
		return err
	})
	if len(found.Providers) != 1 || !slices.Equal(found.Providers[0].Addrs, []string{quic}) {
		t.Errorf("with a filter, the gateway gives %+v", found)
	}
}

func tooManyClasses(t *testing.T, r *reader, c *local.Cluster) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hash := p.hashes(1)
	var want []string
	for n := range index.MaxClasses {
		p.add(fmt.Sprint(n), privateMetadata(n), hash)
		want = append(want, p.record(fmt.Sprint(n), privateMetadata(n)))
	}
	last := p.head
	p.add("one more", httpMetadata, hash)
	p.announce()
	p.await(last, "acknowledged")
	if status := p.await(p.head, "waiting"); !strings.Contains(status.Reason, "limit of 16 different sets of protocols") {
		t.Fatalf("%+v", status)
	}
	r.expect(hash, want...)
}

func largestRecords(t *testing.T, r *reader, c *local.Cluster) {
	ingest := c.URLs(auth.Ingest)[0]
	honest, extra := newProvider(t, "honest", ingest), newProvider(t, "extra", "")
	hash := honest.hashes(1)
	honest.add("c", "m", hash)
	honest.publish()
	extra.addrs = longAddrs(60)
	var others []*provider
	for n := range 8 {
		p := newProvider(t, fmt.Sprint(n), ingest)
		for i := range 64 {
			id := fmt.Sprint(i)
			p.add(id, privateMetadata(i%(index.MaxClasses-1))+strings.Repeat("\x80\x12", 500), hash)
			p.extend(p.extension(id, false, extra, "x"))
			if i == 0 {
				p.addrs = append(p.addrs, longAddrs(2)...)
			}
		}
		p.announce()
		others = append(others, p)
	}
	for _, p := range others {
		p.await(p.head, "acknowledged")
	}
	records := r.find(hash[0])
	if !offers(records, honest, "m") || !offers(records, extra, "x") {
		t.Fatalf("a provider is missing from %d records", len(records))
	}
	for _, record := range records {
		if size := len(strings.Join(record.Addrs, "")); size > 4<<10 || size == 0 {
			t.Fatalf("a record has %d bytes of addresses", size)
		}
	}
}

func largestDenied(t *testing.T, _ *reader, c *local.Cluster) {
	ingest := c.URLs(auth.Ingest)[0]
	large, small := newProvider(t, "large", ingest), newProvider(t, "small", ingest)
	hashes := small.hashes(20)
	large.add("c", "m", large.hashes(40_000))
	small.add("c", "m", hashes)
	large.publish()
	small.publish()
	succeed(t, "provider", "deny", large.id.String(), "--dir", c.Dir)
	readerOf(t, c).expect(hashes, small.record("c", "m")) // new readers, whose prefixes follow the new estimate
}

func crowdedBucket(t *testing.T, r *reader, c *local.Cluster) {
	ingest := c.URLs(auth.Ingest)[0]
	honest, atOnce, piecemeal := newProvider(t, "honest", ingest), newProvider(t, "at once", ingest), newProvider(t, "piecemeal", ingest)
	neighbour := honest.crowding(1, 8)
	honest.add("c", "m", neighbour)
	honest.publish()
	atOnce.add("c", "m", atOnce.crowding(16_400, 8))
	for n := range 20 {
		piecemeal.add(fmt.Sprint(n), "m", piecemeal.crowding(3, 8))
	}
	for _, p := range []*provider{atOnce, piecemeal} {
		p.announce()
		if status := p.await(p.head, "waiting"); !strings.Contains(status.Reason, "crowd a bucket") {
			t.Fatalf("%+v", status)
		}
	}
	r.expect(neighbour, honest.record("c", "m"))
}

// TestAPaddedBucketIsServedOnEveryRouteAndItsProviderNamed hides one aimed hash among random ones in each context, which ingestion cannot see.
func TestAPaddedBucketIsServedOnEveryRouteAndItsProviderNamed(t *testing.T) {
	const aimedHashes, contexts, bits = 600, 1200, 12
	c := localtest.Start(t, local.Options{Format: index.IPNI})
	ingest := c.URLs(auth.Ingest)[0]
	honest, padder := newProvider(t, "honest", ingest), newProvider(t, "padder", ingest)
	neighbour, aimed := honest.crowding(1, bits), padder.crowding(aimedHashes, bits)
	honest.add("c", "m", neighbour)
	honest.publish()
	metadata := strings.Repeat("\x80\x12", 500)
	for n := range contexts {
		padder.add(fmt.Sprint(n), metadata, append(padder.hashes(31), aimed[n%aimedHashes]))
		if (n+1)%(contexts/10) == 0 { // each wait has its own limit
			padder.publish()
		}
	}

	nodes, pin := c.URLs(auth.Node), pinOf(t, c)
	relay := startRelay(t, nodes...)
	for name, options := range map[string]client.Options{
		"default": {}, "records held": {RecordsBytes: 64 << 20}, "pinned": {Pin: pin}, "relayed": {Relay: relay, Pin: pin},
		"exact": {Exact: true}, "relayed, all contexts": {Relay: relay, Pin: pin, AllContexts: true},
	} {
		t.Run(name, func(t *testing.T) {
			urls := nodes
			if options.Relay != "" {
				urls = nil
			}
			r := &reader{t: t}
			r.add(urls, options)
			r.expect(neighbour, honest.record("c", "m"))
			if options.Exact || options.AllContexts {
				r.expect(aimed[:1], padder.record("0", metadata), padder.record(fmt.Sprint(aimedHashes), metadata))
				return
			}
			localtest.Eventually(t, func() error {
				if records, err := r.clients[0].Find(t.Context(), aimed[0]); err == nil {
					t.Fatalf("a hash that crowds its bucket has %d records", len(records))
				} else if !errors.Is(err, client.ErrTooLarge) {
					return err
				}
				return nil
			})
		})
	}
	named := func(want bool) {
		t.Helper()
		localtest.Eventually(t, func() error {
			readerOf(t, c).expect(neighbour, honest.record("c", "m")) // a node learns of it from a lookup
			o := hushdex(t, "status", "--dir", c.Dir)
			if !strings.Contains(o.stdout, "Pin: ") || strings.Contains(o.stdout, "provider "+padder.id.String()+" crowds a bucket") != want ||
				strings.Contains(o.stdout, honest.id.String()+" crowds") {
				return fmt.Errorf("%+v", o)
			}
			return nil
		})
	}
	named(true)
	succeed(t, "provider", "deny", padder.id.String(), "--dir", c.Dir)
	named(false)
}
