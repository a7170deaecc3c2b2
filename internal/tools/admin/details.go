package admin

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// details is what Show says of a peer, for programs. Its strings may hold text from outside.
type details struct {
	Summary
	AllowedPublishers []peer.ID     `json:"allowed_publishers,omitempty"`
	ServeOnly         []peer.ID     `json:"serve_only,omitempty"`
	Publisher         peer.ID       `json:"publisher,omitempty"`
	PublisherAddrs    []string      `json:"publisher_addrs,omitempty"`
	ContextsQuota     uint64        `json:"contexts_quota,omitempty"`
	HashesQuota       uint64        `json:"hashes_quota,omitempty"`
	Owed              uint64        `json:"to_fetch_again,omitempty"`
	Postponed         uint64        `json:"postponed,omitempty"`
	Resends           uint64        `json:"to_send_again,omitempty"`
	LastAd            string        `json:"last_acknowledged,omitempty"`
	LastAdTime        time.Time     `json:"last_acknowledged_at,omitzero"`
	Head              string        `json:"head,omitempty"`
	Waiting           string        `json:"waiting,omitempty"`
	WaitingSince      time.Time     `json:"waiting_since,omitzero"`
	Unfollowed        string        `json:"not_followed,omitempty"`
	Gap               string        `json:"gap,omitempty"`
	Rejected          uint64        `json:"rejected,omitempty"`
	LastRejected      string        `json:"last_rejected,omitempty"`
	RejectedFor       string        `json:"last_rejected_reason,omitempty"`
	JudgedAgain       []judgedList  `json:"judged_again,omitempty"`
	OnMissing         string        `json:"on_missing,omitempty"`
	Cause             delay.Cause   `json:"cause_of_delay,omitempty"`
	Estimate          time.Duration `json:"estimate_ns,omitempty"`
}

type judgedList struct {
	Provider peer.ID `json:"provider"`
	Lag      uint64  `json:"lag"`
	Waiting  string  `json:"waiting,omitempty"`
}

// ShowJSON is Show and ShowDelay for programs.
func ShowJSON(ctx context.Context, c wire.Client, out io.Writer, id peer.ID, report *delay.Report) error {
	v, err := knownView(ctx, c, id)
	if err != nil {
		return err
	}
	_, _, progress := v.summary()
	p, rejections := v.provider, v.publisher.Rejections
	d := details{
		Summary: v.summaryOf(id), AllowedPublishers: v.policy.Publishers, ServeOnly: v.policy.ServeOnly,
		Publisher: p.Publisher, PublisherAddrs: progress.Addrs, ContextsQuota: p.Quota.Contexts, HashesQuota: p.Quota.Hashes,
		Owed: p.Owed, Postponed: p.Postponed, Resends: p.Resends, LastAd: cidText(p.LastAd), LastAdTime: p.LastAdTime,
		Head: cidText(progress.Head), Waiting: progress.Waiting, WaitingSince: progress.WaitingSince,
		Unfollowed: progress.Unfollowed, Gap: v.publisher.Unread(),
		Rejected: rejections.Count, LastRejected: cidText(rejections.Last), RejectedFor: rejections.Reason,
	}
	for _, l := range v.publisher.Lists {
		d.JudgedAgain = append(d.JudgedAgain, judgedList{l.Provider, l.Lag, l.Waiting})
	}
	if v.policy.OnMissing != operator.MissingUnset {
		d.OnMissing = v.policy.OnMissing.String()
	}
	if report != nil {
		d.Cause, d.Estimate = report.Cause, report.Estimate
	}
	return json.NewEncoder(out).Encode(d)
}

func cidText(c cid.Cid) string {
	if !c.Defined() {
		return ""
	}
	return c.String()
}
