package importer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A Follower turns what is new in another indexer's list into announces. Those are only hints, like any that a stranger could send:
// the list gives no permission, and content still comes from signed heads.
type Follower struct {
	Source *url.URL
	Ledger wire.Client
	// Announce is a worker's, which applies this index's policy.
	Announce func(context.Context, fetch.Announce) error
	Log      *slog.Logger

	// sent has the last announce of each listed publisher that was taken, and refused has the publishers whose last was not.
	sent    map[peer.ID]fetch.Announce
	refused map[peer.ID]bool
}

// Run reads the list once in a period, until ctx ends. A worker's metrics are public, so they name the indexer only by a number.
func (f *Follower) Run(ctx context.Context, period time.Duration, metrics prometheus.Registerer, number int) {
	gauge := func(name, help string) prometheus.Gauge {
		labels := prometheus.Labels{"indexer": strconv.Itoa(number)}
		return promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "hushdex_ingest_followed_indexer_" + name, Help: help, ConstLabels: labels})
	}
	up := gauge("up", "1 if the last attempt to read and announce the other indexer's list succeeded.")
	refused := gauge("refused_publishers", "Publishers on that list whose announces this index's policy refuses. The log names each.")
	for tick, failing := time.Tick(period), false; ; {
		err := f.pass(ctx)
		if err == nil {
			up.Set(1)
			refused.Set(float64(len(f.refused)))
		} else if up.Set(0); !failing && ctx.Err() == nil {
			f.Log.Warn("cannot follow the other indexer's list, and will try again", "error", err)
		}
		failing = err != nil
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

func (f *Follower) pass(ctx context.Context) error {
	// One provider's entry must not keep all others from being followed.
	list, flaw := fetchList(ctx, listURL(f.Source))
	if errors.Is(flaw, errEmptyList) {
		flaw = nil
	} else if flaw != nil && !errors.Is(flaw, errBadEntry) {
		return flaw
	}
	// The index forgets a publisher that is down for its first day, and a restore may too. That one is announced again.
	publishers, err := f.Ledger.Publishers(ctx)
	if err != nil {
		return err
	}
	known := map[peer.ID]*wire.Publisher{}
	for i, p := range publishers {
		known[p.ID] = &publishers[i]
	}
	sent, refused := map[peer.ID]fetch.Announce{}, map[peer.ID]bool{}
	var changed []fetch.Announce
	for _, a := range newestOf(list) {
		if last := f.sent[a.Publisher]; !isLost(known[a.Publisher], a) && last.Head == a.Head && slices.EqualFunc(last.Addrs, a.Addrs, multiaddr.Multiaddr.Equal) {
			sent[a.Publisher] = last
		} else {
			changed = append(changed, a)
		}
	}
	f.sent = sent
	for announces := range slices.Chunk(changed, adsPerQuery) {
		ads := make(wire.Ads, len(announces))
		for i, a := range announces {
			ads[i].CID = a.Head
		}
		statuses, err := f.Ledger.AdStatuses(ctx, ads)
		if err != nil {
			return err
		}
		for i, a := range announces {
			// To announce an advertisement that the chain has passed would say that its publisher has gone back. One that waits may have a new address.
			if state := statuses[i].State; state == wire.Unknown || state == wire.Waiting && statuses[i].Provider == "" {
				err = f.Announce(ctx, a)
			} else if isLost(known[a.Publisher], a) {
				err = f.announceOwnHead(ctx, a)
			}
			if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
				if refused[a.Publisher], err = true, nil; !f.refused[a.Publisher] {
					f.Log.Info("the other indexer lists a publisher that this index does not take", "publisher", a.Publisher, "reason", refusal.Reason)
				}
			} else if err != nil {
				return err
			} else {
				sent[a.Publisher] = a
			}
		}
	}
	f.refused = refused
	return flaw
}

// isLost reports whether this index no longer polls a chain, which is then nil, or does so in vain and lacks an address of the list.
func isLost(chain *wire.Publisher, listed fetch.Announce) bool {
	return chain == nil || chain.Waiting != "" && slices.ContainsFunc(remote.Texts(listed.Addrs), func(addr string) bool {
		return !slices.Contains(slices.Concat(chain.Addrs, chain.Copies, chain.Contact.Candidates), addr)
	})
}

// announceOwnHead announces the listed addresses with the head that the chain has here, which says nothing new of its content.
func (f *Follower) announceOwnHead(ctx context.Context, a fetch.Announce) error {
	chain, err := f.Ledger.Publisher(ctx, a.Publisher, true)
	if err != nil {
		return err
	}
	a.Head = cmp.Or(chain.Head, a.Head)
	return f.Announce(ctx, a)
}

// newestOf returns an announce for each publisher of an active provider, with the advertisement that the indexer took last.
func newestOf(list []Provider) (announces []fetch.Announce) {
	slices.SortStableFunc(list, func(a, b Provider) int { return b.lastAdTime.Compare(a.lastAdTime) })
	seen := map[peer.ID]bool{}
	for _, p := range list {
		if p.followable() && !p.Inactive && !seen[p.Publisher] {
			seen[p.Publisher] = true
			announces = append(announces, fetch.Announce{Publisher: p.Publisher, Head: p.LastAd, Addrs: p.Addrs})
		}
	}
	return announces
}
