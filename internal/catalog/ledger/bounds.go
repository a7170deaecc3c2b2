package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
)

// Publishers choose much of what a step holds, and every member keeps it and reads it again. So each field has a bound.

// checkSizes refuses a step with a field that is too long.
func (a *Advance) checkSizes(r *RuleSet) *Refusal {
	p := &a.Progress
	if r.longName(len(a.Publisher)) || r.longLink(p.Head, p.Blocked, p.Repeat.Head, a.Restart, a.Goal.Head, a.Goal.Cursor, a.Goal.InUse) || r.longLink(a.Queued...) {
		return refuse(OverLimit, "a link or a peer ID may take %d bytes", r.NameSize)
	}
	if r.longText(p.Waiting, p.Unfollowed, p.Unfilled) || r.longText(p.Addrs...) || r.longText(p.Copies...) || uint64(len(p.Addrs)+len(p.Copies)) > 2*r.Candidates {
		return refuse(OverLimit, "a reason or an address may take %d bytes, and a chain may have %d addresses", r.TextSize, 2*r.Candidates)
	}
	for i := range a.Ops {
		if refusal := a.Ops[i].checkSizes(r); refusal != nil {
			refusal.Op = uint32(i)
			return refusal
		}
	}
	return nil
}

func (op *Op) checkSizes(r *RuleSet) *Refusal {
	switch ad := &op.Ad; {
	case r.longLink(ad.CID, ad.Entries, ad.Previous) || r.longName(max(len(ad.Provider), len(ad.Signer), len(ad.ContextID))):
		return refuse(OverLimit, "a link, a peer ID or a context ID may take %d bytes", r.NameSize)
	case r.longText(op.Reason, ad.Invalid, string(op.Resume), string(op.From), op.Debt):
		return refuse(OverLimit, "a reason or a place in the entries may take %d bytes", r.TextSize)
	case uint64(ad.Size()) > MaxAdSize+r.TextSize: // Fit does not count the previous link
		return refuse(OverLimit, "its fields are past the limit of %d KiB", MaxAdSize>>10)
	}
	return nil
}

func (r *RuleSet) longName(size int) bool { return uint64(size) > r.NameSize }

func (r *RuleSet) longLink(links ...cid.Cid) bool {
	return slices.ContainsFunc(links, func(link cid.Cid) bool { return r.longName(link.ByteLen()) })
}

func (r *RuleSet) longText(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return uint64(len(text)) > r.TextSize })
}

// maxTextSize goes into the rules that this program proposes.
const maxTextSize = 2 << 10
