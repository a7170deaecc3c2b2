package publisher

import (
	"context"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/codec"
)

// A Cursor is a place in an advertisement's entries. It is opaque, usually
// under 50 bytes, and can be stored. The empty Cursor is the start.
type Cursor []byte

const cursorVersion = 1

// place is a decoded Cursor.
type place struct {
	blocks uint64  // read so far
	link   cid.Cid // the next chunk
}

func (p place) cursor() Cursor {
	return codec.AppendBytes(codec.AppendUint(Cursor{cursorVersion}, p.blocks), p.link.KeyString())
}

func readCursor(c Cursor) (p place, err error) {
	r := codec.NewReader(c)
	version := r.Uint64()
	p.blocks = r.Uint64()
	p.link, err = cid.Cast(r.Bytes())
	if err != nil || r.Close() != nil || version != cursorVersion {
		return p, fmt.Errorf("%w: not an entries cursor of version %d", ErrMalformed, cursorVersion)
	}
	return p, nil
}

// A Piece is some of an advertisement's hashes. The caller owns it.
type Piece struct {
	// Hashes are well-formed multihashes; others are dropped. They may be none,
	// may repeat, and share their memory.
	Hashes []multihash.Multihash
	// Next is where the piece after this one starts. It is empty after the last.
	Next Cursor
}

// An EntryReader reads one advertisement's entries. It is not safe for concurrent use.
type EntryReader struct {
	client *Client
	root   cid.Cid
}

// Entries returns a reader of the entries under root.
func (c *Client) Entries(root cid.Cid) *EntryReader { return &EntryReader{client: c, root: root} }

// Read returns the piece at a cursor. A root and a cursor always give the same piece.
func (r *EntryReader) Read(ctx context.Context, at Cursor) (Piece, error) {
	p := place{link: r.root}
	if len(at) > 0 {
		var err error
		if p, err = readCursor(at); err != nil {
			return Piece{}, err
		}
	}
	if p.blocks >= MaxEntryBlocks {
		return Piece{}, fmt.Errorf("%w: an advertisement's entries may take %d blocks", ErrLimit, MaxEntryBlocks)
	}
	block, err := r.client.block(ctx, p.link, request{schema: "EntryChunk", limit: MaxChunkSize})
	if err != nil {
		return Piece{}, err
	}
	chunk, err := schema.BytesToEntryChunk(p.link, block)
	if err != nil {
		return Piece{}, failure(ErrMalformed, err)
	}
	piece := Piece{Hashes: slices.DeleteFunc(chunk.Entries, notMultihash)}
	if next := cidOf(chunk.Next); next.Defined() && !next.Equals(schema.NoEntries.Cid) {
		piece.Next = place{p.blocks + 1, next}.cursor()
	}
	return piece, nil
}

func notMultihash(h multihash.Multihash) bool {
	if len(h) >= 2 && h[0] < 0x80 && h[1] < 0x80 { // code and length take a byte each
		return int(h[1]) != len(h)-2
	}
	_, err := multihash.Cast(h)
	return err != nil
}
