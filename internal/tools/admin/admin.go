// Package admin shows an operator what the ledger knows of providers and publishers.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// A view is one peer, as a provider, as a publisher, and in the policy. Any part may be zero.
type view struct {
	provider  wire.ProviderStatus
	publisher wire.Publisher
	policy    wire.Policy
	silent    bool
	rebuild   wire.RebuildStatus
}

func views(ctx context.Context, c wire.Client) (map[peer.ID]*view, error) {
	all := map[peer.ID]*view{}
	of := func(id peer.ID) *view {
		all[id] = cmp.Or(all[id], &view{})
		return all[id]
	}
	providers, err := c.Providers(ctx)
	if err != nil {
		return nil, err
	}
	for _, p := range providers {
		of(p.ID).provider = p
	}
	publishers, err := c.Publishers(ctx)
	if err != nil {
		return nil, err
	}
	for _, p := range publishers {
		of(p.ID).publisher = p
	}
	silent, err := c.Silent(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range silent {
		of(id).silent = true
	}
	rebuilds, err := c.Rebuilds(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range rebuilds {
		of(r.Provider).rebuild = r
	}
	rules, err := c.Rules(ctx)
	for _, r := range rules {
		of(r.Peer).policy = r.Policy
	}
	return all, err
}

// viewOf returns what views has for one peer, or nil. Listing thousands would hold up the workers' queries.
func viewOf(ctx context.Context, c wire.Client, id peer.ID) (v *view, err error) {
	v = &view{}
	if v.provider, err = c.Provider(ctx, id); err != nil {
		return nil, err
	}
	if p, err := c.Publisher(ctx, id, true); err != nil { // in the middle of an upgrade, the catalog gives only the list
		all, err := views(ctx, c)
		return all[id], err
	} else if p.Contact.Position != 0 {
		v.publisher = p
	}
	silent, err := c.Silent(ctx)
	if err != nil {
		return nil, err
	}
	v.silent = slices.Contains(silent, id)
	if v.rebuild, err = c.Rebuild(ctx, id); err != nil {
		return nil, err
	}
	rules, err := c.Rules(ctx)
	if i := slices.IndexFunc(rules, func(r wire.Rule) bool { return r.Peer == id }); i >= 0 {
		v.policy = rules[i].Policy
	} else if v.provider.ID == "" && v.publisher.ID == "" && v.rebuild.State == "" && !v.silent {
		return nil, err
	}
	return v, err
}

// summary tells of the provider if there is one, and otherwise of the publisher.
func (v *view) summary() (state string, lag uint64, progress wire.Progress) {
	switch {
	case v.provider.ID != "":
		return string(v.provider.State()), v.provider.Lag, v.provider.Progress
	case v.publisher.ID != "":
		return string(v.publisher.State()), v.publisher.Outstanding(), v.publisher.Progress
	}
	return "not announced", 0, progress
}

// problem is that of the provider if there is one, and otherwise that of the publisher.
func (v *view) problem() wire.Problem {
	if v.provider.ID != "" {
		return v.provider.Problem
	}
	return v.publisher.Problem()
}

// A Summary tells in brief of a provider, a publisher, or a peer that the policy names.
type Summary struct {
	ID peer.ID `json:"id"`
	// Number is what nodes know a provider by, or 0.
	Number index.ProviderNumber `json:"number,omitempty"`
	Policy string               `json:"policy"`
	State  string               `json:"state"`
	// Silent is set if no publisher serves a head for the provider any more.
	Silent bool `json:"silent,omitempty"`
	// Held is set while a restore keeps it out of answers.
	Held bool `json:"held,omitempty"`
	// FallsBehind is set while its publisher keeps advertising, and what it advertised 30 s ago is not applied.
	FallsBehind bool `json:"falls_behind,omitempty"`
	// Lag counts the advertisements that are known and not yet acknowledged.
	Lag      uint64 `json:"lag"`
	Contexts uint64 `json:"contexts"`
	Hashes   uint64 `json:"hashes"`
	// Addrs and LastError hold text from outside.
	Addrs     []string  `json:"addrs,omitempty"`
	LastError string    `json:"last_error,omitempty"`
	Forked    time.Time `json:"forked,omitzero"`
	// Rebuild is the state of the provider's rebuild, if it has one. RebuildReason may hold text from outside.
	Rebuild       wire.State `json:"rebuild,omitempty"`
	RebuildReason string     `json:"rebuild_reason,omitempty"`
}

func (v *view) summaryOf(id peer.ID) Summary {
	state, lag, progress := v.summary()
	return Summary{
		ID: id, Number: v.provider.Number, Policy: v.policy.Standing.String(), State: state, Silent: v.silent, Held: v.provider.Held, Lag: lag, Contexts: v.provider.Contexts, Hashes: v.provider.Hashes,
		Addrs: v.provider.Addrs, LastError: v.problem().Reason, Forked: progress.Forked, FallsBehind: progress.FallsBehind,
		Rebuild: v.rebuild.State, RebuildReason: v.rebuild.Reason,
	}
}

// knownView is viewOf for a peer that must be known.
func knownView(ctx context.Context, c wire.Client, id peer.ID) (*view, error) {
	v, err := viewOf(ctx, c, id)
	if err == nil && v == nil {
		err = fmt.Errorf("%s is unknown: it has not been announced, and no policy names it", id)
	}
	return v, err
}

// Summaries returns a Summary of every peer, in order of ID.
func Summaries(ctx context.Context, c wire.Client) ([]Summary, error) {
	all, err := views(ctx, c)
	if err != nil {
		return nil, err
	}
	summaries := make([]Summary, 0, len(all))
	for _, id := range slices.Sorted(maps.Keys(all)) {
		summaries = append(summaries, all[id].summaryOf(id))
	}
	return summaries, nil
}

// List writes one line for each Summary.
func List(ctx context.Context, c wire.Client, out io.Writer, _ []peer.ID) error {
	summaries, err := Summaries(ctx, c)
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "ID\tPOLICY\tSTATE\tLAG\tCONTEXTS\tHASHES\tNOTE")
	for _, s := range summaries {
		var note string
		if s.LastError != "" {
			note = fmt.Sprintf("%q", s.LastError)
		} else if !s.Forked.IsZero() {
			note = "forked " + s.Forked.Format(time.RFC3339)
		}
		if s.FallsBehind {
			note = "falls behind " + note
		}
		if s.Silent {
			note = "silent " + note
		}
		if s.Rebuild != "" {
			note = fmt.Sprintf("rebuild %s %s", s.Rebuild, note)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%d\t%s\n", s.ID, s.Policy, s.State, s.Lag, s.Contexts, s.Hashes, note)
	}
	return w.Flush()
}

// Show writes all that is known of the peer ids[0]. Text that came from a publisher is quoted.
func Show(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error {
	v, err := knownView(ctx, c, ids[0])
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	state, lag, progress := v.summary()
	fmt.Fprintf(w, "State\t%s\nLag\t%d advertisements\n", state, lag)
	fmt.Fprintf(w, "Policy\t%s\nAllowed publishers\t%s\n", v.policy.Standing, v.policy.Publishers)
	if len(v.policy.ServeOnly) > 0 {
		fmt.Fprintf(w, "Not allowed to sign\t%s\n", v.policy.ServeOnly)
	}
	if p := v.provider; p.ID != "" {
		fmt.Fprintf(w, "Addresses\t%q\nPublisher\t%s\n", p.Addrs, p.Publisher)
		fmt.Fprintf(w, "Contexts\t%d of %d\nHashes\t%d of %d\n", p.Contexts, p.Quota.Contexts, p.Hashes, p.Quota.Hashes)
		if p.Owed > 0 {
			fmt.Fprintf(w, "To be fetched again\tthe entries of %d advertisements\n", p.Owed)
		}
		if p.Postponed > 0 {
			fmt.Fprintf(w, "Postponed\tthe entries of %d advertisements\n", p.Postponed)
		}
		if p.Resends > 0 || p.Recounting {
			fmt.Fprintf(w, "To be sent again\tthe entries of %d advertisements%s\n", p.Resends, map[bool]string{true: " so far"}[p.Recounting])
		}
		if p.Problem.State == wire.Waiting && p.Problem.Reason != progress.Waiting || p.Refetching && p.Problem.Reason != "" {
			fmt.Fprintf(w, "Problem\t%q\n", p.Problem.Reason)
		}
		if p.LastAd.Defined() {
			fmt.Fprintf(w, "Last acknowledged\t%s at %s\n", p.LastAd, p.LastAdTime.Format(time.RFC3339))
		}
	}
	if v.rebuild.State != "" {
		fmt.Fprintf(w, "Rebuild\t%s: %q\n", v.rebuild.State, v.rebuild.Reason)
	}
	fmt.Fprintf(w, "Publisher's addresses\t%q\n", progress.Addrs)
	if progress.Head.Defined() {
		fmt.Fprintf(w, "Head\t%s\n", progress.Head)
	}
	if !progress.Forked.IsZero() {
		fmt.Fprintf(w, "Forked\t%s\n", progress.Forked.Format(time.RFC3339))
	}
	if v.silent {
		fmt.Fprintln(w, "Silent\tno worker gets a head from any of its publishers")
	}
	if progress.Waiting != "" {
		fmt.Fprintf(w, "Waiting\tsince %s: %q\n", progress.WaitingSince.Format(time.RFC3339), progress.Waiting)
	}
	if progress.Unfollowed != "" {
		fmt.Fprintf(w, "Not followed\t%q\n", progress.Unfollowed)
	}
	if gap := v.publisher.Unread(); gap != "" {
		fmt.Fprintf(w, "Gap\t%s\n", gap)
	}
	if r := v.publisher.Rejections; r.Count > 0 {
		fmt.Fprintf(w, "Rejected\t%d advertisements", r.Count)
		if r.Last.Defined() { // or it has since been applied
			fmt.Fprintf(w, ", the last %s: %q", r.Last, r.Reason)
		}
		fmt.Fprintln(w)
	}
	for _, l := range v.publisher.Lists {
		fmt.Fprintf(w, "Judged again\t%d advertisements of %s: %q\n", l.Lag, l.Provider, cmp.Or(l.Waiting, "in progress"))
	}
	if v.policy.OnMissing != operator.MissingUnset {
		fmt.Fprintf(w, "When a block is missing\t%s\n", v.policy.OnMissing)
	}
	return w.Flush()
}
