package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// adsPerQuery bounds one query's size.
const adsPerQuery = 512

// Progress is how far an import has come.
type Progress struct {
	// Done counts the providers for which lookups show what the other indexer had, and Working those on their way.
	Done, Working int
	// Stuck are the rest, each with the reason.
	Stuck []Note
	// Gaps are providers that are done, but whose chains had advertisements that no command can make this index take.
	Gaps []Note
	// Pruned are the publishers whose chains wait at an advertisement that they say they lack.
	Pruned []peer.ID
	// Hashes counts those sent so far, and Lag the advertisements that are found and not yet acknowledged.
	Hashes, Lag uint64

	done []Provider
	// rejecting is set if any chain has rejected an advertisement.
	rejecting bool
}

// Total counts the providers.
func (p Progress) Total() int { return p.Done + p.Working + len(p.Stuck) }

func (p Progress) String() string {
	return fmt.Sprintf("%d of %d providers complete, %d in progress, %d waiting; %d hashes in, %d known advertisements to go",
		p.Done, p.Total(), p.Working, len(p.Stuck), p.Hashes, p.Lag)
}

// Progress asks the ledger how far each provider has come.
func (p *Plan) Progress(ctx context.Context, c wire.Client) (Progress, error) {
	var lastAds []wire.AdStatus
	for providers := range slices.Chunk(p.Providers, adsPerQuery) {
		ads := make(wire.Ads, len(providers))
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
	chains, err := chainsOf(ctx, c)
	if err != nil {
		return Progress{}, err
	}
	providers, err := c.Providers(ctx)
	if err != nil {
		return Progress{}, err
	}
	stored := map[peer.ID]wire.ProviderStatus{}
	for _, provider := range providers {
		stored[provider.ID] = provider
	}

	progress := Progress{Stuck: slices.Clone(p.missing)}
	counted := map[peer.ID]bool{}
	for i, provider := range p.Providers {
		chain, status := chains[provider.Publisher], stored[provider.ID]
		progress.Hashes += status.Hashes
		if !counted[chain.ID] {
			counted[chain.ID], progress.Lag = true, progress.Lag+chain.Lag
		}
		if state := lastAds[i].State; state != wire.Unknown {
			p.passed[provider.ID] = slices.Contains([]wire.State{wire.Acknowledged, wire.Superseded, wire.Skipped}, state)
		}
		done, obstacle := assess(provider, lastAds[i], p.passed[provider.ID], &chain, &status)
		skips, cut := p.skipsOf(provider, chains)
		if done && cut != "" {
			done, obstacle = false, fmt.Sprintf("%s lacks an advertisement, which was skipped, so what came before it is missing, removals too", cut)
		}
		if unread := p.Unread(provider); unread != "" {
			done, obstacle = false, unread
		} else if earlier := p.awaited(provider.ID, provider.Publisher, chains); earlier != "" {
			done, obstacle = false, awaiting(earlier, chains[earlier])
		} else if !done && slices.ContainsFunc(p.unfollowed, func(q Provider) bool { return q.Publisher == provider.Publisher }) {
			obstacle = "its publisher's chain is read after the chain of an earlier publisher"
		}
		switch {
		case done:
			progress.Done, progress.done = progress.Done+1, append(progress.done, provider)
			if len(p.Earlier) > 0 && status.ID != "" && status.Publisher != provider.Publisher {
				progress.Gaps = append(progress.Gaps, Note{provider.ID, fmt.Sprintf("it has the addresses that %s gave, until it advertises again", status.Publisher)})
			}
			if lost := skips + status.Owed + status.Postponed; lost > 0 {
				progress.Gaps = append(progress.Gaps, Note{provider.ID, fmt.Sprintf("the entries of %d advertisements of its publishers' chains were skipped", lost)})
			}
			if r := chain.Rejections; r.Count > 0 {
				progress.Gaps = append(progress.Gaps, Note{provider.ID, fmt.Sprintf("%d advertisements of its publisher's chain were rejected, the last since: %s", r.Count, r.Reason)})
			}
		case obstacle != "":
			progress.Stuck = append(progress.Stuck, Note{provider.ID, obstacle})
		default:
			progress.Working++
		}
	}
	for _, q := range slices.Concat(p.Earlier, p.Providers) {
		if chain := chains[q.Publisher]; chain.Blocked.Defined() && chain.Pruned && !slices.Contains(progress.Pruned, chain.ID) {
			progress.Pruned = append(progress.Pruned, chain.ID)
		}
	}
	for _, chain := range chains {
		progress.rejecting = progress.rejecting || chain.Rejections.Count > 0
	}
	return progress, nil
}

// skipsOf counts what a provider's chains have skipped, and names a publisher whose chain is cut by a missing advertisement.
func (p *Plan) skipsOf(provider Provider, chains map[peer.ID]wire.Publisher) (skips uint64, cut peer.ID) {
	for _, q := range append(slices.Clip(p.Earlier), provider) {
		if chain := chains[q.Publisher]; q.ID == provider.ID {
			if skips += chain.Skips; chain.Skips > 0 && chain.Blind > 0 {
				cut = q.Publisher
			}
		}
	}
	return skips, cut
}

// awaiting returns what stops an earlier publisher's chain, if anything does.
func awaiting(earlier peer.ID, chain wire.Publisher) string {
	if state := chain.State(); state == wire.InProgress || state == wire.Queued {
		return ""
	}
	return fmt.Sprintf("the chain of its earlier publisher %s is not in: %s", earlier, cmp.Or(chain.Problem().Reason, "it waits for another in turn"))
}

// Audit counts as stuck each provider whose last advertisement is in, but for which some chain has sound advertisements
// that were refused here. The other indexer will have taken those, from an earlier publisher or signer. It costs more than Progress.
func (p *Plan) Audit(ctx context.Context, c wire.Client, progress *Progress) error {
	if !progress.rejecting {
		return nil
	}
	refusals, err := c.Refused(ctx)
	if err != nil {
		return err
	}
	byProvider, byPublisher := map[peer.ID]wire.Refused{}, map[peer.ID]wire.Refused{}
	for _, r := range refusals {
		if id := r.Provider(); id != "" {
			byProvider[id] = r
		} else {
			byPublisher[r.Publisher] = r
		}
	}
	for _, earlier := range p.Earlier {
		byProvider[earlier.ID] = cmp.Or(byProvider[earlier.ID], byPublisher[earlier.Publisher])
	}
	for _, provider := range progress.done {
		if r := cmp.Or(byProvider[provider.ID], byPublisher[provider.Publisher]); r.Publisher != "" {
			cure := "If that peer did publish or sign for it, name it with --earlier or, if it is its publisher, use `hushdex provider allow-publisher`"
			if r.Reason == wire.Overtaken {
				cure = "`hushdex provider reset --forget` reads the chain again in order"
			}
			progress.Done--
			progress.Stuck = append(progress.Stuck, Note{provider.ID, fmt.Sprintf("the chain of %s has advertisements that were refused: %s. %s", r.Publisher, r.Reason, cure)})
			progress.Gaps = slices.DeleteFunc(progress.Gaps, func(n Note) bool { return n.Provider == provider.ID })
		}
	}
	return nil
}

// assess returns whether a provider has caught up, or else what stops it, if anything does.
func assess(p Provider, lastAd wire.AdStatus, passed bool, chain *wire.Publisher, stored *wire.ProviderStatus) (done bool, obstacle string) {
	switch {
	case !p.LastAd.Defined():
		return true, ""
	case passed && !stored.Hidden && !stored.Refetching && len(chain.Lists) == 0:
		return true, ""
	case chain.ID == "":
		return false, fmt.Sprintf("no address is known for publisher %s, so it must announce to this index", p.Publisher)
	case lastAd.State == wire.Rejected:
		return false, "its last advertisement was rejected: " + lastAd.Reason
	case chain.State() == wire.InProgress || chain.State() == wire.Queued || stored.Lag > 0 && chain.Waiting == "":
		return false, ""
	case chain.State() == wire.Idle && lastAd.State == wire.Unknown:
		return false, fmt.Sprintf("the other indexer has %s, which is not among the recent advertisements under the head that its publisher serves here", p.LastAd)
	}
	return false, cmp.Or(chain.Problem().Reason, lastAd.Reason, "its publisher's chain has given nothing that lookups show")
}
