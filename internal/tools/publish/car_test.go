package publish

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type block struct {
	id   cid.Cid
	data []byte
}

func newBlock(codec uint64, data []byte) block {
	return block{must(cid.V1Builder{Codec: codec, MhType: multihash.SHA2_256}.Sum(data)), data}
}

// smallDAG returns a DAG-PB root, a DAG-JSON node under it, and that node's two leaves.
func smallDAG() []block {
	a, b := newBlock(cid.Raw, []byte("a")), newBlock(cid.Raw, make([]byte, 200))
	node := newBlock(cid.DagJSON, fmt.Appendf(nil, `[{"/":%q},{"/":%q},{"/":"bafkqaatbbi"}]`, a.id, b.id))
	link := append([]byte{1<<3 | 2, byte(node.id.ByteLen())}, node.id.Bytes()...)
	return []block{newBlock(cid.DagProtobuf, append([]byte{2<<3 | 2, byte(len(link))}, link...)), node, a, b}
}

func writeCAR(t testing.TB, root cid.Cid, blocks []block, options ...car.Option) []byte {
	file := must(os.Create(filepath.Join(t.TempDir(), "car")))
	defer file.Close()
	w := must(storage.NewWritable(file, []cid.Cid{root}, options...))
	for _, b := range blocks {
		must(0, w.Put(t.Context(), b.id.KeyString(), b.data))
	}
	must(0, w.Finalize())
	return must(os.ReadFile(file.Name()))
}

func hashesIn(data []byte, partial bool) (hashes []multihash.Multihash, err error) {
	for hash, err := range ReadCAR(bytes.NewReader(data), partial) {
		if err != nil {
			return hashes, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

func TestACARIsReadWholeOrRefused(t *testing.T) {
	dag := smallDAG()
	rootLast := slices.Clone(dag)
	slices.Reverse(rootLast)
	for name, tc := range map[string]struct {
		blocks  []block
		options []car.Option
	}{
		"version 1":    {dag, []car.Option{car.WriteAsCarV1(true)}},
		"root last":    {rootLast, []car.Option{car.WriteAsCarV1(true)}},
		"version 2":    {dag, nil},
		"with padding": {dag, []car.Option{car.UseDataPadding(13), car.UseIndexPadding(7), car.UseIndexCodec(multicodec.CarIndexSorted)}},
	} {
		data := writeCAR(t, dag[0].id, tc.blocks, tc.options...)
		for _, zeros := range []int{0, 1, 100_000, 127<<4 - len(data), 127<<10 - len(data), 1<<17 - len(data)} {
			needsPartial := (zeros == 1 || zeros == 100_000) && !bytes.HasPrefix(data, car.Pragma)
			got, err := hashesIn(append(slices.Clone(data), make([]byte, zeros)...), needsPartial)
			if err != nil || !slices.EqualFunc(got, tc.blocks, func(h multihash.Multihash, b block) bool { return bytes.Equal(h, b.id.Hash()) }) {
				t.Errorf("%s and %d zeros: got %v, %v", name, zeros, got, err)
			}
		}
		for size := range data {
			if _, err := hashesIn(data[:size], false); err == nil {
				t.Errorf("%s: the first %d of %d bytes passed", name, size, len(data))
			}
		}
		data[bytes.Index(data, dag[1].data)]++
		if _, err := hashesIn(data, false); err == nil {
			t.Errorf("%s: a damaged block passed", name)
		}
	}
}

func TestPartsOfADAG(t *testing.T) {
	dag := smallDAG()
	part := writeCAR(t, dag[0].id, dag[:2], car.WriteAsCarV1(true))
	if _, err := hashesIn(part, false); !errors.Is(err, ErrIncomplete) {
		t.Errorf("a part that may have been cut gave %v", err)
	}
	padded := append(slices.Clone(part), 0)
	if _, err := hashesIn(padded, false); !errors.Is(err, ErrIncomplete) {
		t.Errorf("a padded part gave %v", err)
	}
	if got, err := hashesIn(padded, true); len(got) != 2 || err != nil {
		t.Errorf("a padded part that is meant as one gave %v, %v", got, err)
	}
	if got, err := hashesIn(part, true); len(got) != 2 || err != nil {
		t.Errorf("a part that is meant as one gave %v, %v", got, err)
	}
	for name, data := range map[string][]byte{
		"version 2":     writeCAR(t, dag[0].id, dag[:2]),
		"empty root":    writeCAR(t, newBlock(cid.Raw, nil).id, dag[:2], car.WriteAsCarV1(true)),
		"identity root": writeCAR(t, cid.MustParse("bafkqaaa"), dag[:2], car.WriteAsCarV1(true)),
	} {
		if got, err := hashesIn(data, false); len(got) != 2 || err != nil {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	if _, err := hashesIn(slices.Concat(part, make([]byte, 100_000), part), true); err == nil || !strings.Contains(err.Error(), "more data") {
		t.Errorf("blocks behind the padding gave %v", err)
	}
}

func TestLinksInsideAnInlinedBlockAreChecked(t *testing.T) {
	dag := smallDAG()
	inlined := must(cid.V1Builder{Codec: cid.DagProtobuf, MhType: multihash.IDENTITY}.Sum(dag[0].data))
	above := newBlock(cid.DagJSON, fmt.Appendf(nil, `{"/":%q}`, inlined))
	for root, blocks := range map[cid.Cid][]block{inlined: dag[1:], above.id: append([]block{above}, dag[1:]...)} {
		for n := range len(blocks) + 1 {
			if _, err := hashesIn(writeCAR(t, root, blocks[:n], car.WriteAsCarV1(true)), false); errors.Is(err, ErrIncomplete) != (n < len(blocks)) {
				t.Errorf("%d of the %d blocks under %s gave %v", n, len(blocks), root, err)
			}
		}
	}
}

func TestABlockInlinedInALongCIDIsNotAdvertised(t *testing.T) {
	dag := smallDAG()
	for size, want := range map[int]int{128: len(dag) + 1, 129: len(dag)} {
		inlined := block{must(cid.V1Builder{Codec: cid.Raw, MhType: multihash.IDENTITY}.Sum(make([]byte, size))), make([]byte, size)}
		if got := must(hashesIn(writeCAR(t, dag[0].id, append(dag, inlined), car.StoreIdentityCIDs(true)), false)); len(got) != want {
			t.Errorf("with %d bytes, got %d hashes", size, len(got))
		}
	}
}

func TestJoinedCARsAreRefused(t *testing.T) {
	dag := smallDAG()
	v2 := writeCAR(t, dag[0].id, dag)
	var header car.Header
	must(header.ReadFrom(bytes.NewReader(v2[car.PragmaSize:])))
	unknown := slices.Clone(v2)
	unknown[header.IndexOffset]++
	unknown[header.IndexOffset]++
	forms := [][]byte{writeCAR(t, dag[0].id, dag, car.WriteAsCarV1(true)), v2, unknown}
	for i, first := range forms {
		if _, err := hashesIn(first, false); err != nil {
			t.Errorf("form %d alone gave %v", i, err)
		}
		for j, second := range forms {
			for _, zeros := range []int{0, 5000} {
				if _, err := hashesIn(slices.Concat(first, make([]byte, zeros), second), true); err == nil {
					t.Errorf("forms %d and %d passed with %d zeros between", i, j, zeros)
				}
			}
		}
	}
}

func FuzzReadCAR(f *testing.F) {
	dag := smallDAG()
	f.Add(writeCAR(f, dag[0].id, dag))
	f.Add(writeCAR(f, dag[0].id, dag, car.WriteAsCarV1(true)))
	f.Fuzz(func(t *testing.T, data []byte) {
		defer fuzzing.Bound(t, len(data))()
		hashes, _ := hashesIn(data, false)
		for _, hash := range hashes {
			if !bytes.Contains(data, hash) {
				t.Errorf("%s is not in the file", hash)
			}
		}
	})
}

func TestAnUnfinishedDownloadOfFullLengthIsRefused(t *testing.T) {
	dag := smallDAG()
	blocks := append(slices.Clone(dag), newBlock(cid.Raw, []byte("unlinked")))
	for _, root := range []cid.Cid{dag[0].id, dag[2].id, cid.MustParse("bafkqaaa")} {
		for form, option := range []car.Option{car.WriteAsCarV1(true), car.UseIndexCodec(multicodec.CarIndexSorted), car.UseIndexPadding(7)} {
			data := writeCAR(t, root, blocks, option)
			must(hashesIn(data, false))
			// Nothing shows zeros in the last offset of an index but their place, and they cost no block.
			for size := range len(bytes.TrimRight(data, "\x00")) - map[int]int{1: 1, 2: 1}[form] {
				if got, err := hashesIn(slices.Concat(data[:size], make([]byte, len(data)-size)), false); err == nil {
					t.Errorf("form %d under %s: %d of %d bytes and then zeros passed, with %d blocks", form, root, size, len(data), len(got))
				}
			}
		}
	}
}

func TestAPieceThatEndsInZerosMustHoldAWholeDAG(t *testing.T) {
	dag := smallDAG()
	for _, root := range []cid.Cid{dag[0].id, cid.MustParse("bafkqaaa")} {
		data := writeCAR(t, root, dag[:2], car.WriteAsCarV1(true))
		piece := append(data, make([]byte, 1016-len(data))...)
		if _, err := hashesIn(piece, false); !errors.Is(err, ErrIncomplete) {
			t.Errorf("under %s: got %v", root, err)
		}
		if got, err := hashesIn(piece, true); len(got) != 2 || err != nil {
			t.Errorf("under %s, meant as a part: got %v, %v", root, got, err)
		}
	}
}
