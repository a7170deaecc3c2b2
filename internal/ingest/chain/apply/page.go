package apply

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// A Page fetches one page of a provider's debts, in order: the entries that are to be fetched again, or that were postponed.
type Page struct {
	builder *builder
	// charge is what it has of the round's claim.
	charge int
}

// OpenPage begins to download debts, with a window of so many or, with 0, as a backlog would. The Page must be closed.
// It leaves out the last of them if memory is short, since a wait would hold up the live chain.
func (a *Applier) OpenPage(provider peer.ID, debts []wire.Debt, window int) (Page, error) {
	for !a.round.Claim.TryTake(len(debts) * adCost) {
		debts = debts[:len(debts)/2]
	}
	b := a.newBuilder()
	page := Page{b, len(debts) * adCost}
	var roots []cid.Cid
	for _, d := range debts {
		ad := wire.Ad{CID: d.Entries, Provider: provider, ContextID: d.ContextID, Entries: d.Entries}
		j := &job{op: wire.Op{Action: wire.Refetch, Ad: ad, From: d.From}, context: backlog.KeyOf(&ad), hashes: int(d.Left)}
		if len(d.From) > 0 {
			j.op.Continues, j.from = true, download.DecodePlace(d.From)
		}
		if wire.IsPostponed(d.Bookmark) {
			j.op.Debt = d.Bookmark
		}
		if b.jobs = append(b.jobs, j); j.fetches() {
			roots = append(roots, d.Entries)
		}
	}
	if b.wantsBundles() {
		if err := b.window.Use(b.window.StartBundles(roots), b.awaitPublisher); err != nil {
			page.Close()
			return Page{}, err
		}
	}
	b.window.Resize(cmp.Or(window, b.window.Size()))
	return page, nil
}

// Close ends the page's downloads.
func (p Page) Close() {
	p.builder.close()
	p.builder.round.Claim.Adjust(-p.charge)
}

// Len returns how many debts are left.
func (p Page) Len() int { return len(p.builder.jobs) }

// Window returns how many debts it would download at once.
func (p Page) Window() int { return p.builder.window.Size() }

// Fetch adds the first debt to steps. Postponed entries have steps of their own, so that no others are refused with them for a limit.
func (p Page) Fetch() error {
	b, j := p.builder, p.builder.jobs[0]
	if j.op.Debt == "" {
		return b.ingest(j)
	} else if !j.fetches() {
		return nil
	}
	err := b.ingest(j)
	if err == nil || round.IsRefetchError(err) {
		err = cmp.Or(b.commitOps(), err)
	}
	j.download.Abandon()
	if _, refused := errors.AsType[*wire.Refusal](err); round.IsRefetchError(err) && (refused || isUnreadable(err)) {
		why := round.Reason(fmt.Errorf("its entries have come late, and were not taken: %w", err))
		err = cmp.Or(b.steps.Commit(wire.Advance{Ops: []wire.Op{{Action: wire.Refetch, Ad: j.op.Ad, Debt: j.op.Debt, Reason: why}}}), err)
	}
	return err
}

// Next goes on from the first debt, whether or not it has come.
func (p Page) Next() { p.builder.jobs = p.builder.jobs[1:] }

// ExpectMissing has later debts asked for many at a time, and only once.
func (p Page) ExpectMissing() {
	p.builder.window.Resize(download.UsualWindow)
	p.builder.givingUp = true
}

// DropUnasked ends the page with the last debt that has been asked for.
func (p Page) DropUnasked() {
	for b := p.builder; len(b.jobs) > 0 && b.jobs[len(b.jobs)-1].download == nil; {
		b.jobs = b.jobs[:len(b.jobs)-1]
	}
}

// Commit commits all that has been fetched.
func (p Page) Commit() error { return p.builder.commitOps() }
