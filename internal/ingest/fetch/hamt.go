package fetch

import (
	"context"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/multiformats/go-multihash"
)

// Most HAMT nodes hold a handful of keys, so a piece gathers several.
const (
	pieceNodes  = 64
	pieceHashes = 16384
)

// A branch is a HAMT node without its keys.
type branch struct {
	link     cid.Cid
	children []cid.Cid
}

func isHAMT(link cid.Cid, block []byte) bool {
	root, err := decodeAny(link, block)
	if err == nil {
		_, err = root.LookupByString("hamt")
	}
	return err == nil
}

func (r *EntryReader) startHAMT(ctx context.Context, root body) (Piece, error) {
	keys, err := r.enter(0, r.root, root.data)
	root.release() // before more room is waited for
	if err != nil {
		return Piece{}, err
	}
	return r.readHAMT(ctx, place{blocks: 1, path: r.after(nil)}, keys)
}

// readHAMT adds to keys those of the nodes from p on, parents before children.
// It does not check where a key sits: the index needs only the set of them.
func (r *EntryReader) readHAMT(ctx context.Context, p place, keys []multihash.Multihash) (Piece, error) {
	for end := min(p.blocks+pieceNodes, MaxEntryBlocks); p.path != nil && p.blocks < end && len(keys) < pieceHashes; {
		more, err := r.visit(ctx, p.path)
		if err != nil {
			return Piece{}, err
		}
		keys, p = append(keys, more...), place{blocks: p.blocks + 1, path: r.after(p.path)}
	}
	if p.path == nil {
		return Piece{Hashes: keys}, nil
	}
	return Piece{keys, p.cursor()}, nil
}

// visit returns the keys of the node at path, and leaves the trail leading to it.
func (r *EntryReader) visit(ctx context.Context, path []uint32) (keys []multihash.Multihash, err error) {
	if len(path) >= maxNesting {
		return nil, fmt.Errorf("%w: a HAMT may have %d levels", ErrLimit, maxNesting)
	}
	for depth, link := 0, r.root; ; depth++ {
		if depth == len(path) || r.trail[depth].link != link {
			keys, err = r.fetchNode(ctx, depth, link)
			if err != nil || depth == len(path) {
				return keys, err
			}
		}
		children := r.trail[depth].children
		if uint64(path[depth]) >= uint64(len(children)) {
			return nil, errCursor
		}
		link = children[path[depth]]
	}
}

func (r *EntryReader) fetchNode(ctx context.Context, depth int, link cid.Cid) ([]multihash.Multihash, error) {
	block, err := r.client.block(ctx, request{link: link, limit: MaxNodeSize, effort: r.effort})
	if err != nil {
		return nil, err
	}
	defer block.release()
	if err := block.forTree(ctx); err != nil {
		return nil, err
	}
	return r.enter(depth, link, block.data)
}

// after returns the path that follows the one just visited, or nil. It reuses path.
func (r *EntryReader) after(path []uint32) []uint32 {
	if len(r.trail[len(path)].children) > 0 {
		return append(path, 0)
	}
	for depth := len(path) - 1; depth >= 0; depth-- {
		path[depth]++
		if int(path[depth]) < len(r.trail[depth].children) {
			return path[:depth+1]
		}
	}
	return nil
}

// enter decodes a node onto the trail, and returns its keys. A node is
// [bitmap, elements], and an element is a link or a list of [key, value].
func (r *EntryReader) enter(depth int, link cid.Cid, block []byte) (keys []multihash.Multihash, err error) {
	node, err := decodeAny(link, block)
	if err != nil {
		return nil, err
	}
	if depth == 0 {
		node, _ = node.LookupByString("hamt") // if absent, pair refuses it
	}
	malformed := fmt.Errorf("%w: an inlined block is not a HAMT node", ErrMalformed)
	if !isInline(link) { // a reason is stored, and must show no content hash
		malformed = fmt.Errorf("%w: %s is not a HAMT node", ErrMalformed, link)
	}
	_, elements, ok := pair(node)
	if !ok || elements.Kind() != datamodel.Kind_List {
		return nil, malformed
	}
	var children []cid.Cid
	for _, element := range items(elements) {
		if child, err := element.AsLink(); err == nil {
			children = append(children, cidOf(child))
			continue
		}
		if element.Kind() != datamodel.Kind_List {
			return nil, malformed
		}
		for _, entry := range items(element) {
			key, _, ok := pair(entry)
			if !ok {
				return nil, malformed
			}
			keys = append(keys, key)
		}
	}
	r.trail[depth] = branch{link, children}
	return keys, nil
}

// pair reads a list of two, the first of them bytes.
func pair(node datamodel.Node) (first []byte, second datamodel.Node, ok bool) {
	if node == nil || node.Kind() != datamodel.Kind_List || node.Length() != 2 {
		return nil, nil, false
	}
	both := items(node)
	first, err := both[0].AsBytes()
	return first, both[1], err == nil
}

func items(list datamodel.Node) []datamodel.Node {
	all := make([]datamodel.Node, list.Length())
	for i := range all {
		all[i], _ = list.LookupByIndex(int64(i)) // a list in memory has every index
	}
	return all
}
