package chain

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func hash(name any) multihash.Multihash {
	h, _ := multihash.Sum(fmt.Append(nil, name), multihash.SHA2_256, -1)
	return h
}

func name(parts ...any) cid.Cid { return cid.NewCidV1(cid.DagJSON, hash(parts)) }

func peerID(name string) peer.ID { return peer.ID(hash(name)) }

type testingT interface {
	rapid.TB
	Cleanup(func())
}

// A world is a ledger, blocks that any publisher can serve, and a clock that moves only when told.
type world struct {
	*ledgertest.Catalog
	t        testingT
	fs       *vfs.MemFS
	now      time.Time
	sessions uint64
	open     bool
	keys     *repeats.KeyFiles
	sources  map[string]*source
	// recalling is set while a story only makes its blocks, since the ledger has its outcome already.
	recalling bool

	mu      sync.Mutex
	ads     map[cid.Cid]block
	entries map[cid.Cid][][]multihash.Multihash
	// failing holds the error for a block, and fetched counts requests for each.
	failing map[cid.Cid]error
	fetched map[cid.Cid]int
	// fault, if set, may fail any request.
	fault func(block cid.Cid) error
}

type block struct {
	wire.Ad
	previous cid.Cid
	unique   bool
}

func newWorld(t testingT) *world {
	return &world{
		Catalog: ledgertest.New(t, index.IPNI), t: t, fs: vfs.NewMem(), now: time.Unix(1e9, 0), open: true,
		ads: map[cid.Cid]block{}, entries: map[cid.Cid][][]multihash.Multihash{},
		failing: map[cid.Cid]error{}, fetched: map[cid.Cid]int{}, sources: map[string]*source{},
	}
}

func (w *world) Now() time.Time { return w.now }

func (w *world) Start(task func()) func() {
	task()
	return func() {}
}

func (w *world) serve(id cid.Cid) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fetched[id]++
	if w.fault != nil && w.failing[id] == nil {
		return w.fault(id)
	}
	return w.failing[id]
}

// link stores entries, each argument a chunk.
func (w *world) link(chunks ...[]int) cid.Cid {
	root := name(chunks)
	w.entries[root] = nil
	for _, chunk := range chunks {
		var hashes []multihash.Multihash
		for _, n := range chunk {
			hashes = append(hashes, hash(n))
		}
		w.entries[root] = append(w.entries[root], hashes)
	}
	return root
}

func (w *world) tryOrder(o operator.Command) (err error) {
	if !w.recalling {
		_, err = w.Client(auth.Admin).Send(w.now, &o)(context.Background())
	}
	return err
}

func (w *world) order(o operator.Command) {
	w.t.Helper()
	if err := w.tryOrder(o); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) Reindex() {
	if !w.recalling {
		w.Catalog.Reindex()
	}
}

func (w *world) refreshInStepsOf(rows uint64) {
	rules := wire.NewestRules()
	if rules.RefreshRows = rows; !w.recalling {
		w.Adopt(rules)
	}
}

func (w *world) status(ad cid.Cid) wire.AdStatus {
	status, err := w.Client(auth.Ingest).Ad(context.Background(), ad)
	if err != nil {
		w.t.Fatal(err)
	}
	return status
}

func (w *world) provider(id peer.ID) wire.ProviderStatus {
	status, err := w.Client(auth.Ingest).Provider(context.Background(), id)
	if err != nil {
		w.t.Fatal(err)
	}
	return status
}

func (w *world) wantState(want wire.State, ads ...cid.Cid) {
	w.t.Helper()
	for i, ad := range ads {
		if got := w.status(ad); got.State != want {
			w.t.Fatalf("advertisement %d is %s (%s), want %s", i, got.State, got.Reason, want)
		}
	}
}

func (w *world) find(n int) (found []string) {
	for _, r := range w.Find(hash(n)) {
		found = append(found, r.String())
	}
	slices.Sort(found)
	return found
}

func (w *world) wantFound(n int, want ...string) {
	w.t.Helper()
	if got := w.find(n); !slices.Equal(got, want) {
		w.t.Fatalf("hash %d is at %q, want %q", n, got, want)
	}
}

// A source is one publisher, and its follower.
type source struct {
	*world
	id         peer.ID
	head       cid.Cid
	otherHeads []cid.Cid
	// down is for the address in use, and otherDown for another that has only just failed.
	down, otherDown bool
	// cachedHead, if defined, is served in place of head while it is expected. cached is what Uncached says.
	cachedHead cid.Cid
	cached     error
	// othersInUse is whether otherHeads come from addresses in use.
	othersInUse bool
	// headErr, if set, is what a request for the head fails with.
	headErr error
	// paused is whether it has asked for no request.
	paused bool
	// othersCached is what Uncached says of otherHeads.
	othersCached error
	// lacks is a block that only other publishers serve.
	lacks cid.Cid
	// blame is what the other workers say, and reach what they were last told.
	blame    silence.Blame
	reach    reach.Reach
	follower *Follower
}

func (w *world) publisher(name string) *source {
	s := &source{world: w, id: peerID(name), blame: silence.BlamePublisher}
	w.sources[name] = s
	s.restart()
	return s
}

// restart gives the chain to a new follower.
func (s *source) restart() {
	s.sessions++
	s.follower = New(Config{
		Publisher: s.id, Session: s.sessions, Open: s.open, Timing: DefaultTiming,
		Sealer: s.Sealer(), Ledger: s.Client(auth.Ingest), Source: s, Runtime: s.world, Workers: s,
		Positions: func() (_, _ index.Position) { return 0, 0 }, FS: s.fs, Keys: s.keys,
	})
}

// publish puts an advertisement on top of the chain. Its provider and signer default to the publisher.
func (s *source) publish(ad wire.Ad) cid.Cid {
	if ad.Provider == "" {
		ad.Provider = s.id
	}
	if ad.Signer == "" {
		ad.Signer = ad.Provider
	}
	encoded := wire.Ads{ad}.Encode()
	encoded[0] = 7 // the version of the encoding, as in the recordings
	ad.CID = name(s.head, encoded)
	s.ads[ad.CID], s.head = block{Ad: ad, previous: s.head}, ad.CID
	return ad.CID
}

func (s *source) adding(context, metadata string, hashes ...int) wire.Ad {
	return wire.Ad{ContextID: []byte(context), Metadata: []byte(metadata), Entries: s.link(hashes)}
}

func (s *source) add(context, metadata string, hashes ...int) cid.Cid {
	return s.publish(s.adding(context, metadata, hashes...))
}

func (s *source) remove(context string) cid.Cid {
	return s.publish(wire.Ad{ContextID: []byte(context), Remove: true})
}

func (s *source) announce() error {
	if s.recalling {
		return nil
	}
	_, err := s.Client(auth.Ingest).Send(s.now, &wire.Announce{Publisher: s.id, Ad: s.head, Open: s.open})(context.Background())
	return err
}

// round runs one round, and lets the time pass that it asks for.
func (s *source) round() error {
	if s.recalling {
		return nil
	}
	s.Refresh()
	again, err := s.follower.Round(context.Background())
	s.now = s.now.Add(again)
	return err
}

// try announces the head, and runs rounds until one succeeds or the chain has surely settled.
func (s *source) try() (err error) {
	s.t.Helper()
	if err := s.announce(); err != nil {
		s.t.Fatal(err)
	}
	for range 20 {
		if err = s.round(); err == nil {
			break
		}
	}
	return err
}

func (s *source) sync() {
	s.t.Helper()
	if err := s.try(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *source) chain() wire.Publisher {
	p, err := s.Client(auth.Ingest).Publisher(context.Background(), s.id, s.open)
	if err != nil {
		s.t.Fatal(err)
	}
	return p
}

func (s *source) Report(reach reach.Reach)      { s.reach = reach }
func (*source) Heard()                          {}
func (s *source) Blame(time.Time) silence.Blame { return s.blame }

func (*source) Offer(*wire.Progress, []string) {}
func (*source) Walk(cid.Cid)                   {}
func (*source) Follow(cid.Cid, bool)           {}
func (*source) Addrs() (_, _ []string)         { return nil, nil }

func (s *source) Head(_ context.Context, expected cid.Cid) (cid.Cid, error) {
	switch {
	case s.down:
		return cid.Undef, fetch.ErrUnreachable
	case s.headErr != nil:
		return cid.Undef, s.headErr
	case s.paused:
		return cid.Undef, fetch.ErrPaused
	case expected.Defined() && expected == s.cachedHead:
		return expected, nil
	}
	return s.head, nil
}

func (s *source) MayFork(_ context.Context, head cid.Cid, announced bool) bool {
	return head == s.head || announced && !slices.Contains(s.otherHeads, head)
}

func (s *source) FromStranger(cid.Cid) bool { return !s.othersInUse }
func (s *source) AllHeard() bool            { return !s.otherDown }
func (*source) ManyAddrs() bool             { return false }

func (s *source) Uncached(head cid.Cid) error {
	if slices.Contains(s.otherHeads, head) {
		return s.othersCached
	}
	return s.cached
}

func (s *source) OtherHeads(context.Context, cid.Cid) []cid.Cid { return s.otherHeads }

func (s *source) Advertisement(_ context.Context, id cid.Cid) (ahead.Link, error) {
	b := s.ads[id]
	return ahead.Link{Previous: b.previous, Size: b.Size(), Unique: b.unique, Verify: func() wire.Ad { return b.Ad }}, s.serve(id)
}

func (s *source) Entries(root cid.Cid, _ fetch.Effort) round.ReadEntries {
	return func(_ context.Context, at fetch.Cursor) (piece fetch.Piece, err error) {
		n, id := 0, root
		if len(at) > 0 {
			n, id = int(at[0]), name(root, at[0])
		}
		if id == s.lacks {
			return piece, fetch.ErrMissing
		} else if err := s.serve(id); err != nil {
			return piece, err
		}
		piece.Hashes = s.entries[root][n]
		if n+1 < len(s.entries[root]) {
			piece.Next = fetch.Cursor{byte(n + 1)}
		}
		return piece, nil
	}
}
