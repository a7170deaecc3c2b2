// Package batch is the wire format of the optional request by which a publisher sends many blocks at once.
// docs/providers.md defines it.
package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"strconv"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/outside"
)

// A publisher offers batches by setting Header to Version in its answer with the head.
const (
	Header  = "Hushdex-Batch"
	Version = "1"
)

const (
	// Name is the last element of the request's path, which is beside that of the head.
	Name = "batch"

	// MaxAds bounds the advertisements of one request.
	MaxAds = 4096
	// MaxEntries bounds its entries blocks, so that the URL fits in the 8 KiB that proxies usually allow.
	MaxEntries = 64
	// MaxSize bounds an answer.
	MaxSize = 1 << 20
)

// A Request asks either for a stretch of the chain, or for some entries blocks.
type Request struct {
	// The stretch goes back from From, has at most Limit advertisements, and ends before Until, which is optional.
	From, Until cid.Cid
	Limit       int

	Entries []cid.Cid
}

// Query returns the request as the query of a URL.
func (r Request) Query() string {
	if len(r.Entries) > 0 {
		names := make([]string, len(r.Entries))
		for i, id := range r.Entries {
			names[i] = id.String()
		}
		return "entries=" + strings.Join(names, ",")
	}
	query := fmt.Sprintf("from=%s&limit=%d", r.From, r.Limit)
	if r.Until.Defined() {
		query += "&until=" + r.Until.String()
	}
	return query
}

// ParseRequest reads what Query has written.
func ParseRequest(query url.Values) (r Request, err error) {
	if query.Has("entries") == query.Has("from") {
		return r, errors.New("give either from or entries")
	}
	if query.Has("entries") {
		r.Entries, err = parseEntries(query.Get("entries"))
		return r, err
	}
	if r.From, err = outside.Link(query.Get("from")); err != nil {
		return r, fmt.Errorf("from: %w", err)
	}
	if query.Has("until") {
		if r.Until, err = outside.Link(query.Get("until")); err != nil {
			return r, fmt.Errorf("until: %w", err)
		}
	}
	if r.Limit, err = strconv.Atoi(query.Get("limit")); err != nil || r.Limit < 1 || r.Limit > MaxAds {
		return r, fmt.Errorf("limit must be from 1 to %d", MaxAds)
	}
	return r, nil
}

func parseEntries(list string) (ids []cid.Cid, err error) {
	for name := range strings.SplitSeq(list, ",") {
		if len(ids) == MaxEntries {
			return nil, fmt.Errorf("entries may list %d CIDs", MaxEntries)
		}
		id, err := outside.Link(name)
		if err != nil {
			return nil, fmt.Errorf("entries: %w", err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

const lengthSize = 4

// Size returns what a block takes in an answer.
func Size(block []byte) int { return lengthSize + len(block) }

// Append adds a block to an answer. An empty one stands for a block that is left out.
func Append(answer, block []byte) []byte {
	return append(binary.BigEndian.AppendUint32(answer, uint32(len(block))), block...)
}

// Blocks yields the whole blocks of an answer, with their places. They share its memory.
func Blocks(answer []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i, rest := 0, answer; len(rest) >= lengthSize; i++ {
			end := lengthSize + uint64(binary.BigEndian.Uint32(rest))
			if end > uint64(len(rest)) || !yield(i, rest[lengthSize:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
