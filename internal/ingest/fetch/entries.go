package fetch

import (
	"context"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Cursor is a place in an advertisement's entries. It is opaque, usually
// under 50 bytes, and can be stored. The empty Cursor is the start.
type Cursor []byte

const cursorVersion = 1

// place is a decoded Cursor. It has a chunk or a path, never both.
type place struct {
	blocks uint64   // read so far
	chunk  cid.Cid  // the next chunk of a list
	path   []uint32 // the next node of a HAMT: which child to take at each level
}

func (p place) cursor() Cursor {
	c := codec.AppendUint(Cursor{cursorVersion}, p.blocks)
	return codec.AppendUints(codec.AppendBytes(c, p.chunk.KeyString()), p.path)
}

var errCursor = fmt.Errorf("%w: not a cursor into these entries", ErrMalformed)

func readCursor(c Cursor) (p place, err error) {
	r := codec.NewReader(c)
	version := r.Uint64()
	p.blocks = r.Uint64()
	if chunk := r.Bytes(); chunk != nil {
		p.chunk, err = cid.Cast(chunk)
	}
	p.path = codec.List(r, codec.Uint[uint32])
	if err != nil || r.Close() != nil || version != cursorVersion || p.chunk.Defined() == (p.path != nil) {
		return place{}, errCursor
	}
	return p, nil
}

// A Piece is some of an advertisement's hashes. The caller owns it.
type Piece struct {
	// Hashes are well-formed multihashes with digests of up to 128 bytes; others are dropped. They may be none,
	// may repeat, and share their memory.
	Hashes []multihash.Multihash
	// Next is where the piece after this one starts. It is empty after the last.
	Next Cursor
}

// An EntryReader reads one advertisement's entries, which are a list of chunks
// or a HAMT. It is not safe for concurrent use.
type EntryReader struct {
	client *Client
	root   cid.Cid
	effort Effort
	// trail holds the HAMT node last visited at each depth, which saves fetching it again.
	trail [maxNesting]branch
}

// Entries returns a reader of the entries under root, which is a link or an EntriesName.
func (c *Client) Entries(root cid.Cid, effort Effort) *EntryReader {
	return &EntryReader{client: c, root: root, effort: effort}
}

// Read returns the piece at a cursor. A root and a cursor always give the same piece.
func (r *EntryReader) Read(ctx context.Context, at Cursor) (piece Piece, err error) {
	if id, ok := inlinedIn(r.root); ok {
		ad, err := r.client.Advertisement(ctx, id)
		if err != nil {
			return Piece{}, err
		}
		r.root = ad.Entries
	}
	p := place{chunk: r.root}
	if len(at) > 0 {
		p, err = readCursor(at)
		if err != nil {
			return Piece{}, err
		}
	}
	if p.blocks >= MaxEntryBlocks {
		return Piece{}, fmt.Errorf("%w: an advertisement's entries may take %d blocks", ErrLimit, MaxEntryBlocks)
	}
	if g := r.client.interrupted.take(r.root, at); g != nil {
		piece, err = r.readHAMT(ctx, g)
	} else if p.path != nil {
		piece, err = r.readHAMT(ctx, &gathering{root: r.root, from: string(at), next: p, left: pieceNodes})
	} else {
		piece, err = r.readChunk(ctx, p)
	}
	piece.Hashes = wellFormed(piece.Hashes)
	return piece, err
}

func (r *EntryReader) readChunk(ctx context.Context, p place) (Piece, error) {
	block, err := r.chunk(ctx, p.chunk)
	if err != nil {
		return Piece{}, err
	}
	defer block.release()
	chunk, scanned := scanChunk(p.chunk, block.data)
	if !scanned {
		if err := block.forTree(ctx); err != nil {
			return Piece{}, err
		}
		chunk, err = decodeChunk(p.chunk, block.data)
	}
	if err != nil {
		if p.blocks == 0 && isHAMT(p.chunk, block.data) {
			return r.startHAMT(ctx, block)
		}
		return Piece{}, err
	}
	block.release()
	next := place{blocks: p.blocks + 1, chunk: cidOf(chunk.Next)}
	if !isInline(next.chunk) { // a cursor is stored, and must show no content hash
		return Piece{Hashes: chunk.Entries, Next: next.chunkCursor()}, nil
	}
	rest, err := r.readChunk(ctx, next)
	if err != nil {
		return Piece{}, err
	}
	return Piece{Hashes: append(chunk.Entries, rest.Hashes...), Next: rest.Next}, nil
}

// chunkCursor returns the cursor of a place in a list, or nil if that is past its end.
func (p place) chunkCursor() Cursor {
	if !p.chunk.Defined() || p.chunk.Equals(schema.NoEntries.Cid) {
		return nil
	}
	return p.cursor()
}

// wellFormed drops what is no multihash. In place of a LongDigest it repeats another hash, since
// the catalog keeps places within pieces, and release ab2859b0 counted such digests in those.
func wellFormed(hashes []multihash.Multihash) []multihash.Multihash {
	hashes = slices.DeleteFunc(hashes, notMultihash)
	usable := slices.IndexFunc(hashes, func(h multihash.Multihash) bool { return !LongDigest(h) })
	if usable < 0 {
		return nil
	}
	for i, h := range hashes {
		if LongDigest(h) {
			hashes[i] = hashes[usable]
		}
	}
	return hashes
}

// LongDigest reports whether h has a digest so long that IPNI's specification has it ignored.
func LongDigest(h multihash.Multihash) bool {
	if len(h) <= maxDigestSize {
		return false
	}
	decoded, err := multihash.Decode(h)
	return err == nil && decoded.Length > maxDigestSize
}

func notMultihash(h multihash.Multihash) bool {
	if len(h) >= 2 && h[0] < 0x80 && h[1] < 0x80 { // code and length take a byte each
		return int(h[1]) != len(h)-2
	}
	_, err := multihash.Cast(h)
	return err != nil
}
