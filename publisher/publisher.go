// Package publisher is the provider's side of IPNI. It keeps a chain of signed advertisements in a
// folder, serves it, announces it to an index, and tells when each advertisement is acknowledged.
//
// A service opens a Publisher, serves its Handler, and keeps Run going. It then calls Add and Remove
// from any goroutine, and Wait where it needs to know that lookups show the change. A program that
// makes one change and ends, as `hushdex publish` does, calls Settle in place of Run and Wait.
package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/outside"
)

// Config describes a Publisher.
type Config struct {
	// Dir is the folder that keeps the chain. Several processes may share it, and so may `hushdex publish --dir`.
	Dir string
	// Key is the provider's. With nil, it is FolderKey(Dir).
	Key crypto.PrivKey
	// Ingest is the index's ingest URL.
	Ingest string
	// URL is where the index reaches Handler. All paths below it must be passed on, without URL's own path.
	URL string
	// Addrs are the multiaddrs at which readers get the content. They go into each change that has none of its own.
	// If the chain last gave others, Run publishes these when it starts.
	Addrs []string
	// ShareChain agrees that this index gets all that Dir has published to others. Without it, that is refused with a *Disclosure.
	ShareChain bool
	// Log gets the failures that Run rides out, and the damage that is found in Dir. With nil, it is slog.Default().
	Log *slog.Logger
}

// A Publisher publishes one provider's content to one index. It is safe for concurrent use, and holds nothing that must be closed.
type Publisher struct {
	cfg   Config
	chain *chain
	index Index
	base  url.URL
	to    *recipient
	// opened is the head that Open found, and lost the one that it gave up.
	opened, lost cid.Cid
	waiters      waiters
	withdrawals  *withdrawals
}

// Open opens or starts the chain in cfg.Dir. It asks nothing of the index.
func Open(cfg Config) (*Publisher, error) {
	index, err := NewIndex(cfg.Ingest)
	if err != nil {
		return nil, fmt.Errorf("the ingest URL: %w", err)
	}
	base, err := outside.HTTPURL(cfg.URL)
	if err != nil {
		return nil, fmt.Errorf("the publisher's URL: %w", err)
	}
	if cfg.Dir == "" {
		return nil, errors.New("a publisher needs a folder")
	}
	if cfg.Key == nil {
		if cfg.Key, _, err = FolderKey(cfg.Dir); err != nil {
			return nil, err
		}
	}
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	p := &Publisher{cfg: cfg, index: index, base: *base, to: &recipient{index: index, agreed: cfg.ShareChain}, withdrawals: newWithdrawals()}
	if p.chain, err = openChain(cfg.Dir, cfg.Key, cfg.Log); err != nil {
		return nil, err
	}
	if p.lost, err = p.chain.Repair(); err != nil {
		return nil, err
	} else if p.lost.Defined() {
		cfg.Log.Warn("the folder lacks its newest advertisement, like a copy made during a run, and goes on from the last that it has", "file", p.chain.blockPath(p.lost))
	}
	if p.opened, err = p.Head(); err != nil {
		return nil, err
	}
	if held, _ := Providers(cfg.Dir); len(held) > 0 && !slices.Contains(held, p.ID().String()) {
		cfg.Log.Warn("the folder holds only other providers' chains, so this key would start a new one", "provider", p.ID(), "others", held)
	}
	return p, nil
}

// NewIndex returns the index at an ingest URL. That may end in the announce endpoint, which other publishers are configured with.
func NewIndex(ingest string) (Index, error) {
	u, err := outside.HTTPURL(ingest)
	if err == nil {
		u.Path = strings.TrimSuffix(strings.TrimSuffix(u.Path, "/ingest/announce"), "/announce")
	}
	return Index{u}, err
}

// ID returns the provider's peer ID, which the index's operator may have to allow.
func (p *Publisher) ID() peer.ID { return p.chain.ID }

// Head returns the newest advertisement, or cid.Undef.
func (p *Publisher) Head() (cid.Cid, error) { return p.chain.Head() }

// LostHead returns the head that Open gave up because the folder lacks its block, as a copy made during a run may. It is usually cid.Undef.
func (p *Publisher) LostHead() cid.Cid { return p.lost }

// Has reports whether the folder holds a block.
func (p *Publisher) Has(block cid.Cid) bool { return p.chain.Has(block) }

// Check reads the whole chain. It fails if the folder lacks an advertisement, or the start of entries that are live.
func (p *Publisher) Check() error { return p.chain.Check() }

// Handler serves the chain to indexes, with batches.
func (p *Publisher) Handler() http.Handler { return p.chain.Handler(p.base) }

// Metadata returns a context's metadata, or nothing if it was removed. It may read the whole chain. Known is whether that names the context.
// The index has the last word on what it has acknowledged, since the folder may be an older copy. So it fails with ErrUnasked
// while the index is down. An error with known unset is the index's.
func (p *Publisher) Metadata(ctx context.Context, contextID []byte) (metadata []byte, known bool, err error) {
	return p.chain.Metadata(ctx, p.index, contextID)
}

// Deleted reports whether the index has had the chain and says that it has it no more, so that Settle must announce it again.
func (p *Publisher) Deleted(ctx context.Context) bool { return p.chain.DeletedBy(ctx, p.index) }

// Add publishes some hashes in a context, and returns the advertisement once it is on disk.
func (p *Publisher) Add(ctx context.Context, contextID, metadata []byte, hashes ...multihash.Multihash) (ad cid.Cid, err error) {
	return onlyAd(p.Publish(ctx, Change{ContextID: contextID, Metadata: metadata, Hashes: Hashes(hashes...)}))
}

// Remove withdraws a context, and returns the advertisement once it is on disk.
func (p *Publisher) Remove(ctx context.Context, contextID []byte) (ad cid.Cid, err error) {
	return onlyAd(p.Publish(ctx, Change{ContextID: contextID, Remove: true}))
}

func onlyAd(receipts []Receipt, err error) (cid.Cid, error) {
	if err != nil {
		return cid.Undef, err
	}
	return receipts[0].Ad(), nil
}

// Publish adds up to 10,000 changes to the chain, in order, and returns a receipt for each once all would outlast a power cut.
// If it fails, it has added none, unless the error is an *UnknownOutcomeError.
// Calls that overlap share their writes, and none needs the index to be up.
// Without changes, it only asks the index, to check that the chain may go there.
func (p *Publisher) Publish(ctx context.Context, changes ...Change) (receipts []Receipt, err error) {
	if len(changes) == 0 {
		return nil, p.chain.Address(ctx, p.to)
	}
	changes = slices.Clone(changes)
	for i := range changes {
		if len(changes[i].Addrs) == 0 {
			changes[i].Addrs = p.cfg.Addrs
		}
	}
	if receipts, err = p.chain.Append(ctx, p.to, changes...); err == nil {
		p.withdrawals.note(changes)
	}
	return receipts, err
}

// Settle announces the chain, takes its replacements to their end, and returns once all that it had advertised by the call is in force, or
// overtaken by a change that is. It reads the chain from where the last Settle of any process ended. With whole, it reads all of it, since an index
// that has read the chain again may have lost something. It gives each status that it sees to report, which may be nil. Handler must be served meanwhile.
func (p *Publisher) Settle(ctx context.Context, whole bool, report func(Status)) (Settled, error) {
	if head, err := p.Head(); err != nil || !head.Defined() {
		return Settled{}, err
	}
	s, err := p.newSettling(ctx, report)
	if err != nil {
		return Settled{}, err
	}
	if whole {
		s.mark = cid.Undef
	}
	return s.run(ctx)
}

// Addr returns the address that is announced to the index. It is known once Publish has been called.
func (p *Publisher) Addr() (multiaddr.Multiaddr, error) {
	path, err := p.chain.PathFor(p.index)
	if err != nil {
		return nil, err
	}
	return addrUnder(p.base, path)
}
