package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/multiformats/go-multihash"
)

// Most HAMT nodes hold a handful of keys, so a piece gathers several.
const (
	pieceNodes  = 64
	pieceHashes = 16384
	pieceBytes  = 2 << 20
	// maxTrailLinks bounds what a reader keeps of the nodes above it. The usual node has up to 256 links.
	maxTrailLinks = 1 << 16
	// maxInterrupted is as many as a chain reads at once after a failure.
	maxInterrupted = 4
)

// A gathering is a piece of a HAMT that is being read.
type gathering struct {
	root cid.Cid
	// from is the piece's cursor, and next is the node that follows keys.
	from  string
	next  place
	keys  []multihash.Multihash
	bytes int
	// left is how many more nodes it may take.
	left int
}

func (g *gathering) add(keys []multihash.Multihash) {
	for _, key := range keys {
		g.keys, g.bytes = append(g.keys, key), g.bytes+len(key)
	}
}

// interrupted holds the last gatherings that failed, for the next try to go on with.
// A publisher that allows fewer requests at a time than a piece has nodes could otherwise never be read.
type interrupted struct {
	mu   sync.Mutex
	kept []*gathering
}

func (i *interrupted) keep(g *gathering) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.kept = append(slices.Delete(i.kept, 0, max(len(i.kept)+1-maxInterrupted, 0)), g)
}

// take removes and returns the gathering of a piece, or nil.
func (i *interrupted) take(root cid.Cid, from Cursor) *gathering {
	i.mu.Lock()
	defer i.mu.Unlock()
	at := slices.IndexFunc(i.kept, func(g *gathering) bool { return g.root == root && g.from == string(from) })
	if at < 0 {
		return nil
	}
	g := i.kept[at]
	i.kept = slices.Delete(i.kept, at, at+1)
	return g
}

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
	g := &gathering{root: r.root, next: place{blocks: 1, path: r.after(nil)}, left: pieceNodes}
	g.add(keys)
	return r.readHAMT(ctx, g)
}

// readHAMT completes g, with parents before children.
// It does not check where a key sits: the index needs only the set of them.
func (r *EntryReader) readHAMT(ctx context.Context, g *gathering) (Piece, error) {
	for ; g.next.path != nil && g.left > 0 && g.next.blocks < MaxEntryBlocks && len(g.keys) < pieceHashes && g.bytes < pieceBytes; g.left-- {
		keys, err := r.visit(ctx, g.next.path)
		if err != nil {
			if g.left < pieceNodes {
				r.client.interrupted.keep(g)
			}
			return Piece{}, err
		}
		g.add(keys)
		g.next = place{blocks: g.next.blocks + 1, path: r.after(g.next.path)}
	}
	if g.next.path == nil {
		return Piece{Hashes: g.keys}, nil
	}
	return Piece{g.keys, g.next.cursor()}, nil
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
	links := len(children)
	for _, above := range r.trail[:depth] {
		links += len(above.children)
	}
	if links > maxTrailLinks {
		return nil, fmt.Errorf("%w: a HAMT node and those above it may have %d links", ErrLimit, maxTrailLinks)
	}
	if r.trail[depth].link != link {
		clear(r.trail[depth:])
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
