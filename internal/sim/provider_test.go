package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// keptContext is never removed, so its entries can never be superseded.
const keptContext = "kept"

// Few hashes and context IDs, so that providers and advertisements keep meeting in them.
var (
	contextIDs = []string{"a", "b", "c", keptContext}
	contents   = func() (hashes []multihash.Multihash) {
		for i := range 24 {
			hashes = append(hashes, hashOf(fmt.Sprint("content ", i)))
		}
		return hashes
	}()
)

func hashOf(text string) multihash.Multihash {
	h, _ := multihash.Sum([]byte(text), multihash.SHA2_256, -1)
	return h
}

// A provider makes a random chain, and models what the index should say of it.
type provider struct {
	id      peer.ID
	chain   []advertisement
	place   map[cid.Cid]int
	entries map[cid.Cid][][]int // pieces, of indexes into contents
	links   []cid.Cid
	// failed holds the pieces that have been lost on their way.
	failed map[string]bool

	addr     string
	contexts map[string]*holding
	// stages holds a listing for every point at which the chain can be cut: after
	// an advertisement, or after one of its entries.
	stages []string
	// reset is set once the operator has asked for its entries to be fetched again.
	reset bool
	// denied is set once the operator may have denied it. Its advertisements are not acknowledged while that holds.
	denied bool
	// hidden is whether that is what a status last said.
	hidden bool
}

type advertisement struct {
	wire.Ad
	stage int // the first that has all of it
}

type holding struct {
	metadata string
	contents map[int]bool
}

func newProvider(n int) *provider {
	return &provider{
		id: peer.ID(hashOf(fmt.Sprint("provider ", n))), place: map[cid.Cid]int{}, entries: map[cid.Cid][][]int{},
		contexts: map[string]*holding{}, stages: []string{""}, failed: map[string]bool{},
	}
}

// line is what a reader learns from one entry. A listing is all of a provider's lines, sorted.
func line(content int, contextID, metadata, addr string) string {
	return fmt.Sprintf("%d in %s with %s at %s; ", content, contextID, metadata, addr)
}

func listing(lines []string) string {
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func (p *provider) endStage() {
	var lines []string
	for id, h := range p.contexts {
		for content := range h.contents {
			lines = append(lines, line(content, id, h.metadata, p.addr))
		}
	}
	p.stages = append(p.stages, listing(lines))
}

// wholeStage returns the last stage up to stage at which no advertisement is half done.
func (p *provider) wholeStage(stage int) (whole int) {
	for _, ad := range p.chain {
		if ad.stage <= stage {
			whole = ad.stage
		}
	}
	return whole
}

func (p *provider) head() cid.Cid {
	if len(p.chain) == 0 {
		return cid.Undef
	}
	return p.chain[len(p.chain)-1].CID
}

// advertise adds, extends, updates or removes a context.
func (p *provider) advertise(w *world.World) {
	n, id := len(p.chain), world.Pick(w, contextIDs)
	if n == 0 || w.Chance(0.05) {
		p.addr = fmt.Sprint("/ip4/192.0.2.1/tcp/", n+1)
	}
	p.advertiseFor(w, id, id != keptContext && w.Chance(0.35))
}

// advertiseFor removes a context, or else adds, extends or updates it.
func (p *provider) advertiseFor(w *world.World, id string, remove bool) {
	n := len(p.chain)
	ad := wire.Ad{
		CID:      cid.NewCidV1(cid.DagCBOR, hashOf(fmt.Sprint(p.id, n))),
		Provider: p.id, Signer: p.id, Addrs: []string{p.addr}, ContextID: []byte(id), Remove: remove,
	}
	if ad.Remove {
		delete(p.contexts, id)
		p.endStage()
	} else {
		p.add(w, &ad)
	}
	p.place[ad.CID], p.chain = n, append(p.chain, advertisement{ad, len(p.stages) - 1})
}

func (p *provider) add(w *world.World, ad *wire.Ad) {
	h := p.contexts[string(ad.ContextID)]
	fresh := h == nil
	if fresh {
		h = &holding{contents: map[int]bool{}}
		p.contexts[string(ad.ContextID)] = h
	}
	if fresh || w.Chance(0.3) {
		h.metadata = fmt.Sprint("metadata ", len(p.chain))
	}
	ad.Metadata = []byte(h.metadata)
	if !fresh && w.Chance(0.15) {
		p.endStage()
		return
	}
	ad.Entries = p.link(w)
	for _, content := range slices.Concat(p.entries[ad.Entries]...) {
		h.contents[content] = true
		p.endStage()
	}
}

// link returns new entries, or some that were advertised lately.
func (p *provider) link(w *world.World) cid.Cid {
	if len(p.links) > 0 && w.Chance(0.3) {
		return world.Pick(w, p.links[max(len(p.links)-3, 0):])
	}
	pieces := make([][]int, 1+w.Rand.IntN(3))
	for i := range pieces {
		pieces[i] = []int{w.Rand.IntN(len(contents)), w.Rand.IntN(len(contents))}
	}
	link := cid.NewCidV1(cid.DagCBOR, hashOf(fmt.Sprint(pieces)))
	p.links, p.entries[link] = append(p.links, link), pieces
	return link
}

// removes reports whether a context that got these entries is removed further on in the chain.
func (p *provider) removes(entries cid.Cid) bool {
	filled := map[string]bool{}
	for _, ad := range p.chain {
		id := string(ad.ContextID)
		if ad.Remove && filled[id] {
			return true
		}
		filled[id] = filled[id] || ad.Entries == entries
	}
	return false
}

// A source is a provider as one worker reaches it, through the world's weather.
type source struct {
	*provider
	w     *world.World
	tasks *tasks
}

func (s source) travel() error {
	s.tasks.sleep(s.w.Upto(10*time.Millisecond + s.w.Weather.Delay))
	if s.w.Chance(s.w.Weather.Loss) {
		return fetch.ErrUnreachable
	}
	return nil
}

func (source) Offer(*wire.Progress, []string)                {}
func (source) Walk(cid.Cid)                                  {}
func (source) Follow(cid.Cid, bool)                          {}
func (source) FromStranger(cid.Cid) bool                     { return false }
func (source) AllHeard() bool                                { return true }
func (source) ManyAddrs() bool                               { return false }
func (source) Uncached(cid.Cid) error                        { return nil }
func (source) MayFork(context.Context, cid.Cid, bool) bool   { return true }
func (source) Addrs() (_, _ []string)                        { return nil, nil }
func (source) OtherHeads(context.Context, cid.Cid) []cid.Cid { return nil }

func (s source) Head(context.Context, cid.Cid) (cid.Cid, error) {
	head := s.head()
	if err := s.travel(); err != nil {
		return cid.Undef, err
	}
	return head, nil
}

func (s source) Advertisement(_ context.Context, id cid.Cid) (ahead.Link, error) {
	n := s.place[id]
	link := ahead.Link{Size: 300, Verify: func() wire.Ad { return s.chain[n].Ad }}
	if n > 0 {
		link.Previous = s.chain[n-1].CID
	}
	return link, s.travel()
}

func (s source) Entries(root cid.Cid, _ fetch.Effort) round.ReadEntries {
	return func(_ context.Context, at fetch.Cursor) (piece fetch.Piece, err error) {
		n := len(at)
		if s.w.Chance(0.02) {
			s.tasks.sleep(300 * time.Millisecond) // long enough for the step to end in the middle of the entries
		}
		// Entries that the chain goes on to remove fail just once: a lasting failure would supersede them, and a passing one must not.
		if err, at := s.travel(), fmt.Sprint(root, n); err != nil && (!s.failed[at] || !s.removes(root)) {
			s.failed[at] = true
			return piece, err
		}
		for _, content := range s.entries[root][n] {
			piece.Hashes = append(piece.Hashes, contents[content])
		}
		if n+1 < len(s.entries[root]) {
			piece.Next = make(fetch.Cursor, n+1)
		}
		return piece, nil
	}
}

func (s source) Serves(ctx context.Context, ad cid.Cid) error {
	_, err := s.Advertisement(ctx, ad)
	return err
}
