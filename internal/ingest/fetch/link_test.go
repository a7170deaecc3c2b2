package fetch

import (
	"bytes"
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

func inline(block []byte) cid.Cid {
	return cid.NewCidV1(cid.DagCBOR, must(multihash.Sum(block, multihash.IDENTITY, -1)))
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestLongLinkInAHeadIsNotDecoded(t *testing.T) {
	_, _, err := verifyHead([]byte(`{"head":{"/":"k`+strings.Repeat("z", 60_000)+`"}}`), newIdentity(1).id)
	if wantKind(t, err, ErrCorrupt); !strings.Contains(err.Error(), "512 characters") {
		t.Fatal(err)
	}
}

func TestLongLinkIsNeverPassedOn(t *testing.T) {
	c := newChain(cid.DagCBOR)
	c.head = inline(make([]byte, 500_000))
	chunk := c.put(must(schema.EntryChunk{Entries: hashes(1), Next: cidlink.Link{Cid: c.head}}.ToNode()))
	c.extend()
	client := c.serve(t)

	ad := must(client.Advertisement(t.Context(), c.head))
	piece := must(client.Entries(chunk, Retry).Read(t.Context(), nil))
	if ad.Verify() != nil || ad.Previous.ByteLen() > 50 || len(piece.Hashes) != 1 || len(piece.Next) > 50 {
		t.Fatalf("the link takes %d bytes, and the cursor %d; %v", ad.Previous.ByteLen(), len(piece.Next), ad.Verify())
	}
	_, adErr := client.Advertisement(t.Context(), ad.Previous)
	_, chunkErr := client.Entries(chunk, Retry).Read(t.Context(), piece.Next)
	for _, err := range []error{adErr, chunkErr} {
		if !errors.Is(err, ErrLimit) || !strings.Contains(err.Error(), "128 bytes") {
			t.Errorf("following it: %v", err)
		}
	}
}

func TestAnnounceTakesLittleMoreMemoryThanItsSize(t *testing.T) {
	http := multiaddr.StringCast("/http").Bytes()
	for _, size := range []int{500_000, 500, 200} {
		msg := announceOf(linkFor(false), "/dns4/a.example/https/p2p/"+newIdentity(1).id.String())
		for range 500_000 / size {
			msg.Addrs = append(msg.Addrs, bytes.Repeat(http, size))
		}
		body := cborOf(msg)
		var a Announce
		if took := allocatedBy(func() { a = must(DecodeAnnounce("", body)) }); took > 16<<20 || len(a.Addrs) == 0 {
			t.Errorf("addresses of %d parts took %d MiB, and left %d", size, took>>20, len(a.Addrs))
		}
	}
}

func TestInlinedHashesAreInNoNameOrCursor(t *testing.T) {
	c, all := newChain(cid.DagCBOR), hashes(3)
	inlined := func(h multihash.Multihash) cidlink.Link {
		return cidlink.Link{Cid: inline(c.get(c.chunks([]multihash.Multihash{h}, 1)))}
	}
	for _, tc := range []struct {
		root cidlink.Link
		want []multihash.Multihash
	}{
		{inlined(all[0]), all[:1]},
		{cidlink.Link{Cid: c.put(must(schema.EntryChunk{Entries: all[:2], Next: inlined(all[2])}.ToNode()))}, all},
	} {
		draft := c.draft()
		draft.Entries = tc.root
		check(draft.Sign(c.key))
		id := c.put(must(draft.ToNode()))
		root := must(DecodeAdvertisement(id, c.get(id))).EntriesName()
		piece := must(c.serve(t).Entries(root, Retry).Read(t.Context(), nil))
		if bytes.Contains(root.Bytes(), all[0]) || len(piece.Next) > 0 || !sameHashes(piece.Hashes, tc.want) {
			t.Errorf("%s gave %d of %d hashes, and the cursor %x", root, len(piece.Hashes), len(tc.want), piece.Next)
		}
	}
}

func TestALongLinkInDagJSONCostsOnlyItsAdvertisement(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	draft := c.draft()
	draft.Entries = cidlink.Link{Cid: inline(make([]byte, 500_000))}
	check(draft.Sign(c.key))
	if ad := c.decode(draft); ad.Previous != c.head || !errors.Is(ad.Verify(), ErrLimit) {
		t.Fatalf("got %s, %v", ad.Previous, ad.Verify())
	}
}

func TestADigestOver128BytesIsIgnored(t *testing.T) {
	c := newChain(cid.DagCBOR)
	var all []multihash.Multihash
	for _, size := range []int{129, 127, 20_000, 128} {
		all = append(all, must(multihash.Sum(make([]byte, size), multihash.IDENTITY, -1)))
	}
	// The others keep their places.
	if piece := must(c.serve(t).Entries(c.chunks(all, len(all)), Retry).Read(t.Context(), nil)); !sameHashes(piece.Hashes, []multihash.Multihash{all[1], all[1], all[1], all[3]}) {
		t.Fatalf("got %d hashes", len(piece.Hashes))
	}
	if piece := must(c.serve(t).Entries(c.chunks(all[:1], 1), Retry).Read(t.Context(), nil)); len(piece.Hashes) > 0 {
		t.Fatal("a long digest is kept if it is alone")
	}
}
