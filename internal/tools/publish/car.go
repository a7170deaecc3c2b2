// Package publish is what `hushdex publish` needs beside package publisher: it reads CAR files, and shows progress.
package publish

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	dagpb "github.com/ipld/go-codec-dagpb"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/traversal"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// ErrIncomplete reports a CAR file that may lack blocks. Only its DAG shows that a CARv1, which has no length,
// was cut between two blocks. And an unfinished download of full length has zeros in place of its last blocks.
var ErrIncomplete = errors.New("the CAR file was cut short, or holds only part of its DAG")

var (
	errStopped      = errors.New("the caller stopped reading")
	errUnknownIndex = errors.New("the index is of an unknown format")
	errZeroedIndex  = errors.New("it ends in zeros")
)

// ReadCAR yields the hash of each block in a CAR file of version 1 or 2, after
// checking the block against it. It stops after the first error, which may come
// after the last block. With partial it never gives ErrIncomplete.
func ReadCAR(r io.Reader, partial bool) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		err := readCAR(bufio.NewReader(r), partial, func(hash multihash.Multihash) bool { return yield(hash, nil) })
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func readCAR(r *bufio.Reader, partial bool, yield func(multihash.Multihash) bool) error {
	if start, _ := r.Peek(car.PragmaSize); !bytes.Equal(start, car.Pragma) { // an error comes again with the next read
		return readPayload(r, !partial, false, yield)
	}
	var header car.Header
	_, _ = r.Discard(car.PragmaSize) // it is in the buffer
	if _, err := header.ReadFrom(r); err != nil {
		return fmt.Errorf("the CARv2 header: %w", err)
	}
	if err := skip(r, header.DataOffset-car.PragmaSize-car.HeaderSize); err != nil {
		return fmt.Errorf("the CAR file ends before its blocks: %w", err)
	}
	payload := &io.LimitedReader{R: r, N: int64(header.DataSize)}
	if err := readPayload(payload, !partial, true, yield); err != nil {
		return err
	}
	if payload.N > 0 {
		return fmt.Errorf("the CAR file was cut short: %d of the %d bytes of blocks that its header names are missing", payload.N, header.DataSize)
	}
	if end := header.DataOffset + header.DataSize; header.IndexOffset >= end {
		if err := skipIndex(r, header.IndexOffset-end); errors.Is(err, errUnknownIndex) {
			return skipUnknown(r)
		} else if err != nil {
			return fmt.Errorf("the CAR file was cut short, in its index: %w", err)
		}
	}
	return skipPadding(r, "its blocks and index")
}

// readPayload reads all of a CARv1. If its size is known, and blocks fill all of that, it need not hold a whole DAG.
// Zeros after the blocks count as Filecoin's padding only if they fill a piece, and the DAG shows that no block is missing.
func readPayload(payload io.Reader, wholeDAG, sized bool, yield func(multihash.Multihash) bool) error {
	unread := &io.LimitedReader{R: payload, N: math.MaxInt64}
	r := bufio.NewReader(unread)
	blocks, err := car.NewBlockReader(r)
	if err != nil {
		return fmt.Errorf("not a CAR file: %w", err)
	}
	dag := dagCheck{}
	for _, root := range blocks.Roots {
		dag.want(root)
	}
	// Tools that split a DAG into many files give each an empty root.
	rooted := len(dag) > 0
	for n := 1; ; n++ {
		switch next, err := r.Peek(1); {
		case errors.Is(err, io.EOF) && wholeDAG && rooted && !sized:
			return dag.missing()
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case next[0] == 0:
			if err := skipPadding(r, fmt.Sprint("the zeros that follow block ", n-1)); err != nil || !wholeDAG {
				return err
			} else if !rooted || !isPieceSize(uint64(math.MaxInt64-unread.N)) {
				return fmt.Errorf("%w: it has zeros after block %d, which may stand in place of more", ErrIncomplete, n-1)
			}
			return dag.missing()
		}
		block, err := blocks.Next()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("the CAR file was cut short, in block %d", n)
		} else if err != nil {
			return fmt.Errorf("block %d of the CAR file: %w", n, err)
		} else if hash := block.Cid().Prefix(); hash.MhLength == 0 && hash.MhType != multihash.IDENTITY { // which any data would match
			return fmt.Errorf("block %d of the CAR file has no digest: the file is damaged, or ends in zeros", n)
		}
		if wholeDAG && rooted {
			dag.add(block.Cid(), block.RawData())
		}
		// No index takes a long digest, and nobody looks up a CID that holds its block.
		if hash := block.Cid().Hash(); (block.Cid().Prefix().MhType != multihash.IDENTITY || !fetch.LongDigest(hash)) && !yield(hash) {
			return errStopped
		}
	}
}

// isPieceSize reports whether a Filecoin piece has that many bytes, with or without the 1 in 128 that sealing adds.
func isPieceSize(n uint64) bool {
	return bits.OnesCount64(n) == 1 || n%127 == 0 && bits.OnesCount64(n/127) == 1
}

func skipPadding(r io.Reader, after string) error {
	buf := make([]byte, 64<<10)
	for {
		n, err := r.Read(buf)
		switch {
		case bytes.Count(buf[:n], []byte{0}) < n:
			return fmt.Errorf("the CAR file has more data behind %s: it is damaged, or several files in one", after)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// skipUnknown reads an index whose length cannot be told, to the end of r. Another file behind it shows by its header.
func skipUnknown(r *bufio.Reader) error {
	const mark = "\x67version" // the key in DAG-CBOR
	for {
		window, err := r.Peek(r.Size())
		switch {
		case bytes.Contains(window, []byte(mark)):
			return errors.New("the CAR file has more data behind its index: it is several files in one")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		_, _ = r.Discard(len(window) - len(mark)) // it is in the buffer
	}
}

func skip(r io.Reader, n uint64) error {
	_, err := io.CopyN(io.Discard, r, int64(min(n, math.MaxInt64)))
	return err
}

// skipIndex reads past some padding and an index.
// The reader in go-car would allocate whatever length a damaged file names.
func skipIndex(r *bufio.Reader, padding uint64) error {
	if err := skip(r, padding); err != nil {
		return err
	}
	format, err := binary.ReadUvarint(r)
	switch multicodec.Code(format) {
	case multicodec.CarIndexSorted:
		return skipEach(r, skipBucket)
	case multicodec.CarMultihashIndexSorted:
		return skipEach(r, func(r io.Reader) error {
			if err := skip(r, 8); err != nil { // the hash function's code
				return err
			}
			return skipEach(r, skipBucket)
		})
	}
	if format < 0x80 { // every format's code has a second byte
		return cmp.Or(err, errZeroedIndex)
	}
	return cmp.Or(err, errUnknownIndex)
}

func skipEach(r io.Reader, skipOne func(io.Reader) error) error {
	var count uint32
	err := binary.Read(r, binary.LittleEndian, &count)
	if err == nil && count == 0 {
		return errZeroedIndex
	}
	for ; err == nil && count > 0; count-- {
		err = skipOne(r)
	}
	return err
}

func skipBucket(r io.Reader) error {
	var bucket struct {
		Width uint32
		Size  uint64
	}
	if err := binary.Read(r, binary.LittleEndian, &bucket); err != nil {
		return err
	}
	// Each record ends in its block's offset, which is never 0, since the header comes first.
	var lastOffset uint64
	if bucket.Size < 8 {
		return errZeroedIndex
	} else if err := skip(r, bucket.Size-8); err != nil {
		return err
	} else if err := binary.Read(r, binary.LittleEndian, &lastOffset); err != nil || lastOffset > 0 {
		return err
	}
	return errZeroedIndex
}

// A dagCheck holds the multihash of each block that was seen or linked to, and whether it was seen.
type dagCheck map[string]bool

// maxInlined bounds a block that is read from its link, since the work grows with the square of their nesting. A larger one must be in the file.
const maxInlined = 4 << 10

var linkDecoders = map[uint64]ipld.Decoder{cid.DagProtobuf: dagpb.Decode, cid.DagCBOR: dagcbor.Decode, cid.DagJSON: dagjson.Decode}

// want notes the blocks that a link needs. One that names no data needs none. One that holds its data needs those that it links to.
func (d dagCheck) want(link cid.Cid) {
	hash, err := multihash.Decode(link.Hash())
	if err == nil && hash.Code == multihash.IDENTITY && (hash.Length <= maxInlined || linkDecoders[link.Type()] == nil) {
		d.wantLinks(link.Type(), hash.Digest)
	} else if empty, _ := link.Prefix().Sum(nil); !empty.Equals(link) && !d[string(link.Hash())] {
		d[string(link.Hash())] = false
	}
}

func (d dagCheck) add(id cid.Cid, data []byte) {
	d[string(id.Hash())] = true
	d.wantLinks(id.Type(), data)
}

// wantLinks takes a block that does not decode for one without links. It is content all the same.
func (d dagCheck) wantLinks(codec uint64, data []byte) {
	decoder := linkDecoders[codec]
	if decoder == nil {
		return
	}
	node, err := ipld.Decode(data, decoder)
	if err != nil {
		return
	}
	links, _ := traversal.SelectLinks(node) // cannot fail on a decoded node
	for _, link := range links {
		d.want(link.(cidlink.Link).Cid)
	}
}

func (d dagCheck) missing() error {
	var hashes []string
	for hash, seen := range d {
		if !seen {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %d linked blocks are missing, such as %s", ErrIncomplete, len(hashes), multihash.Multihash(slices.Min(hashes)).B58String())
}
