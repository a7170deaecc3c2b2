package fetch

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	hamt "github.com/ipld/go-ipld-adl-hamt"
	ipldschema "github.com/ipld/go-ipld-prime/schema"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

// hamt stores a set with the library that providers use for it.
func (c *chain) hamt(all []multihash.Multihash) cid.Cid {
	builder := hamt.NewBuilder(hamt.Prototype{BitWidth: 3, BucketSize: 2}).WithLinking(c.links, c.prefix)
	set := must(builder.BeginMap(0))
	for _, h := range all {
		check(set.AssembleKey().AssignBytes(h))
		check(set.AssembleValue().AssignBool(true))
	}
	check(set.Finish())
	return c.put(hamt.Build(builder).Substrate().(ipldschema.TypedNode).Representation())
}

func sorted(all []multihash.Multihash) []multihash.Multihash {
	return slices.SortedFunc(slices.Values(all), func(a, b multihash.Multihash) int { return bytes.Compare(a, b) })
}

func TestEntriesResumeFromEveryCursor(t *testing.T) {
	good := append(hashes(1200), must(multihash.Sum(make([]byte, 128), multihash.IDENTITY, -1)), must(multihash.Sum(nil, multihash.BLAKE2B_MAX, -1)))
	all := append(slices.Clone(good), good[0][:20], multihash.Multihash{0xff, 0xff})
	for name, codec := range codecs {
		c := newChain(codec)
		for layout, root := range map[string]cid.Cid{"chunks": c.chunks(all, 100), "hamt": c.hamt(all)} {
			t.Run(name+" "+layout, func(t *testing.T) {
				client := c.serve(t)
				reader := client.Entries(root, Retry)
				var got []multihash.Multihash
				pieces := 0
				for at := Cursor(nil); pieces == 0 || len(at) > 0; pieces++ {
					piece, resumed := must(reader.Read(t.Context(), at)), must(client.Entries(root, Retry).Read(t.Context(), at))
					if !sameHashes(piece.Hashes, resumed.Hashes) || !bytes.Equal(piece.Next, resumed.Next) {
						t.Fatalf("piece %d differs in a new reader", pieces)
					}
					got, at = append(got, piece.Hashes...), piece.Next
				}
				if pieces < 3 || !sameHashes(sorted(got), sorted(good)) {
					t.Fatalf("%d pieces gave %d hashes of %d", pieces, len(got), len(good))
				}
			})
		}
	}
}

func TestEntriesPastALimit(t *testing.T) {
	c := newChain(cid.DagJSON)
	deep := c.putBytes([]byte(`[{"/":{"bytes":""}},[]]`))
	node := func() string { return `[{"/":{"bytes":""}},[{"/":"` + deep.String() + `"}]]` }
	for range maxNesting {
		deep = c.putBytes([]byte(node()))
	}
	chunk := c.chunks(hashes(1), 1)
	cbor := newChain(cid.DagCBOR)
	crowded := cbor.chunks(make([]multihash.Multihash, MaxChunkHashes+1), MaxChunkHashes+1)
	c.store.Bag[crowded.KeyString()] = cbor.get(crowded)
	for name, tc := range map[string]struct {
		root cid.Cid
		at   Cursor
	}{
		"depth":  {root: c.putBytes([]byte(`{"hamt":` + node() + `}`))},
		"size":   {root: c.putBytes(make([]byte, MaxChunkSize+1))},
		"hashes": {root: crowded},
		"blocks": {chunk, place{blocks: MaxEntryBlocks, chunk: chunk}.cursor()},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := c.serve(t).Entries(tc.root, Retry).Read(t.Context(), tc.at)
			wantKind(t, err, ErrLimit)
		})
	}
}

func TestHAMTGetsThroughARateLimit(t *testing.T) {
	readHAMTInBursts(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "60")
		w.WriteHeader(http.StatusTooManyRequests)
	})
}

func TestAHAMTGoesOnAfterAnyRefusal(t *testing.T) {
	for _, code := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusOK} {
		readHAMTInBursts(t, status(code))
	}
}

func readHAMTInBursts(t *testing.T, refuse http.HandlerFunc) {
	c, all := newChain(cid.DagCBOR), hashes(1200)
	c.extend()
	root := c.hamt(all)
	synctest.Test(t, func(t *testing.T) {
		s := newSites(t, c, 1)
		want := must(s.Entries(root, Retry).Read(t.Context(), nil))
		var left atomic.Int32
		s.set(0, func(w http.ResponseWriter, r *http.Request) {
			if left.Add(-1) >= 0 {
				c.at(adPath)(w, r)
				return
			}
			refuse(w, r)
		})
		for range 6 {
			left.Store(20)
			if got, err := s.Entries(root, Retry).Read(t.Context(), nil); err == nil {
				if !sameHashes(got.Hashes, want.Hashes) || !bytes.Equal(got.Next, want.Next) {
					t.Error("the piece differs from one that was read in one go")
				}
				return
			}
			time.Sleep(time.Minute)
		}
		t.Errorf("%d nodes were not read in 120 requests", pieceNodes)
	})
}

func TestHAMTReaderHoldsLittle(t *testing.T) {
	c := newChain(cid.DagJSON)
	node := func(element string, times int) string {
		return `[{"/":{"bytes":""}},[` + strings.Repeat(element+",", times-1) + element + `]]`
	}
	to := func(block string) string { return `{"/":"` + c.putBytes([]byte(block)).String() + `"}` }
	read := func(root string) (Piece, error) {
		return c.serve(t).Entries(c.putBytes([]byte(`{"hamt":`+root+`}`)), Retry).Read(t.Context(), nil)
	}
	key := base64.RawStdEncoding.EncodeToString(inline(make([]byte, 500_000)).Hash())
	if piece := must(read(node(to(node(`[[{"/":{"bytes":"`+key+`"}},true]]`, 1)), 20))); len(piece.Hashes) > 5 || len(piece.Next) == 0 {
		t.Errorf("a piece has %d keys of 500 kB", len(piece.Hashes))
	}
	wide := node("[]", 1)
	for range 6 {
		wide = node(to(wide), 12_000)
	}
	_, err := read(wide)
	wantKind(t, err, ErrLimit)
}

// The client has no address, so no input leads to a request.
func FuzzHAMT(f *testing.F) {
	for _, codec := range codecs {
		c := newChain(codec)
		f.Add(codec == cid.DagCBOR, c.get(c.hamt(hashes(14))), []byte(place{blocks: 1, path: []uint32{0, 1}}.cursor()))
	}
	client := localNetwork(f).Client(newIdentity(1).id)
	f.Fuzz(func(t *testing.T, cbor bool, root, cursor []byte) {
		defer fuzzing.Bound(t, len(root))()
		reader := client.Entries(linkFor(cbor), Retry)
		_, _ = reader.startHAMT(t.Context(), body{data: root})
		if piece, err := reader.Read(t.Context(), cursor); err == nil && len(piece.Next) > 0 {
			must(readCursor(piece.Next))
		}
	})
}
