package fetch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"
	"pgregory.net/rapid"

	_ "github.com/hushdex/hushdex/internal/platform/seeded"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

// agree fails unless ours and go-libipni both refuse a block or both give the
// same value. Our limits are the one difference allowed.
func agree[T any](t rapid.TB, link cid.Cid, block []byte, ours, theirs func(cid.Cid, []byte) (T, error)) {
	got, err := ours(link, block)
	if errors.Is(err, ErrLimit) {
		return
	}
	want, wantErr := theirs(link, block)
	if (err == nil) != (wantErr == nil) || err == nil && describe(got) != describe(want) {
		t.Fatalf("%q\nours:   %s, %v\ntheirs: %s, %v", block, describe(got), err, describe(want), wantErr)
	}
}

// describe prints nil and empty slices alike, and no pointers.
func describe(v any) string {
	if ad, ok := v.(schema.Advertisement); ok {
		extended := ad.ExtendedProvider
		ad.ExtendedProvider = nil
		return fmt.Sprintf("%v %v", any(ad), extended)
	}
	return fmt.Sprintf("%q", v)
}

func agreeOnChunk(t rapid.TB, link cid.Cid, block []byte) {
	agree(t, link, block, decodeChunk, schema.BytesToEntryChunk)
}

func agreeOnAdvertisement(t rapid.TB, link cid.Cid, block []byte) {
	agree(t, link, block, decodeAdvertisement, schema.BytesToAdvertisement)
}

func TestScannersAgreeWithTheLibrary(t *testing.T) {
	data := rapid.Custom(func(t *rapid.T) []byte {
		size := rapid.SampledFrom([]int{0, 1, 2, 23, 24, 33, 34, 255, 256, 65535, 65536}).Draw(t, "size")
		return slices.Repeat(rapid.SliceOfN(rapid.Byte(), 7, 7).Draw(t, "pattern"), size/7+1)[:size]
	})
	links := rapid.SampledFrom([]ipld.Link{schema.NoEntries, cidlink.Link{Cid: linkFor(true)}, cidlink.Link{Cid: cid.NewCidV0(hashes(1)[0])}})
	optionalLink := rapid.OneOf(links, rapid.Just[ipld.Link](nil))
	text := rapid.StringMatching(`[a-zA-Z0-9/.:%-]*`)
	rapid.Check(t, func(t *rapid.T) {
		c := newChain(rapid.SampledFrom([]uint64{cid.DagJSON, cid.DagCBOR}).Draw(t, "codec"))
		chunk := schema.EntryChunk{Next: optionalLink.Draw(t, "next")}
		for _, entry := range rapid.SliceOfN(data, 0, 4).Draw(t, "entries") {
			chunk.Entries = append(chunk.Entries, entry)
		}
		chunk.Entries = append(chunk.Entries, hashes(rapid.IntRange(0, 300).Draw(t, "hashes"))...)
		chunkLink := c.put(must(chunk.ToNode()))
		adLink := c.put(must(schema.Advertisement{
			PreviousID: optionalLink.Draw(t, "previous"), Entries: links.Draw(t, "entries"), IsRm: rapid.Bool().Draw(t, "remove"),
			Provider: text.Draw(t, "provider"), Addresses: rapid.SliceOf(text).Draw(t, "addresses"),
			Signature: data.Draw(t, "signature"), ContextID: data.Draw(t, "context"), Metadata: data.Draw(t, "metadata"),
		}.ToNode()))

		_, chunkOK := scanChunk(chunkLink, c.get(chunkLink))
		_, adOK := scanAdvertisement(adLink, c.get(adLink))
		if !chunkOK || !adOK {
			t.Fatalf("the library's own encoding missed the fast path: chunk %v, advertisement %v", chunkOK, adOK)
		}
		agreeOnChunk(t, chunkLink, c.get(chunkLink))
		agreeOnAdvertisement(t, adLink, c.get(adLink))
	})
}

func TestScannersAgreeOnEveryOneByteChange(t *testing.T) {
	for _, codec := range codecs {
		c := newChain(codec)
		c.extend()
		for link, compare := range map[cid.Cid]func(rapid.TB, cid.Cid, []byte){c.chunks(hashes(3), 2): agreeOnChunk, c.extend(): agreeOnAdvertisement} {
			block := c.get(link)
			for i := range block {
				compare(t, link, block[:i])
				compare(t, link, slices.Concat(block[:i], block[i+1:]))
				for _, b := range []byte{0, '\n', '"', ',', '=', '\\', 0x58, 0xff, block[i] + 1} {
					compare(t, link, slices.Concat(block[:i], []byte{b}, block[i:]))
					compare(t, link, slices.Concat(block[:i], []byte{b}, block[i+1:]))
				}
			}
		}
	}
}

// Byte changes rarely give a well-formed block of the wrong shape, which is
// what could make a reflective decoder panic.
func TestAnyValueInAnyPlaceGivesAtWorstAnError(t *testing.T) {
	link := `{"/":"` + linkFor(false).String() + `"}`
	const data = `{"/":{"bytes":"AA"}}`
	values := []string{"null", "true", "-1", "1.5", `"a"`, data, link, "[]", "{}", "[null]", "[[]]", "[{}]", `{"a":1}`, `{"Providers":null}`}
	for _, parts := range [][]string{
		{`{"Entries":`, `[` + data + `]`, `,"Next":`, link, `}`},
		{`{"hamt":[`, data, `,[`, link, `,[[`, data, `,`, "true", `]]]]}`},
		{`{"head":`, link, `,"topic":`, `"a"`, `,"pubkey":`, data, `,"sig":`, data, `}`},
		{`{"PreviousID":`, link, `,"Provider":`, `"a"`, `,"Addresses":`, `[]`, `,"Signature":`, data, `,"Entries":`, link,
			`,"ContextID":`, data, `,"Metadata":`, data, `,"IsRm":`, "false", `,"ExtendedProvider":`, `{"Override":true,"Providers":[]}`, `}`},
	} {
		for i := 1; i < len(parts); i += 2 {
			for _, value := range values {
				text := []byte(strings.Join(slices.Concat(parts[:i], []string{value}, parts[i+1:]), ""))
				if _, _, err := verifyHead(text, newIdentity(1).id); err == nil {
					t.Errorf("%s passed for a head", text)
				}
				for cbor, block := range map[bool][]byte{false: text, true: must(ipld.Encode(must(decodeAny(linkFor(false), text)), dagcbor.Encode))} {
					agreeOnChunk(t, linkFor(cbor), block)
					agreeOnAdvertisement(t, linkFor(cbor), block)
					_, _ = new(EntryReader).enter(0, linkFor(cbor), block)
					if ad, err := DecodeAdvertisement(linkFor(cbor), block); err == nil && ad.Verify() == nil {
						t.Errorf("%s passed for an advertisement", text)
					}
				}
			}
		}
	}
}

func TestChunkAllocationsDoNotGrowWithItsHashes(t *testing.T) {
	for name, codec := range codecs {
		c := newChain(codec)
		allocations := func(n int) float64 {
			link := c.chunks(hashes(n), n)
			return testing.AllocsPerRun(10, func() { must(decodeChunk(link, c.get(link))) })
		}
		if few, many := allocations(10), allocations(16384); many > few+2 {
			t.Errorf("%s: %v allocations for 10 hashes, %v for 16,384", name, few, many)
		}
	}
}

func FuzzChunk(f *testing.F) {
	for _, codec := range codecs {
		c := newChain(codec)
		f.Add(codec == cid.DagCBOR, c.get(c.chunks(hashes(3), 2)))
		f.Add(codec == cid.DagCBOR, c.get(c.chunks([]multihash.Multihash{{}, {0, 1, 2}}, 2)))
	}
	f.Fuzz(func(t *testing.T, cbor bool, block []byte) {
		defer fuzzing.Bound(t, len(block))()
		agreeOnChunk(t, linkFor(cbor), block)
		if _, err := multihash.Cast(block); notMultihash(block) != (err != nil) {
			t.Fatalf("as a multihash: %v", err)
		}
	})
}

func BenchmarkChunk(b *testing.B) {
	const n = 16384
	for name, codec := range codecs {
		c := newChain(codec)
		link := c.chunks(hashes(n), n)
		block := c.get(link)
		reader := c.serve(b).Entries(link, Retry)
		for step, run := range map[string]func(){
			"library": func() { must(schema.BytesToEntryChunk(link, block)) },
			"decode":  func() { must(decodeChunk(link, block)) },
			"check":   func() { check(checkBlock(link, block)) },
			"fetch":   func() { must(reader.Read(b.Context(), nil)) },
		} {
			b.Run(name+"/"+step, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/hash")
			})
		}
	}
}

func BenchmarkAdvertisement(b *testing.B) {
	for name, codec := range codecs {
		c := newChain(codec)
		c.extend()
		link, client := c.extend(), c.serve(b)
		block := c.get(link)
		ad := must(DecodeAdvertisement(link, block))
		for step, run := range map[string]func(){
			"library": func() { must(schema.BytesToAdvertisement(link, block)) },
			"scan":    func() { must(decodeAdvertisement(link, block)) },
			"decode":  func() { must(DecodeAdvertisement(link, block)) },
			"verify":  func() { check(ad.Verify()) },
			"fetch":   func() { must(client.Advertisement(b.Context(), link)) },
		} {
			b.Run(name+"/"+step, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					run()
				}
			})
		}
	}
}
