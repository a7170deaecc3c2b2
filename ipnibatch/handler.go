// Package ipnibatch lets an IPNI publisher send many blocks in one answer.
//
// Each advertisement names the one before it, so an index reads a backlog at one
// advertisement for each round trip. With batches, Hushdex reads thousands. Other indexers see no change.
//
// To offer them, wrap the handler that serves the chain:
//
//	publisher, err := ipnisync.NewPublisher(links, key, ipnisync.WithStartServer(false))
//	...
//	http.ListenAndServe(":3104", ipnibatch.Wrap(publisher))
//
// docs/providers.md defines the request.
package ipnibatch

import (
	"context"
	"iter"
	"net/http"
	"path"
	"strconv"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/proto/batch"
)

const (
	// MaxEntriesSize is the largest entries block that is sent in a batch. The index asks for a larger one by itself.
	MaxEntriesSize = 64 << 10
	// gatherTime is how long blocks are gathered for one answer. An index may wait for as little as a second.
	gatherTime = 250 * time.Millisecond
)

// A Source reads a publisher's blocks. Its methods are called from many goroutines.
// They report no errors: the index asks in the usual way for whatever a batch lacks.
type Source interface {
	// Advertisements yields the CID and block of newest, and then of each advertisement
	// before it. It may stop anywhere, and may use a block's memory again for the next.
	Advertisements(ctx context.Context, newest cid.Cid) iter.Seq2[cid.Cid, []byte]
	// Entries returns an entry chunk or a HAMT node, or nil. It need not read one of over MaxEntriesSize.
	Entries(ctx context.Context, id cid.Cid) []byte
}

// Wrap adds batches to a handler that serves a chain, such as go-libipni's Publisher. It gets each
// block by calling that handler with the headers of the batch's request, so any check of access in it still applies.
func Wrap(publisher http.Handler) http.Handler {
	return handler{publisher, func(r *http.Request) Source { return handlerSource{publisher, r} }}
}

// WrapSource is Wrap for a publisher that can list its chain without decoding it, which takes less CPU.
// Batches come from source alone. All other requests go to publisher.
func WrapSource(publisher http.Handler, source Source) http.Handler {
	return handler{publisher, func(*http.Request) Source { return source }}
}

type handler struct {
	publisher http.Handler
	sourceFor func(*http.Request) Source
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, name := path.Split(r.URL.Path)
	if name == "head" {
		w.Header().Set(batch.Header, batch.Version)
	}
	if name != batch.Name || r.Method != http.MethodGet {
		h.publisher.ServeHTTP(w, r)
		return
	}
	request, err := batch.ParseRequest(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	a := answer{ctx: r.Context(), due: time.Now().Add(gatherTime)}
	if request.From.Defined() {
		a.addAdvertisements(h.sourceFor(r), request)
	} else {
		a.addEntries(h.sourceFor(r), request.Entries)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Length", strconv.Itoa(len(a.body)))
	_, _ = w.Write(a.body) // fails only if the index has gone
}

// An answer is a batch that is being gathered.
type answer struct {
	ctx  context.Context
	due  time.Time
	body []byte
	// read counts the blocks that were too large to send too, so that no request makes the publisher read much.
	read int
}

func (a *answer) hasTime() bool { return a.ctx.Err() == nil && time.Now().Before(a.due) }

// count notes that a block was read, and reports whether there is room for it.
func (a *answer) count(block []byte) bool {
	a.read += batch.Size(block)
	return a.read <= batch.MaxSize
}

func (a *answer) addAdvertisements(source Source, r batch.Request) {
	left := r.Limit
	for id, block := range source.Advertisements(a.ctx, r.From) {
		if id == r.Until || !a.count(block) {
			return
		}
		a.body = batch.Append(a.body, block)
		if left--; left == 0 || !a.hasTime() {
			return
		}
	}
}

func (a *answer) addEntries(source Source, ids []cid.Cid) {
	for _, id := range ids {
		block := source.Entries(a.ctx, id)
		if !a.count(block) {
			return
		}
		if len(block) > MaxEntriesSize {
			block = nil
		}
		if a.body = batch.Append(a.body, block); !a.hasTime() {
			return
		}
	}
}
