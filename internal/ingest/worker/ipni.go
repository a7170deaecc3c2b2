package worker

import (
	"cmp"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// ipniForm gives statuses exactly as IPNI's OpenAPI file defines them.
type ipniForm struct{}

// An ipniAd is the part of an advertisement's status that IPNI defines, apart from the state.
type ipniAd struct {
	Ad string
	// Frozen means that the advertisement is applied, and that lookups do not show it.
	Frozen      bool
	Indexed     bool
	IndexedTime string `json:",omitempty"`
	// SkippedTime is set in every state that IPNI calls skipped. Curio waits for one of the two times.
	SkippedTime string `json:",omitempty"`
	SkipReason  string `json:",omitempty"`
}

// describeForIPNI also returns IPNI's name for the state.
func describeForIPNI(ad cid.Cid, s wire.AdStatus) (status ipniAd, state string) {
	status.Ad = ad.String()
	switch s.State {
	case wire.Unknown:
		return status, "unknown"
	case wire.Acknowledged:
		status.Indexed, status.IndexedTime = true, timeText(s.Since.UTC())
		return status, "indexed"
	case wire.Hidden:
		status.Frozen = true
		return status, "indexed"
	case wire.Rejected, wire.Skipped, wire.Superseded:
		status.SkippedTime, status.SkipReason = timeText(s.Since.UTC()), cmp.Or(s.Reason, string(s.State))
		return status, "skipped"
	}
	if s.Provider != "" && s.Reason != "" { // it is committed, and more than a publication keeps it from lookups
		return status, "resyncing"
	}
	return status, "pending"
}

func (ipniForm) ad(ad cid.Cid, s wire.AdStatus) any {
	status, state := describeForIPNI(ad, s)
	return struct {
		ipniAd
		State string
	}{status, state}
}

// An ipniChain is a chain's status in IPNI's terms. Every worker gives the same one, from the catalog, which keeps no record
// of single runs. So the whole chain counts as one run of processing, and a scan shows only while it is under way.
type ipniChain struct {
	Provider          peer.ID         `json:",omitempty"`
	Scan              *scanRun        `json:",omitempty"`
	Processing        *processingRun  `json:",omitempty"`
	ProcessingHistory []processingRun `json:",omitempty"`
}

type scanRun struct {
	Ongoing           bool
	Error             string `json:",omitempty"`
	HeadAd, CurrentAd string `json:",omitempty"`
}

type processingRun struct {
	Ongoing                                     bool   `json:",omitempty"`
	Error, CurrentAd                            string `json:",omitempty"`
	AdsProcessed, AdsTotal, AdsLeft, ErrorCount uint64 `json:",omitempty"`
}

func describeChainForIPNI(p wire.Publisher) (status ipniChain) {
	status.Provider = p.Provider
	state, reason := p.State(), p.Problem().Reason
	done := p.Ads + p.Skips
	run := processingRun{AdsProcessed: done, AdsTotal: done + p.Outstanding(), AdsLeft: p.Outstanding(), ErrorCount: p.Rejections.Count + p.Skips}
	switch {
	case state == wire.Queued, state == wire.Waiting && p.Waiting != "" && (p.Walking || p.Lag == 0):
		status.Scan = &scanRun{Ongoing: true, CurrentAd: linkText(p.Blocked)}
		if len(p.Contact.Announced) > 0 {
			status.Scan.HeadAd = linkText(p.Contact.Announced[0])
		}
		if state == wire.Waiting {
			status.Scan.Error = reason
		}
		run.AdsTotal, run.AdsLeft = done, 0
	case state == wire.InProgress, state == wire.Waiting:
		run.Ongoing, run.CurrentAd = true, linkText(cmp.Or(p.Blocked, p.Partial.Ad, p.Cursor))
		if state == wire.Waiting {
			run.Error = reason
		}
		status.Processing = &run
		return status
	default:
		run.Error = reason
	}
	if run != (processingRun{}) {
		status.ProcessingHistory = []processingRun{run}
	}
	return status
}

func (ipniForm) chain(p wire.Publisher) any { return describeChainForIPNI(p) }

func (ipniForm) chains(publishers []wire.Publisher) any {
	byID := map[string]ipniChain{}
	for _, p := range publishers {
		byID[p.ID.String()] = describeChainForIPNI(p)
	}
	return byID
}

func linkText(link cid.Cid) string {
	if !link.Defined() {
		return ""
	}
	return link.String()
}
