package test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	_ "github.com/ipld/go-ipld-prime/codec/dagcbor"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/announce"
	"github.com/ipni/go-libipni/announce/httpsender"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// chunkSize is small, so that most advertisements have several chunks.
const chunkSize = 40

// A provider builds a chain with go-libipni, and serves and announces it with that library's own code.
type provider struct {
	t      testing.TB
	random *rand.ChaCha8
	key    crypto.PrivKey
	id     peer.ID
	addrs  []string
	ingest string // where it announces
	web    *http.Client
	head   cid.Cid

	links     ipld.LinkSystem
	publisher *ipnisync.Publisher
	blocks    sync.Map // by link
	// faults maps a link to a func() error that runs before its block is served.
	faults sync.Map
}

// newProvider returns a provider whose key and content follow from its name and the test's.
func newProvider(t testing.TB, name, ingest string) *provider {
	return seededProvider(t, t.Name()+name, ingest)
}

func seededProvider(t testing.TB, seed, ingest string) *provider {
	p := &provider{t: t, random: rand.NewChaCha8(sha256.Sum256([]byte(seed))), ingest: ingest, web: http.DefaultClient}
	key, _, err := crypto.GenerateEd25519Key(p.random)
	check(err)
	p.key, p.id, p.addrs = key, must(peer.IDFromPrivateKey(key)), p.newAddrs()

	p.links = cidlink.DefaultLinkSystem()
	p.links.StorageWriteOpener = func(ipld.LinkContext) (io.Writer, ipld.BlockWriteCommitter, error) {
		var block bytes.Buffer
		return &block, func(link ipld.Link) error {
			p.blocks.Store(link, block.Bytes())
			return nil
		}, nil
	}
	p.links.StorageReadOpener = func(_ ipld.LinkContext, link ipld.Link) (io.Reader, error) {
		if fault, ok := p.faults.Load(link); ok {
			if err := fault.(func() error)(); err != nil {
				return nil, err
			}
		}
		if block, ok := p.blocks.Load(link); ok {
			return bytes.NewReader(block.([]byte)), nil
		}
		return nil, ipld.ErrNotExists{}
	}
	p.publisher = must(ipnisync.NewPublisher(p.links, key, ipnisync.WithHTTPListenAddrs("http://127.0.0.1:0")))
	t.Cleanup(func() { p.publisher.Close() })
	return p
}

func (p *provider) bytes(n int) []byte {
	b := make([]byte, n)
	must(p.random.Read(b))
	return b
}

// newAddrs returns retrieval addresses, which the index stores and never dials.
func (p *provider) newAddrs() []string {
	return []string{fmt.Sprintf("/dns4/%x.invalid/tcp/4001", p.bytes(12))}
}

func (p *provider) hashes(n int) []multihash.Multihash {
	hashes := make([]multihash.Multihash, n)
	for i := range hashes {
		hashes[i] = must(multihash.Encode(p.bytes(sha256.Size), multihash.SHA2_256))
	}
	return hashes
}

// entries stores hashes as a list of chunks, and returns the link to the first.
func (p *provider) entries(hashes []multihash.Multihash) (link ipld.Link) {
	if len(hashes) == 0 {
		return schema.NoEntries
	}
	for chunk := range slices.Chunk(hashes, chunkSize) {
		link = must(p.links.Store(ipld.LinkContext{}, schema.Linkproto, must(schema.EntryChunk{Entries: chunk, Next: link}.ToNode())))
	}
	return link
}

func linkTo(c cid.Cid) ipld.Link { return cidlink.Link{Cid: c} }

// draft returns the next advertisement, signed.
func (p *provider) draft(contextID, metadata string, entries ipld.Link, remove bool) schema.Advertisement {
	ad := schema.Advertisement{
		Provider: p.id.String(), Addresses: p.addrs, Entries: entries,
		ContextID: []byte(contextID), Metadata: []byte(metadata), IsRm: remove,
	}
	if p.head.Defined() {
		ad.PreviousID = linkTo(p.head)
	}
	check(ad.Sign(p.key))
	return ad
}

// extend makes ad the head of the chain, without announcing it.
func (p *provider) extend(ad schema.Advertisement) cid.Cid {
	p.head = must(p.links.Store(ipld.LinkContext{}, schema.Linkproto, must(ad.ToNode()))).(cidlink.Link).Cid
	p.publisher.SetRoot(p.head)
	return p.head
}

func (p *provider) add(contextID, metadata string, hashes []multihash.Multihash) cid.Cid {
	return p.extend(p.draft(contextID, metadata, p.entries(hashes), false))
}

func (p *provider) remove(contextID string) cid.Cid {
	return p.extend(p.draft(contextID, "", schema.NoEntries, true))
}

// record describes one of the provider's contexts as a reader should see it now.
func (p *provider) record(contextID, metadata string) string {
	return describe(p.id, []byte(contextID), []byte(metadata), p.addrs)
}

func (p *provider) sender(path string) *httpsender.Sender {
	return must(httpsender.New([]*url.URL{must(url.Parse(p.ingest + path))}, p.id, httpsender.WithClient(p.web)))
}

// announce sends the head in CBOR, again until it is accepted, as providers do.
func (p *provider) announce() {
	p.t.Helper()
	localtest.Eventually(p.t, func() error {
		return announce.Send(p.t.Context(), p.head, p.publisher.Addrs(), p.sender("/announce"))
	})
}

func (p *provider) announceJSON() {
	p.t.Helper()
	m := message.Message{Cid: p.head}
	m.SetAddrs(p.publisher.Addrs())
	localtest.Eventually(p.t, func() error { return p.sender("/ingest/announce").SendJson(p.t.Context(), m) })
}

// publish announces the head and waits until it is acknowledged.
func (p *provider) publish() {
	p.t.Helper()
	p.announce()
	p.await(p.head, "acknowledged")
}

type adStatus struct {
	Indexed       bool
	State, Reason string
}

// await waits until an advertisement is in a state.
func (p *provider) await(ad cid.Cid, state string) (status adStatus) {
	p.t.Helper()
	localtest.Eventually(p.t, func() (err error) {
		status, err = getJSONWith[adStatus](p.web, p.ingest+"/sync/status/ad/"+ad.String())
		if err != nil {
			return err
		}
		if status.Indexed != (status.State == "acknowledged") {
			p.t.Fatalf("the status contradicts itself: %+v", status)
		}
		if status.State != state {
			return fmt.Errorf("the advertisement is %+v, want %s", status, state)
		}
		return nil
	})
	return status
}
