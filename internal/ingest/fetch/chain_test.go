package fetch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/storage/memstore"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/ipni/go-libipni/maurl"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

var codecs = map[string]uint64{"json": cid.DagJSON, "cbor": cid.DagCBOR}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

type identity struct {
	key crypto.PrivKey
	id  peer.ID
}

func newIdentity(seed byte) identity {
	key, _, err := crypto.GenerateEd25519Key(rand.NewChaCha8([32]byte{seed}))
	return identity{key, must(peer.IDFromPrivateKey(must(key, err)))}
}

func hashes(n int) []multihash.Multihash {
	all := make([]multihash.Multihash, n)
	for i := range all {
		all[i] = must(multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1))
	}
	return all
}

// A chain is a publisher's blocks, all encoded and signed by go-libipni.
type chain struct {
	identity
	store  memstore.Store
	links  ipld.LinkSystem
	prefix cidlink.LinkPrototype
	head   cid.Cid
}

func newChain(codec uint64) *chain {
	c := &chain{identity: newIdentity(1), links: cidlink.DefaultLinkSystem(), prefix: schema.Linkproto}
	c.prefix.Codec = codec
	c.store.Bag = map[string][]byte{}
	c.links.SetReadStorage(&c.store)
	c.links.SetWriteStorage(&c.store)
	return c
}

func (c *chain) put(node ipld.Node) cid.Cid {
	return cidOf(must(c.links.Store(ipld.LinkContext{}, c.prefix, node)))
}

func (c *chain) putBytes(block []byte) cid.Cid {
	link := must(c.prefix.Sum(block))
	c.store.Bag[link.KeyString()] = block
	return link
}

func (c *chain) get(link cid.Cid) []byte { return c.store.Bag[link.KeyString()] }

func (c *chain) chunks(all []multihash.Multihash, size int) cid.Cid {
	var next ipld.Link
	for _, part := range slices.Backward(slices.Collect(slices.Chunk(all, size))) {
		next = cidlink.Link{Cid: c.put(must(schema.EntryChunk{Entries: part, Next: next}.ToNode()))}
	}
	return cidOf(next)
}

// draft returns a valid advertisement that follows the head, not yet signed.
func (c *chain) draft() schema.Advertisement {
	ad := schema.Advertisement{
		Provider: c.id.String(), Addresses: []string{"/dns4/provider.example/tcp/4001"},
		ContextID: []byte("context"), Metadata: []byte{0x80, 0x12}, Entries: cidlink.Link{Cid: c.chunks(hashes(3), 3)},
	}
	if c.head.Defined() {
		ad.PreviousID = cidlink.Link{Cid: c.head}
	}
	return ad
}

func (c *chain) extend() cid.Cid {
	ad := c.draft()
	check(ad.Sign(c.key))
	c.head = c.put(must(ad.ToNode()))
	return c.head
}

func (c *chain) signedHead() []byte {
	return must(must(head.NewSignedHead(c.head, "topic", c.key)).Encode())
}

// at serves the chain under base, and nothing else.
func (c *chain) at(base string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		dir, name := path.Split(r.URL.Path)
		link, _ := cid.Decode(name)
		switch {
		case dir != base+"/":
			http.NotFound(w, r)
		case name == "head" && !c.head.Defined():
			w.WriteHeader(http.StatusNoContent)
		case name == "head":
			_, _ = w.Write(c.signedHead())
		case c.get(link) == nil:
			http.NotFound(w, r)
		default:
			w.Header().Set("Content-Length", fmt.Sprint(len(c.get(link))))
			_, _ = w.Write(c.get(link))
		}
	}
}

// serve returns a client of a server that holds the chain at the usual path.
func (c *chain) serve(t testing.TB) *Client {
	return localNetwork(t).Client(c.id, listen(t, c.at(adPath)))
}

func listen(t testing.TB, h http.HandlerFunc) multiaddr.Multiaddr {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return addrOf(server)
}

func addrOf(server *httptest.Server) multiaddr.Multiaddr {
	return must(maurl.FromURL(must(url.Parse(server.URL))))
}

func localNetwork(t testing.TB) *Network {
	n := NewNetwork(Options{AllowPrivate: true})
	t.Cleanup(n.Close)
	return n
}

func wantHead(t *testing.T, client *Client, want cid.Cid) {
	t.Helper()
	if got, err := client.Head(t.Context(), cid.Undef); err != nil || got != want {
		t.Fatalf("head is %v, %v; want %v", got, err, want)
	}
}

func sameHashes(a, b []multihash.Multihash) bool {
	return slices.EqualFunc(a, b, func(a, b multihash.Multihash) bool { return bytes.Equal(a, b) })
}
