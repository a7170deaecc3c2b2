package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// adsPerQuery bounds one query's size.
const adsPerQuery = 512

// Progress is how far an import has come.
type Progress struct {
	// Done counts the providers for which lookups show what the other indexer had, and Working those on their way.
	Done, Working int
	// Stuck are the rest, each with the reason.
	Stuck []Note
	// Gaps are providers that are done, but whose chains had advertisements that were rejected.
	Gaps []Note
	// Hashes counts those sent so far, and Lag the advertisements that are found and not yet acknowledged.
	Hashes, Lag uint64
}

// Total counts the providers.
func (p Progress) Total() int { return p.Done + p.Working + len(p.Stuck) }

func (p Progress) String() string {
	return fmt.Sprintf("%d of %d providers complete, %d in progress, %d waiting; %d hashes in, %d known advertisements to go",
		p.Done, p.Total(), p.Working, len(p.Stuck), p.Hashes, p.Lag)
}

// Progress asks the ledger how far each provider has come.
func (p Plan) Progress(ctx context.Context, c ledger.Client) (Progress, error) {
	var lastAds []ledger.AdStatus
	for providers := range slices.Chunk(p.Providers, adsPerQuery) {
		ads := make(ledger.Ads, len(providers))
		for i, provider := range providers {
			ads[i].CID = provider.LastAd
		}
		statuses, err := c.AdStatuses(ctx, ads)
		if err != nil {
			return Progress{}, err
		}
		lastAds = append(lastAds, statuses...)
	}
	// Chains are read before providers, so that a provider's lag covers all that its chain has committed.
	publishers, err := c.Publishers(ctx)
	if err != nil {
		return Progress{}, err
	}
	providers, err := c.Providers(ctx)
	if err != nil {
		return Progress{}, err
	}
	chains, stored := map[peer.ID]ledger.Publisher{}, map[peer.ID]ledger.ProviderStatus{}
	for _, publisher := range publishers {
		chains[publisher.ID] = publisher
	}
	for _, provider := range providers {
		stored[provider.ID] = provider
	}

	var progress Progress
	counted := map[peer.ID]bool{}
	for i, provider := range p.Providers {
		chain, status := chains[provider.Publisher], stored[provider.ID]
		progress.Hashes += status.Hashes
		if !counted[chain.ID] {
			counted[chain.ID], progress.Lag = true, progress.Lag+chain.Lag
		}
		switch done, obstacle := assess(provider, lastAds[i], &chain, &status); {
		case done:
			progress.Done++
			if r := chain.Rejections; r.Count > 0 {
				progress.Gaps = append(progress.Gaps, Note{provider.ID, fmt.Sprintf("%d advertisements of its publisher's chain were rejected, the last since: %s", r.Count, r.Reason)})
			}
		case obstacle != "":
			progress.Stuck = append(progress.Stuck, Note{provider.ID, obstacle})
		default:
			progress.Working++
		}
	}
	return progress, nil
}

// assess returns whether a provider has caught up, or else what stops it, if anything does.
func assess(p Provider, lastAd ledger.AdStatus, chain *ledger.Publisher, stored *ledger.ProviderStatus) (done bool, obstacle string) {
	passed := slices.Contains([]ledger.State{ledger.Acknowledged, ledger.Superseded, ledger.Skipped}, lastAd.State)
	switch {
	case !p.LastAd.Defined():
		return true, ""
	case passed && !stored.Hidden:
		return true, ""
	case chain.ID == "":
		return false, fmt.Sprintf("no address is known for publisher %s, so it must announce to this index", p.Publisher)
	case lastAd.State == ledger.Rejected:
		return false, "its last advertisement was rejected: " + lastAd.Reason
	case chain.State() == ledger.InProgress || chain.State() == ledger.Queued || stored.Lag > 0 && chain.Waiting == "":
		return false, ""
	case chain.State() == ledger.Idle && stored.LastAd.Defined() && !stored.Hidden:
		return true, "" // its chain is in to the head, and the ledger no longer has that advertisement's status
	}
	return false, cmp.Or(chain.Problem().Reason, lastAd.Reason, "its publisher's chain has given nothing that lookups show")
}
