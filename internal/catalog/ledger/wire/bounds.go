package wire

import (
	"slices"

	"github.com/ipfs/go-cid"
)

// Publishers choose much of what a step holds, and every member keeps it and reads it again. So each field has a bound.

// CheckSizes refuses a step with a field that is too long.
func (a *Advance) CheckSizes(r *RuleSet) *Refusal {
	p := &a.Progress
	if r.longName(len(a.Publisher)) || r.LongLink(p.Head, p.Blocked, p.Repeat.Head, a.Restart, a.Goal.Head, a.Goal.Cursor, a.Goal.InUse) || r.LongLink(a.Queued...) {
		return Refuse(OverLimit, "a link or a peer ID may take %d bytes", r.NameSize)
	}
	if r.LongText(p.Waiting, p.Unfollowed, p.RefetchWaiting) || r.LongText(p.Addrs...) || r.LongText(p.Copies...) || uint64(len(p.Addrs)+len(p.Copies)) > 2*r.Candidates {
		return Refuse(OverLimit, "a reason or an address may take %d bytes, and a chain may have %d addresses", r.TextSize, 2*r.Candidates)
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
	case r.LongLink(ad.CID, ad.Entries, ad.Previous) || r.longName(max(len(ad.Provider), len(ad.Signer), len(ad.ContextID))):
		return Refuse(OverLimit, "a link, a peer ID or a context ID may take %d bytes", r.NameSize)
	case r.LongText(op.Reason, ad.Invalid, string(op.Resume), string(op.From), op.Debt):
		return Refuse(OverLimit, "a reason or a place in the entries may take %d bytes", r.TextSize)
	case uint64(ad.Size()) > MaxAdSize+r.TextSize: // Fit does not count the previous link
		return Refuse(OverLimit, "its fields are past the limit of %d KiB", MaxAdSize>>10)
	}
	return nil
}

func (r *RuleSet) longName(size int) bool { return uint64(size) > r.NameSize }

// LongLink reports whether any of some links is past the limit for unsigned names.
func (r *RuleSet) LongLink(links ...cid.Cid) bool {
	return slices.ContainsFunc(links, func(link cid.Cid) bool { return r.longName(link.ByteLen()) })
}

// LongText reports whether any of some texts is past its limit.
func (r *RuleSet) LongText(texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return uint64(len(text)) > r.TextSize })
}

// maxTextSize goes into the rules that this program proposes.
const maxTextSize = 2 << 10
